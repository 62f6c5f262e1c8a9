package dev.piecewise.checker.drift;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.packed.InternTables;
import dev.piecewise.checker.packed.PackedState;
import dev.piecewise.checker.packed.SuccessorRules;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.search.Rerun;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.ObservedEvent;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.ViolationFound;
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
final class ShortestMismatchSearch {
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
  private final DiagnosisBudget diagnosisBudget;

  /** No visible trace of this many steps or fewer is refused. */
  private int cleared;

  ShortestMismatchSearch(Check check, DiagnosisBudget diagnosisBudget) {
    this.check = check.withoutStepRules();
    this.diagnosisBudget = diagnosisBudget;
    rerun = diagnosisBudget.rerun(this.check);
  }

  DriftFinding explain(Result failed) {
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
    return new DriftFinding(
        DriftFinding.Kind.TOO_STRICT,
        text.toString(),
        violation.blames(),
        shorter.map(rerun::write));
  }

  private Optional<Counterexample> search(int mostVisible) {
    World start = rerun.newWorld();
    var internTables = new InternTables(start.wiring(), new Coverage(check));
    var successors =
        new Successors(
            internTables, SuccessorRules.searching(check, check.search().bounds(), true));
    var seen = new HashSet<Bytes>();
    var level =
        new ArrayDeque<>(
            List.of(new Reached(internTables.pack(start, true).toBytes(), null, List.of())));
    var nextLevel = new ArrayDeque<Reached>();
    for (; cleared < mostVisible; cleared++) {
      while (!level.isEmpty()) {
        if (seen.size() + level.size() + nextLevel.size() > MOST_STATES
            || diagnosisBudget.isSpent()) {
          return Optional.empty();
        }
        Reached reached = level.remove();
        try {
          PackedState packedState = PackedState.of(reached.state);
          if (seen.add(reached.state)
              && successors.view(packedState).firstFalse(check.constraints()) == null) {
            successors.expand(
                packedState,
                next -> {
                  Bytes bytes = next.toBytes();
                  if (!seen.contains(bytes)) {
                    boolean shows =
                        successors.packedTransition.sightings().stream()
                            .anyMatch(ShortestMismatchSearch::isVisible);
                    (shows ? nextLevel : level)
                        .add(new Reached(bytes, reached, successors.packedTransition.steps()));
                  }
                });
          }
        } catch (ViolationFound violationFound) {
          List<Step> steps =
              ImmutableLists.concat(reached.path(), successors.packedTransition.steps());
          return Optional.of(new Counterexample(violationFound.violation, steps))
              .filter(it -> it.violation.kind() == Violation.Kind.REFINEMENT);
        } catch (SearchInconclusive _) {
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
    ClosedSystem closedSystem = ClosedSystem.of(check);
    var world = new World(closedSystem, () -> null, false);
    var lines = new ArrayList<String>();
    var events = new ArrayList<ObservedEvent>();
    for (Step step : steps) {
      InFlightMessage taken = AbstractTrace.envelopeOf(step.input());
      if (taken != null) {
        events.add(closedSystem.sightingOf(closedSystem.route(taken.to()), taken));
      } else if (step.input() instanceof StepInput.CrashNode crash) {
        events.add(ObservedEvent.of(crash));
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
          .forEach(emission -> events.add(closedSystem.sightingOf(emission)));
      events.removeIf(event -> event == null || !isVisible(event));
      if (!events.isEmpty() && step.cut() == Step.WHOLE) {
        lines.add(ObservedEvent.describe(events));
        events.clear();
      }
    }
    return lines;
  }

  private static boolean isVisible(ObservedEvent observedEvent) {
    return observedEvent.isSeenBy(ObservedEvent.REFINEMENT);
  }
}
