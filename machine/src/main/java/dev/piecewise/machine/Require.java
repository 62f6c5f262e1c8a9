package dev.piecewise.machine;

/** Assertions that stay on in production. */
public final class Require {
  private Require() {}

  /** States something that this machine or monitor promises. */
  public static void that(boolean holds, String promise) {
    if (!holds) {
      throw new BrokenPromise(promise);
    }
  }

  /** States something that the sender of the current message promised, so it gets the blame. */
  public static void ofSender(boolean holds, String promise) {
    if (!holds) {
      throw new UnexpectedInput(promise);
    }
  }
}
