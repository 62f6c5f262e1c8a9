package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.packed.Catalog;
import dev.piecewise.checker.packed.Rules;
import dev.piecewise.checker.packed.State;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.Envelope;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Sighting;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;

/**
 * Looks for the shortest visible trace that a model cannot produce. A search by depth does not find
 * it, since that counts hidden steps too. This one takes hidden steps for free, and so visits every
 * state behind n visible steps before any behind n + 1.
 */
final class Shortest {
  private static final int MOST_STATES = 400_000;
  private static final int MOST_STEPS_SHOWN = 40;

  private record Reached(Bytes state, Reached before, List<Step> steps) {
    List<Step> path() {
      var path = new ArrayDeque<List<Step>>();
      for (Reached each = this; each != null; each = each.before) {
        path.addFirst(each.steps);
      }
      return path.stream().flatMap(List::stream).toList();
    }
  }

  private final Check check;
  private final Rerun rerun;
  private final Budget budget;

  /** No visible trace of this many steps or fewer is refused. */
  private int cleared;

  Shortest(Check check, Budget budget) {
    this.check = check;
    this.budget = budget;
    rerun = budget.rerun(check);
  }

  Finding explain(Result failed) {
    Counterexample found = rerun.runOf(failed);
    List<String> visible = visibleSteps(found.steps);
    Optional<Counterexample> shorter = search(visible.size() - 1);
    if (shorter.isPresent()) {
      visible = visibleSteps(shorter.get().steps);
    }
    Violation violation = shorter.orElse(found).violation;
    String model = check.model().orElseThrow().name();
    var text = new StringJoiner("\n");
    text.add(
        cleared >= visible.size() - 1
            ? "the shortest visible trace, within the check's bounds, that the %s cannot produce:"
                .formatted(model)
            : "a visible trace that the %s cannot produce (only shortened: the shortest has %d to %d steps):"
                .formatted(model, cleared + 1, visible.size()));
    for (int at = Math.max(0, visible.size() - MOST_STEPS_SHOWN); at < visible.size(); at++) {
      text.add(String.format(Locale.ROOT, "%3d. %s", at + 1, visible.get(at)));
    }
    text.add(violation.detail());
    text.add(
        "Either %s is wrong to do this, or the %s is too strict."
            .formatted(check.subject().name(), model));
    return new Finding(
        Finding.Kind.TOO_STRICT, text.toString(), violation.blames(), shorter.map(rerun::write));
  }

  private Optional<Counterexample> search(int mostVisible) {
    World start = rerun.newWorld();
    var catalog = new Catalog(start.wiring(), new Coverage(check));
    var successors = new Successors(catalog, Rules.searching(check, check.search().bounds(), true));
    var seen = new HashSet<Bytes>();
    var level =
        new ArrayDeque<>(
            List.of(new Reached(catalog.pack(start, true).toBytes(), null, List.of())));
    var nextLevel = new ArrayDeque<Reached>();
    for (; cleared < mostVisible; cleared++) {
      while (!level.isEmpty()) {
        if (seen.size() + level.size() + nextLevel.size() > MOST_STATES || budget.isSpent()) {
          return Optional.empty();
        }
        Reached reached = level.remove();
        try {
          State state = State.of(reached.state);
          if (seen.add(reached.state)
              && successors.view(state).firstFalse(check.constraints()) == null) {
            successors.expand(
                state,
                next -> {
                  Bytes bytes = next.toBytes();
                  if (!seen.contains(bytes)) {
                    boolean shows =
                        successors.move.sightings().stream().anyMatch(Shortest::isVisible);
                    (shows ? nextLevel : level)
                        .add(new Reached(bytes, reached, successors.move.steps()));
                  }
                });
          }
        } catch (Found found) {
          List<Step> steps = Lists.concat(reached.path(), successors.move.steps());
          return Optional.of(new Counterexample(found.violation, steps))
              .filter(it -> it.violation.kind() == Violation.Kind.REFINEMENT);
        } catch (GaveUp _) {
          return Optional.empty();
        }
      }
      level.addAll(nextLevel);
      nextLevel.clear();
    }
    return Optional.empty();
  }

  /** In words. A cut handler and its crash are one step, as they are to the model. */
  private List<String> visibleSteps(List<Step> steps) {
    Wiring wiring = Wiring.of(check);
    var world = new World(wiring, () -> null, false);
    var lines = new ArrayList<String>();
    var events = new ArrayList<Sighting>();
    for (Step step : steps) {
      Envelope taken = Script.envelopeOf(step.input());
      if (taken != null) {
        events.add(wiring.sightingOf(wiring.route(taken.to()), taken));
      } else if (step.input() instanceof Input.CrashNode crash) {
        events.add(Sighting.of(crash));
      }
      try {
        world.take(step);
      } catch (Counterexample _) {
        // The last step may break another promise too.
      }
      List<Emission> made =
          world.lastReaction() == null ? List.of() : world.lastReaction().emissions;
      made.stream()
          .limit(step.cut() == Step.WHOLE ? made.size() : step.cut())
          .forEach(emission -> events.add(wiring.sightingOf(emission)));
      events.removeIf(event -> event == null || !isVisible(event));
      if (!events.isEmpty() && step.cut() == Step.WHOLE) {
        lines.add(Sighting.describe(events));
        events.clear();
      }
    }
    return lines;
  }

  private static boolean isVisible(Sighting sighting) {
    return sighting.isSeenBy(Sighting.REFINEMENT);
  }
}
