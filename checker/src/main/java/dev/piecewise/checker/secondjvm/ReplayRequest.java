package dev.piecewise.checker.secondjvm;

import dev.piecewise.checker.agent.StaticInitializers;
import dev.piecewise.checker.agent.StaticInitializers.Taint;
import dev.piecewise.checker.trace.Trace;
import java.time.Duration;
import java.util.List;

/**
 * What the second JVM is asked to do.
 *
 * @param suite the class whose code builds the check, or null
 * @param copy the check itself, or null if the suite is to find it by its name
 * @param traces each must end as its headline says, or in no violation if that is empty
 */
record ReplayRequest(
    String suite, String check, ObjectTransfer.Packed copy, List<Trace> traces, Duration patience) {
  /**
   * How that went.
   *
   * @param refusal null, or why the suite's own code is not deterministic
   * @param difference null, or what went differently
   * @param taints what the initializers there have spoiled
   */
  record Reply(String refusal, String difference, List<Taint> taints) {
    Reply(String refusal, String difference) {
      this(refusal, difference, StaticInitializers.taints());
    }
  }
}
