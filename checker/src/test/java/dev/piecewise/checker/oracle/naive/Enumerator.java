package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.naive.Explainer.Explanation;
import dev.piecewise.checker.oracle.naive.Happening.Crashed;
import dev.piecewise.checker.oracle.systems.Part;
import dev.piecewise.checker.oracle.systems.Scenario;
import dev.piecewise.checker.oracle.systems.Snapshot;
import dev.piecewise.checker.oracle.systems.Watch;
import dev.piecewise.checker.oracle.systems.Weather;
import dev.piecewise.checker.oracle.systems.Weather.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows every trace of a scenario, until it fails or comes to where another has been. */
public final class Enumerator {
  private static final int MOST_POSITIONS = 3_000;
  private static final Set<Cause> PROMPT =
      EnumSet.of(Cause.START, Cause.SYNC, Cause.SOON, Cause.LOCAL_MESSAGE);
  private static final Set<Cause> PATIENT = EnumSet.of(Cause.TIMER, Cause.WILL);

  /** Everything about a trace that its future depends on. */
  private record Position(World world, Spent spent, int watched, Set<Explanation> explanations) {}

  /**
   * What was found.
   *
   * @param reached if nothing failed, every combination of the fronts' states that occurs
   * @param justBeyond the same after the steps that a bound on messages refuses
   */
  public record Finding(boolean fails, Set<Snapshot> reached, Set<Snapshot> justBeyond) {
    private static final Finding FAILURE = new Finding(true, Set.of(), Set.of());
  }

  private final Scenario scenario;
  private final Weather weather;
  private final Cast cast;
  private final Optional<Explainer> explainer;
  private final Set<World> finishing = new HashSet<>();

  private Enumerator(Scenario scenario) {
    this.scenario = scenario;
    this.weather = scenario.weather();
    this.cast = new Cast(scenario.parts());
    this.explainer =
        scenario.model().map(model -> new Explainer(scenario.parts().getFirst(), model, weather));
  }

  /** Throws {@link TooBig} rather than guess. */
  public static Finding judge(Scenario scenario) {
    return new Enumerator(scenario).search();
  }

  public static boolean isStuckAtBoot(Scenario scenario) {
    var enumerator = new Enumerator(scenario);
    return enumerator.isStuck(enumerator.cast.boot());
  }

  private Finding search() {
    var first =
        new Position(
            cast.boot(), Spent.NOTHING, 0, explainer.map(Explainer::atBoot).orElse(Set.of()));
    var seen = new HashSet<>(Set.of(first));
    var open = new ArrayDeque<>(seen);
    var justBeyond = new HashSet<Snapshot>();
    while (!open.isEmpty()) {
      TooBig.above(MOST_POSITIONS, seen.size());
      Position position = open.remove();
      if (isForbidden(position.world())
          || (explainer.isPresent() && position.explanations().isEmpty())
          || isStuck(position.world())) {
        return Finding.FAILURE;
      }
      for (Step step :
          new Moves(cast, weather, _ -> true, crashesAt(position)).from(position.world())) {
        Spent spent = position.spent().after(step, weather);
        if (!spent.isWithin(weather)) {
          continue;
        }
        int watched = watch(position.watched(), step);
        Set<Explanation> explanations =
            explainer.map(it -> it.after(position.explanations(), step)).orElse(Set.of());
        if (step.broken()
            || scenario.watch().filter(watch -> watch.isBroken(watched)).isPresent()
            || (explainer.isPresent() && explanations.isEmpty())) {
          return Finding.FAILURE;
        }
        List<World> worlds = withinBounds(step.after());
        if (worlds.isEmpty()) {
          justBeyond.add(snapshot(step.after()));
        }
        for (World world : worlds) {
          var next = new Position(world, spent, watched, explanations);
          if (seen.add(next)) {
            open.add(next);
          }
        }
      }
    }
    return new Finding(
        false,
        seen.stream().map(each -> snapshot(each.world())).collect(Collectors.toSet()),
        justBeyond);
  }

  private List<Crashed> crashesAt(Position position) {
    var crashes = new ArrayList<Crashed>();
    for (int node : weather.crashingNodes()) {
      if (position.spent().crashes() < weather.crashes()
          && cast.occupies(node)
          && !position.world().goneNodes().contains(node)) {
        weather.crashKinds().forEach(kind -> crashes.add(new Crashed(node, kind)));
      }
    }
    return crashes;
  }

  private List<World> withinBounds(World world) {
    if (world.queued() > weather.queued()) {
      return List.of();
    }
    if (world.inFlight() <= weather.inFlight()) {
      return List.of(world);
    }
    return weather.network() != Network.LOSSY
        ? List.of()
        : world.remote().keySet().stream()
            .flatMap(lost -> withinBounds(world.without(lost)).stream())
            .toList();
  }

  private int watch(int before, Step step) {
    int count = before;
    for (Happening happening : step.happenings()) {
      if (scenario.watch().filter(watch -> sees(watch, happening)).isPresent()) {
        count = scenario.watch().get().after(count, happening.sight());
      }
    }
    return count;
  }

  private boolean sees(Watch watch, Happening happening) {
    if (watch.part() == Watch.WHOLE) {
      return scenario.parts().stream().noneMatch(happening::isHiddenBy);
    }
    Part part = scenario.parts().get(watch.part());
    return happening.involves(part) && (watch.insider() || !happening.isHiddenBy(part));
  }

  private boolean isForbidden(World world) {
    return scenario.forbidden().filter(goal -> goal.isMetBy(snapshot(world))).isPresent();
  }

  private boolean isStuck(World start) {
    if (scenario.finish().isEmpty()) {
      return false;
    }
    var seen = new HashSet<>(Set.of(start));
    var open = new ArrayDeque<>(seen);
    while (!open.isEmpty()) {
      TooBig.above(MOST_POSITIONS, seen.size());
      World world = open.remove();
      if (finishing.contains(world) || scenario.finish().get().isMetBy(snapshot(world))) {
        finishing.add(start);
        return false;
      }
      List<Step> steps = new Moves(cast, weather, _ -> true, List.of()).from(world);
      boolean idle = steps.stream().noneMatch(step -> PROMPT.contains(step.cause()));
      for (Step step : steps) {
        boolean calm =
            PROMPT.contains(step.cause())
                || step.cause() == Cause.REMOTE_MESSAGE
                || (idle && PATIENT.contains(step.cause()));
        if (calm && seen.add(step.after())) {
          open.add(step.after());
        }
      }
    }
    return true;
  }

  private Snapshot snapshot(World world) {
    return Snapshot.of(
        scenario.parts(),
        address -> Optional.ofNullable(world.machines().get(address)).map(World.Running::memory));
  }
}
