package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.module.ImmutableLists;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.world.World;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Shortens a counterexample by leaving steps out, for as long as the same promise still breaks. */
final class Shrinker {
  /**
   * The work that shrinking may take, in steps, so that its result does not depend on the clock.
   */
  private static final long MOST_STEPS = 3_000_000;

  /** In a search against the clock, a report is wanted more than a short one. */
  private static final Duration LONGEST_WHEN_TIMED = Duration.ofMillis(1500);

  private static final int MOST_STATES_WHEN_STUCK = 5_000;
  private static final int STEPS_TO_SEE_IT_FINISH = 300;
  private static final int STEPS_PER_STUCK_STATE = 20;

  /** A candidate gets less of a check's patience, since the result is judged again in full. */
  private static final int SHARE_OF_PATIENCE = 8;

  private static final int WALKS = 3;

  private final CheckSession checkSession;
  private final long startNanos = System.nanoTime();
  private final boolean audited;
  private Counterexample best;
  private long work;

  Shrinker(CheckSession checkSession, Counterexample found) {
    this.checkSession = checkSession;
    best = found;
    audited =
        found.violation.kind() == Violation.Kind.NONDETERMINISM
            || found.violation.kind() == Violation.Kind.COMPOSITION;
  }

  Counterexample shrink() {
    for (int before = Integer.MAX_VALUE; best.steps.size() < before; ) {
      before = best.steps.size();
      leaveOut(false);
      leaveOut(true);
    }
    return best;
  }

  private void leaveOut(boolean loosely) {
    for (int chunk = Math.max(1, best.steps.size() / 2); chunk >= 1; chunk /= 2) {
      for (int end = best.steps.size();
          end >= chunk && mayGoOn();
          end = Math.min(end - chunk, best.steps.size())) {
        List<Step> steps = best.steps;
        attempt(
            ImmutableLists.concat(steps.subList(0, end - chunk), steps.subList(end, steps.size())),
            loosely);
      }
    }
  }

  private boolean mayGoOn() {
    return work < MOST_STEPS
        && !checkSession.resourceLimits.isTimeUp()
        && (checkSession.options.time() == null
            || System.nanoTime() - startNanos < LONGEST_WHEN_TIMED.toNanos());
  }

  private void attempt(List<Step> steps, boolean loosely) {
    work += (1L + steps.size()) * (audited ? 20 : 1);
    try {
      World world = checkSession.newWorld(audited, checkSession.isModelTooLarge());
      if (follow(world, steps, loosely, checkSession.check.constraints())
          && best.violation.kind() == Violation.Kind.PROGRESS) {
        judge(world, steps, loosely);
      }
    } catch (Counterexample found) {
      if (found.violation.headline().equals(best.violation.headline())
          && found.steps.size() < best.steps.size()) {
        best = found;
      }
    } catch (SearchInconclusive | ViolationFound _) {
      work += (long) STEPS_PER_STUCK_STATE * MOST_STATES_WHEN_STUCK;
    }
  }

  /** A short walk turns most candidates down for far less than listing their continuations. */
  private void judge(World world, List<Step> steps, boolean loosely) {
    List<Condition> named =
        checkSession.check.allFinishes().stream()
            .filter(done -> done.name().equals(best.violation.promise()))
            .toList();
    work += STEPS_TO_SEE_IT_FINISH;
    for (Condition done :
        new FaultFreeRun(
                world,
                named.isEmpty() ? Outage.NONE : named.getFirst().outage(),
                new SplittableRandom(0))
            .unfinished(named, STEPS_TO_SEE_IT_FINISH)) {
      World again = checkSession.newWorld(false, checkSession.isModelTooLarge());
      follow(again, steps, loosely);
      if (checkSession.check.patience().isEmpty()) {
        StuckStateDetector.requireWayOut(again, done, MOST_STATES_WHEN_STUCK);
      } else {
        int patience = checkSession.check.patience().getAsInt() / SHARE_OF_PATIENCE;
        work += patience;
        LivenessChecker.requireWithin(again, done, patience, WALKS);
      }
    }
  }

  /**
   * Takes those of some steps that are possible.
   *
   * @param loosely whether a message that is not there may be replaced by one of its class
   */
  static void follow(World world, List<Step> steps, boolean loosely) {
    follow(world, steps, loosely, List.of());
  }

  /** Returns false at a step that no search would take, since it is beyond a constraint. */
  private static boolean follow(
      World world, List<Step> steps, boolean loosely, List<Condition> constraints) {
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      StepInput stepInput = world.allows(step.input()) ? step.input() : null;
      if (stepInput == null && loosely && step.input() instanceof StepInput.Deliver) {
        stepInput =
            world.possible().stream()
                .filter(each -> isAlike(each, step.input()))
                .findFirst()
                .orElse(null);
      }
      if (stepInput != null) {
        if (world.dyingNode().isEmpty() && world.firstFalse(constraints) != null) {
          return false;
        }
        boolean crashFollows =
            index + 1 < steps.size() && steps.get(index + 1).input() instanceof StepInput.CrashNode;
        world.take(new Step(stepInput, step.choices(), crashFollows ? step.cut() : Step.WHOLE));
      }
    }
    if (world.dyingNode().isPresent()) {
      world.take(new Step(world.possible().getFirst()));
    }
    return true;
  }

  private static boolean isAlike(StepInput one, StepInput other) {
    return one instanceof StepInput.Deliver(InFlightMessage mine)
        && other instanceof StepInput.Deliver(InFlightMessage theirs)
        && mine.to().equals(theirs.to())
        && mine.message().getClass() == theirs.message().getClass();
  }
}
