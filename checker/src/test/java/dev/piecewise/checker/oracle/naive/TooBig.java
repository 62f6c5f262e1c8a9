package dev.piecewise.checker.oracle.naive;

/** The system has more states than a naive search can list in good time. */
public final class TooBig extends RuntimeException {
  static void above(int limit, int size) {
    if (size > limit) {
      throw new TooBig();
    }
  }
}
