package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.Lists;
import dev.piecewise.checker.packed.Catalog;
import dev.piecewise.checker.packed.Rules;
import dev.piecewise.checker.packed.State;
import dev.piecewise.checker.packed.Successors;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Found;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Wiring;
import dev.piecewise.checker.step.Worker;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Bytes;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Decides whether work can still finish from one state, by listing every calm continuation. */
final class Stuck {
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

  private Stuck() {}

  /**
   * Returns only if some continuation finishes.
   *
   * @param path the steps that led to the state
   * @throws Counterexample if none does
   * @throws GaveUp if it cannot tell
   */
  static void requireWayOut(
      Wiring wiring,
      Catalog catalog,
      State from,
      Condition done,
      Supplier<List<Step>> path,
      int mostStates) {
    var successors = new Successors(catalog, Rules.calmAndFinite(wiring.check));
    var seen = new HashSet<>(Set.of(from.toBytes()));
    var waiting = new ArrayDeque<>(List.of(new Reached(from.toBytes(), null, List.of())));
    var doings = new TreeSet<String>();
    while (!waiting.isEmpty()) {
      Reached reached = waiting.remove();
      State state = State.of(reached.state);
      Worker.whereabouts(
          step ->
              Lists.concat(
                  Lists.concat(path.get(), reached.path()), successors.move.stepsOr(step)));
      try {
        if (done.holds(successors.view(state))) {
          if (successors.hasMerged()) {
            throw undecided(done, "it finishes only if resent messages are counted loosely", path);
          }
          return;
        }
        successors.expand(
            state,
            next -> {
              doings.add(successors.move.input().kind());
              if (seen.add(next.toBytes())) {
                waiting.add(new Reached(next.toBytes(), reached, successors.move.steps()));
              }
            });
      } catch (Found found) {
        throw new Counterexample(
            found.violation,
            Lists.concat(Lists.concat(path.get(), reached.path()), successors.move.steps()));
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
        new Violation(Violation.Kind.PROGRESS, done.name(), wiring.subjectName(), detail),
        path.get());
  }

  /** The same for the state that a world is in. The world does not change. */
  static void requireWayOut(World world, Condition done, int mostStates) {
    Wiring wiring = world.wiring();
    var catalog = new Catalog(wiring, new Coverage(wiring.check));
    requireWayOut(
        wiring, catalog, catalog.pack(world, false), done, world.history()::steps, mostStates);
  }

  private static GaveUp undecided(Condition done, String why, Supplier<List<Step>> path) {
    return new GaveUp("cannot tell whether \"" + done.name() + "\" comes true: " + why, path.get());
  }
}
