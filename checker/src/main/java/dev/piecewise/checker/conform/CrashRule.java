package dev.piecewise.checker.conform;

import dev.piecewise.machine.Crash;
import dev.piecewise.machine.SharedModel;
import java.util.HashSet;
import java.util.Set;

/**
 * Which entries are crashes to a model. A recording shows a node's crash once for each machine, and
 * the model is told of it once, as it is in a check.
 */
final class CrashRule {
  /** What an entry is to a model. */
  enum Effect {
    NO_CRASH,
    CRASH,
    /** Another machine ends in a crash that the model has been told of. */
    SAME_CRASH;

    void apply(RecordedStep crash, SharedModel<?> model, ExpectedSends expectedSends) {
      expectedSends.forgive(crash);
      if (this == CRASH) {
        model.crashed(crash.node(), Crash.INTACT_DISK);
      }
    }
  }

  private final boolean stopsAreCrashes;
  private final Set<Integer> down = new HashSet<>();

  CrashRule(Boundary boundary) {
    stopsAreCrashes = boundary.stopsAreCrashes();
  }

  /** To be given each entry that the boundary shows, once and in order. */
  Effect next(RecordedStep recordedStep) {
    if (recordedStep.kind() == RecordedStep.Kind.CRASHED) {
      return down.add(recordedStep.node()) ? Effect.CRASH : Effect.SAME_CRASH;
    }
    down.remove(recordedStep.node());
    return stopsAreCrashes && recordedStep.isEnd() ? Effect.CRASH : Effect.NO_CRASH;
  }
}
