package dev.piecewise.checker.conform;

/** A recording can be followed no further, for a reason that is no fault of the system. */
public final class Lost extends RuntimeException {
  public Lost(String why) {
    super(why);
  }
}
