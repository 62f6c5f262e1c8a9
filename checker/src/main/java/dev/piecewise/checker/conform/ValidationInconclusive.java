package dev.piecewise.checker.conform;

/** A recording can be followed no further, for a reason that is no fault of the system. */
public final class ValidationInconclusive extends RuntimeException {
  public ValidationInconclusive(String why) {
    super(why);
  }
}
