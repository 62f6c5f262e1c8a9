package dev.piecewise.checker.aim;

import dev.piecewise.checker.agent.WatchedThread;

/** What probed code calls. The two ways out of a jump have consecutive numbers. */
public final class ProbeCalls {
  private ProbeCalls() {}

  public static void line(int probe) {
    if (Thread.currentThread() instanceof WatchedThread thread) {
      thread.pass(probe);
    }
  }

  public static void equal(int one, int other, int probe) {
    line(one == other ? probe : probe + 1);
  }

  public static void less(int one, int other, int probe) {
    line(one < other ? probe : probe + 1);
  }

  @SuppressWarnings("ReferenceEquality") // As in the jump.
  public static void same(Object one, Object other, int probe) {
    line(one == other ? probe : probe + 1);
  }

  public static void select(int key, int wanted, int probe) {
    if (key == wanted) {
      line(probe);
    }
  }
}
