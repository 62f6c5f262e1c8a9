package dev.piecewise.checker.search;

import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.world.History;
import java.util.List;

/** Finds the states at which a staged search begins. */
record Starts(Session session) {
  List<History> find(Search.Staged stage, int wanted) {
    Search.Staged earlier = stage.finder() instanceof Search.Staged staged ? staged : null;
    List<History> starts =
        earlier == null ? List.of(History.EMPTY) : find(earlier, earlier.starts());
    var finder = (Search.Deep) (earlier == null ? stage.finder() : earlier.then());
    var search = new DeepSearch(session, finder, starts, stage.goal(), wanted);
    search.run();
    if (!search.found().isEmpty()) {
      return search.found();
    }
    session.requireAllExplained();
    session.allowance.requireTime();
    throw GaveUp.unreached(List.of(stage.goal().name()));
  }
}
