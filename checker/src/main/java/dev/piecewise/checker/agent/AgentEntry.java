package dev.piecewise.checker.agent;

import java.lang.instrument.Instrumentation;

/**
 * The class that the JVM starts as an agent. The system class loader may not see the rest of the
 * checker, so this depends on none of it.
 */
public final class AgentEntry {
  private static volatile Instrumentation received;

  private AgentEntry() {}

  /** The JVM calls this. */
  public static void agentmain(String arguments, Instrumentation instrumentation) {
    received = instrumentation;
  }

  public static Instrumentation instrumentation() {
    return received;
  }
}
