package dev.piecewise.audit.ledger;

/**
 * Which accounts are hot, and what a transfer does to them.
 *
 * @param zipf the exponent; 0 is uniform
 * @param oneInAll whether the hottest account pays or is paid in every transfer
 * @param movesEvery after so many transfers, other accounts are the hot ones
 * @param hottestShare see {@link HottestShare}
 * @param entries whether each transfer also adds an entry to both accounts' histories
 */
public record Skew(
    double zipf, boolean oneInAll, long movesEvery, boolean hottestShare, boolean entries) {
  public static final long NEVER = Long.MAX_VALUE;

  public Skew {
    if (!(zipf >= 0 && zipf <= 2)) {
      throw new IllegalArgumentException("the Zipf exponent must be from 0 to 2");
    }
  }

  public static Skew steady(double zipf) {
    return new Skew(zipf, false, NEVER, false, false);
  }
}
