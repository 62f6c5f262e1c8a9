package dev.piecewise.checker;

import java.util.List;
import java.util.function.Predicate;

/** How a check looks for violations. */
public sealed interface Search {
  /** Visits every state within the bounds. */
  static Search exhaustive(Bounds bounds) {
    return new Exhaustive(bounds);
  }

  /** Samples long runs, with a portfolio of random strategies. */
  static Search deep(Bounds bounds, long runs, int stepsEach) {
    return deep(bounds, runs, stepsEach, Strategy.values());
  }

  /** Samples long runs, with these strategies in turn. */
  static Search deep(Bounds bounds, long runs, int stepsEach, Strategy... strategies) {
    if (runs < 1 || stepsEach < 1 || strategies.length == 0) {
      throw new IllegalArgumentException("a deep search needs runs, steps and a strategy");
    }
    return new Deep(bounds, runs, stepsEach, List.of(strategies));
  }

  /**
   * Stages this search: it begins, with fresh budgets, at states where a goal holds. That turns a
   * bug of eight specific steps into two of four.
   *
   * <p>It is off since it needs a goal, and covers only what follows that. Turn it on if the state
   * of interest lies too deep for a search from the start. Its gain alone was not measured.
   * journal/replication-checks.md has searches with and without it.
   *
   * @param finder a deep search for the goal, which may itself be staged
   */
  default Search from(String goal, Predicate<View> reached, Search finder, int starts) {
    if (this instanceof Staged || !finder.samples() || starts < 1) {
      throw new IllegalArgumentException(
          "a stage needs a start and a deep finder; to add a stage, stage the finder");
    }
    return new Staged(finder, new Condition(goal, reached), starts, this);
  }

  Bounds bounds();

  /** Whether its last stage is a deep search, which can use any amount of time. */
  default boolean samples() {
    return this instanceof Deep || (this instanceof Staged staged && staged.then.samples());
  }

  /** The ways in which a deep search picks its steps. No one of them is best for every bug. */
  enum Strategy {
    /** Every message is as likely as any other. */
    UNIFORM,
    /** By random priorities, which change at a few random points. */
    PCT,
    /** By weights for faults, links and kinds of message that are drawn for each run. */
    SWARM,
    /** Like swarm, but starting again from saved states of a kind that was rarely seen. */
    RESTARTS
  }

  record Exhaustive(Bounds bounds) implements Search {}

  record Deep(Bounds bounds, long runs, int stepsEach, List<Strategy> strategies)
      implements Search {}

  record Staged(Search finder, Condition goal, int starts, Search then) implements Search {
    @Override
    public Bounds bounds() {
      return then.bounds();
    }
  }
}
