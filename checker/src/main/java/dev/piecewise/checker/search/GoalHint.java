package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;

/**
 * A state on the way to a goal, within the check's bounds, from which random runs may go on.
 *
 * @param search that of the stage which the state is in
 * @param endOfStage null in the last one
 */
record GoalHint(String goal, Search search, Condition endOfStage, RareStates.Way way) {
  @SuppressWarnings("ReferenceEquality") // Two stages may have equal searches.
  boolean isFor(RandomSearch running) {
    return search == running.search && endOfStage == running.goal;
  }
}
