package dev.piecewise.audit.ledger;

import java.util.function.DoubleUnaryOperator;

/**
 * How the ledger's clients behave. All of them resend after silence.
 *
 * @param insists whether they also resend what is refused, or take the refusal for an answer
 * @param swell what the rate is multiplied by, for each time in seconds since the warm-up ended
 */
public record Habits(double readsPerTransfer, boolean insists, DoubleUnaryOperator swell) {
  /** The benchmark's. */
  public static final Habits STANDARD = new Habits(0.25, true, _ -> 1);

  public Habits reading(double perTransfer) {
    return new Habits(perTransfer, insists, swell);
  }

  public Habits insisting(boolean whether) {
    return new Habits(readsPerTransfer, whether, swell);
  }

  public Habits swelling(DoubleUnaryOperator factorAtSecond) {
    return new Habits(readsPerTransfer, insists, factorAtSecond);
  }
}
