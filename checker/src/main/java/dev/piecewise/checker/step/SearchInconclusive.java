package dev.piecewise.checker.step;

import java.util.List;

/** Ends a search that cannot decide. */
public final class SearchInconclusive extends RuntimeException {
  private static final String NEVER_REACHES = "never reaches ";
  private static final String DID_NOT_REPEAT = "a run did not repeat: ";

  /** The steps to a state that deserves a look, or null. */
  public final transient List<Step> steps;

  public SearchInconclusive(String why) {
    this(why, null);
  }

  public SearchInconclusive(String why, List<Step> steps) {
    super(why, null, false, false);
    this.steps = steps;
  }

  /** Whether the search merely stopped early, and met nothing that it could not judge. */
  public boolean isForWantOfResources() {
    return steps == null
        && (getMessage().equals(ResourceLimits.OUT_OF_TIME)
            || getMessage().equals(ResourceLimits.OUT_OF_MEMORY));
  }

  /** The check tests less than it says. No run shows that, so it is no violation. */
  public static SearchInconclusive unreached(List<String> missing) {
    return new SearchInconclusive(NEVER_REACHES + String.join(", ", missing));
  }

  public boolean isUnreached() {
    return getMessage().startsWith(NEVER_REACHES);
  }

  /** No trace can be trusted to show this again, so it is no violation. */
  public static SearchInconclusive unrepeatable(String how) {
    return new SearchInconclusive(DID_NOT_REPEAT + how);
  }

  /** Whether a result's summary tells of either of those, which more time would not have cured. */
  public static boolean raisesAlarm(String summary) {
    return summary.contains(NEVER_REACHES) || summary.contains(DID_NOT_REPEAT);
  }
}
