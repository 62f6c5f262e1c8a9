package dev.piecewise.checker;

/** How a check ended. */
public enum Verdict {
  /** Nothing is wrong in any state within the bounds. */
  EXHAUSTED,
  /** Nothing was wrong in the runs that were tried. */
  SAMPLED,
  /** One of those two, in an earlier run of the same code that looked at least as hard. */
  REMEMBERED,
  VIOLATED,
  /** The search could not finish, or could not decide. */
  INCONCLUSIVE;

  public boolean passed() {
    return this == EXHAUSTED || this == SAMPLED || this == REMEMBERED;
  }
}
