package dev.piecewise.checker.search;

import dev.piecewise.checker.world.StepHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Remembers how to get to states of kinds that runs seldom reach, so that later runs can begin
 * there. A bug of many specific steps is then climbed one rare step at a time.
 */
final class RareStates {
  private static final int MOST_KINDS = 8_000;
  private static final int TOURNAMENT = 8;

  /** How many visits it counts as to have begun runs from a kind. */
  private static final int VISITS_PER_RESTART = 3;

  /**
   * A way to a state.
   *
   * @param origin how many of its steps belong to an earlier stage
   * @param node where its last step happened
   */
  record Way(StepHistory history, int origin, int node) {}

  private static final class Kind {
    Way way;
    double spent = Double.MAX_VALUE;
    int visits;
    long lastRun = -1;
  }

  private final Map<Long, Kind> byHash = new HashMap<>();
  private final List<Kind> kinds = new ArrayList<>();

  int size() {
    return kinds.size();
  }

  Way pick(SplittableRandom random) {
    Kind rarest = kinds.get(random.nextInt(kinds.size()));
    for (int rival = 1; rival < TOURNAMENT; rival++) {
      Kind other = kinds.get(random.nextInt(kinds.size()));
      rarest = other.visits < rarest.visits ? other : rarest;
    }
    rarest.visits += VISITS_PER_RESTART;
    // Another way to it may lead further, so the next one that is not much dearer takes its place.
    rarest.spent *= 1.5;
    return rarest.way;
  }

  /**
   * Counts a run's visit to a kind of state.
   *
   * @param spent how much of the run's steps and budgets the way has used up
   */
  void visit(long hash, long run, Way way, double spent) {
    Kind kind = byHash.get(hash);
    if (kind == null && kinds.size() < MOST_KINDS) {
      kind = new Kind();
      byHash.put(hash, kind);
      kinds.add(kind);
    }
    if (kind != null && kind.lastRun != run) {
      kind.lastRun = run;
      kind.visits++;
      if (spent < kind.spent) {
        kind.way = way;
        kind.spent = spent;
      }
    }
  }
}
