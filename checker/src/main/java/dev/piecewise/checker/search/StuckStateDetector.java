package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.packed.InternTables;
import dev.piecewise.checker.packed.PackedState;
import dev.piecewise.checker.packed.SuccessorRules;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.ClosedSystem;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.SearchWorker;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Decides whether work can still finish from one state, by listing every calm continuation. */
final class StuckStateDetector {
  static final int MOST_STATES = 300_000;

  private record Reached(Bytes state, Reached before, List<Step> steps) {
    List<Step> path() {
      var path = new ArrayDeque<List<Step>>();
      for (Reached each = this; each != null; each = each.before) {
        path.addFirst(each.steps);
      }
      return path.stream().flatMap(List::stream).toList();
    }
  }

  private StuckStateDetector() {}

  /**
   * Returns only if some continuation finishes.
   *
   * @param path the steps that led to the state
   * @throws Counterexample if none does
   * @throws SearchInconclusive if it cannot tell
   */
  static void requireWayOut(
      ClosedSystem closedSystem,
      InternTables internTables,
      PackedState from,
      Condition done,
      Supplier<List<Step>> path,
      int mostStates) {
    var successors = new Successors(internTables, SuccessorRules.calmAndFinite(closedSystem.check));
    var seen = new HashSet<>(Set.of(from.toBytes()));
    var waiting = new ArrayDeque<>(List.of(new Reached(from.toBytes(), null, List.of())));
    var doings = new TreeSet<String>();
    while (!waiting.isEmpty()) {
      Reached reached = waiting.remove();
      PackedState packedState = PackedState.of(reached.state);
      SearchWorker.whereabouts(
          step ->
              ImmutableLists.concat(
                  ImmutableLists.concat(path.get(), reached.path()),
                  successors.packedTransition.stepsOr(step)));
      try {
        if (UserCallback.holds(done, successors.view(packedState))) {
          if (successors.hasMerged()) {
            throw undecided(done, "it finishes only if resent messages are counted loosely", path);
          }
          return;
        }
        successors.expand(
            packedState,
            next -> {
              doings.add(successors.packedTransition.input().kind());
              if (seen.add(next.toBytes())) {
                waiting.add(
                    new Reached(next.toBytes(), reached, successors.packedTransition.steps()));
              }
            });
      } catch (ViolationFound violationFound) {
        throw new Counterexample(
            violationFound.violation,
            ImmutableLists.concat(
                ImmutableLists.concat(path.get(), reached.path()),
                successors.packedTransition.steps()));
      }
      if (seen.size() > mostStates) {
        throw undecided(done, "no calm run finished, and there are too many to try them all", path);
      }
    }
    String detail =
        doings.isEmpty()
            ? "Deadlock: without another fault, nothing more can happen."
            : "Without another fault only "
                + seen.size()
                + " states can follow, and the work is done in none. All that still happens: "
                + String.join(", ", doings)
                + ".";
    throw new Counterexample(
        new Violation(Violation.Kind.PROGRESS, done.name(), closedSystem.subjectName(), detail),
        path.get());
  }

  /** The same for the state that a world is in. The world does not change. */
  static void requireWayOut(World world, Condition done, int mostStates) {
    ClosedSystem closedSystem = world.wiring();
    var internTables = new InternTables(closedSystem, new Coverage(closedSystem.check));
    requireWayOut(
        closedSystem,
        internTables,
        internTables.pack(world, false),
        done,
        world.history()::steps,
        mostStates);
  }

  private static SearchInconclusive undecided(
      Condition done, String why, Supplier<List<Step>> path) {
    return new SearchInconclusive(
        "cannot tell whether \"" + done.name() + "\" comes true: " + why, path.get());
  }
}
