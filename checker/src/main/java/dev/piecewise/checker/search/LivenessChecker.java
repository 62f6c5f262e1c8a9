package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.StepHistory;
import dev.piecewise.checker.world.World;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * Decides whether work finishes. A check that states its patience is held to that; any other is
 * {@link StuckStateDetector} only if all its calm continuations can be listed.
 */
final class LivenessChecker {
  /** So many walks must all fail. One that fails by bad luck is then no alarm. */
  private static final int WALKS = 3;

  private LivenessChecker() {}

  /** Lets a world run on without faults, and throws if its work does not finish. */
  static void requireToFinish(CheckSession checkSession, World world, SplittableRandom random) {
    requireToFinish(checkSession, world, checkSession.check.finishes(), Outage.NONE, random);
  }

  /** The same for the work that is promised despite an outage. */
  static void requireToFinish(
      CheckSession checkSession, World world, Condition done, SplittableRandom random) {
    requireToFinish(checkSession, world, List.of(done), done.outage(), random);
  }

  private static void requireToFinish(
      CheckSession checkSession,
      World world,
      List<Condition> promised,
      Outage outage,
      SplittableRandom random) {
    int steps = checkSession.check.patience().orElse(FaultFreeRun.MOST_STEPS);
    StepHistory start = world.history();
    for (Condition done : new FaultFreeRun(world, outage, random).unfinished(promised, steps)) {
      if (checkSession.check.patience().isPresent()) {
        // It was usually doomed before the walk, which makes for a far shorter trace.
        judge(checkSession, start.steps(), done);
      }
      judge(checkSession, world.history().steps(), done);
    }
  }

  /**
   * Throws if the work does not finish after some steps. The verdict depends on nothing else, so a
   * replay comes to the same.
   */
  static void judge(CheckSession checkSession, List<Step> steps, Condition done) {
    World world = checkSession.newWorld(false);
    steps.forEach(world::take);
    OptionalInt patience = checkSession.check.patience();
    if (patience.isEmpty()) {
      StuckStateDetector.requireWayOut(world, done, StuckStateDetector.MOST_STATES);
    } else {
      requireWithin(world, done, patience.getAsInt(), WALKS);
    }
  }

  static void requireWithin(World world, Condition done, int steps, int walks) {
    var doings = new TreeSet<String>();
    var copies = world.copies();
    for (int seed = 0; seed < walks; seed++) {
      World copy = copies.get();
      copy.testInvariantsEvery(Integer.MAX_VALUE);
      if (new FaultFreeRun(copy, done.outage(), new SplittableRandom(seed))
          .unfinished(List.of(done), steps)
          .isEmpty()) {
        return;
      }
      List<Step> taken = copy.history().steps();
      taken
          .subList(Math.min(taken.size(), world.history().length() + steps / 2), taken.size())
          .forEach(step -> doings.add(step.input().kind()));
    }
    String detail =
        doings.isEmpty()
            ? "Deadlock: without another fault"
                + (world.wiring().check.isPrompt() ? " or a timer" : "")
                + ", everything comes to a stop."
            : String.format(
                Locale.ROOT,
                "Without another fault, and with timers that keep time, none of %d runs finished"
                    + " within %,d steps. All that still happens: %s.",
                walks,
                steps,
                String.join(", ", doings));
    throw new Counterexample(
        new Violation(Violation.Kind.PROGRESS, done.name(), world.wiring().subjectName(), detail),
        world.history().steps());
  }
}
