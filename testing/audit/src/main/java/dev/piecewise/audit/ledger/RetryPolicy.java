package dev.piecewise.audit.ledger;

import java.time.Duration;
import java.util.function.DoubleUnaryOperator;

/**
 * How the ledger's clients behave. All of them resend after silence.
 *
 * @param insists whether they also resend what is refused, or take the refusal for an answer
 * @param silence after so long without a reply a request is sent again, to another node
 * @param swell what the rate is multiplied by, for each time in seconds since the warm-up ended
 */
public record RetryPolicy(
    double readsPerTransfer, boolean insists, Duration silence, DoubleUnaryOperator swell) {
  /** The benchmark's. */
  public static final RetryPolicy STANDARD =
      new RetryPolicy(0.25, true, Duration.ofMillis(100), _ -> 1);

  public RetryPolicy reading(double perTransfer) {
    return new RetryPolicy(perTransfer, insists, silence, swell);
  }

  public RetryPolicy insisting(boolean whether) {
    return new RetryPolicy(readsPerTransfer, whether, silence, swell);
  }

  public RetryPolicy swelling(DoubleUnaryOperator factorAtSecond) {
    return new RetryPolicy(readsPerTransfer, insists, silence, factorAtSecond);
  }

  public RetryPolicy resendingAfter(Duration time) {
    return new RetryPolicy(readsPerTransfer, insists, time, swell);
  }
}
