package dev.piecewise.client;

/** A transaction may have taken effect. It is no {@link PiecewiseException}, which denies that. */
public final class UnknownOutcomeException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String message) {
    super(message);
  }
}
