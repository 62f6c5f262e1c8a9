package dev.piecewise.checker.value;

/** A machine or monitor holds something that the checker cannot copy or compare. */
public final class CannotCopy extends RuntimeException {
  CannotCopy(String message) {
    super(message);
  }
}
