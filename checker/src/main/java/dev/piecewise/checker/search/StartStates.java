package dev.piecewise.checker.search;

import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.world.StepHistory;
import java.util.List;

/** Finds the states at which a staged search begins. */
record StartStates(CheckSession session) {
  /** A rare goal must not hang on the luck of one seed. */
  private static final int MOST_ROUNDS = 4;

  List<StepHistory> find(Search.Staged stage, int wanted) {
    Search.Staged earlier = stage.finder() instanceof Search.Staged staged ? staged : null;
    List<StepHistory> starts =
        earlier == null ? List.of(StepHistory.EMPTY) : find(earlier, earlier.starts());
    var finder = (Search.Deep) (earlier == null ? stage.finder() : earlier.then());
    var search = new RandomSearch(session, finder, starts, stage.goal(), wanted);
    for (int round = 0; round < MOST_ROUNDS && search.found().isEmpty(); round++) {
      search.run();
    }
    if (!search.found().isEmpty()) {
      session.coverage.found(stage);
      session.coverage.noteRun(search.found().getFirst().steps());
      return search.found();
    }
    session.requireAllExplained();
    session.resourceLimits.requireTime();
    throw SearchInconclusive.unreached(List.of(stage.goal().name()));
  }
}
