package dev.piecewise.checker;

/** How a check ended. */
public enum Verdict {
  /** Nothing is wrong in any state within the bounds. */
  EXHAUSTED,
  /** Nothing was wrong in the runs that were tried. */
  SAMPLED,
  VIOLATED,
  /** The search could not finish, or could not decide. */
  INCONCLUSIVE;

  public boolean passed() {
    return this == EXHAUSTED || this == SAMPLED;
  }
}
