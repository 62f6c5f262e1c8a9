package dev.piecewise.checker.step;

import java.util.List;

/** Ends a search that cannot decide. */
public final class GaveUp extends RuntimeException {
  /** The steps to a state that deserves a look, or null. */
  public final transient List<Step> steps;

  public GaveUp(String why) {
    this(why, null);
  }

  public GaveUp(String why, List<Step> steps) {
    super(why, null, false, false);
    this.steps = steps;
  }

  /** Whether the search merely stopped early, and met nothing that it could not judge. */
  public boolean isForWantOfResources() {
    return steps == null
        && (getMessage().equals(Allowance.OUT_OF_TIME)
            || getMessage().equals(Allowance.OUT_OF_MEMORY));
  }
}
