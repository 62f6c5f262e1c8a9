package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.world.History;
import java.util.List;
import java.util.stream.Stream;

/** Finds the states at which a staged search begins. */
record Starts(Session session) {
  private static final int SPARE_TIMERS = 4;
  private static final int FIRST_TRY_ONE_IN = 50;

  List<History> find(Search.Staged stage, int wanted) {
    Search.Staged earlier = stage.finder() instanceof Search.Staged staged ? staged : null;
    List<History> starts =
        earlier == null ? List.of(History.EMPTY) : find(earlier, earlier.starts());
    var finder = (Search.Deep) (earlier == null ? stage.finder() : earlier.then());
    for (Search.Deep attempt : attemptsOf(finder)) {
      var search = new DeepSearch(session, attempt, starts, stage.goal(), wanted);
      search.run();
      if (!search.found().isEmpty()) {
        return search.found();
      }
    }
    session.allowance.requireTime();
    throw new Counterexample(session.neverReaches(List.of(stage.goal().name())), List.of());
  }

  /**
   * A harmless change may leave to a heartbeat what was done at once, so a search for starts that
   * fails gets a few timers. Against the clock there is no time to fail at full length first.
   */
  private List<Search.Deep> attemptsOf(Search.Deep finder) {
    if (finder.bounds().most(Bounds.Limit.TIMERS) >= SPARE_TIMERS) {
      return List.of(finder);
    }
    List<Long> lengths =
        session.allowance.isTimed()
            ? List.of(Math.ceilDiv(finder.runs(), FIRST_TRY_ONE_IN), finder.runs())
            : List.of(finder.runs());
    return lengths.stream()
        .flatMap(
            runs ->
                Stream.of(finder.bounds(), finder.bounds().timers(SPARE_TIMERS))
                    .map(it -> new Search.Deep(it, runs, finder.stepsEach(), finder.strategies())))
        .toList();
  }
}
