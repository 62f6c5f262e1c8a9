package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.SearchInconclusive;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Has a check make its declared runs only until they have reached some goals. These are the runs
 * that it makes without a clock, so it finds every goal that those do.
 */
record GoalSearch(List<String> goals, BooleanSupplier isTimeUp) {
  boolean isOver(Coverage coverage) {
    return goals.stream().allMatch(coverage::hasRunTo) || isTimeUp.getAsBoolean();
  }

  /** Empty if all the goals were reached. */
  Optional<String> failure(Coverage coverage, boolean ranToItsEnd) {
    List<String> missing = goals.stream().filter(it -> !coverage.hasEverReached(it)).toList();
    if (missing.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        ranToItsEnd ? SearchInconclusive.unreached(missing).getMessage() : unknown(missing));
  }

  static String unknown(List<String> goals) {
    return "no run is known to reach " + String.join(", ", goals) + ". Check it without --time";
  }
}
