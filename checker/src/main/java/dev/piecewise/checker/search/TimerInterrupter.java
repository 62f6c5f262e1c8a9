package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.step.Emission;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.world.EnabledStep;
import dev.piecewise.checker.world.World;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Fires a machine's timers just after it has asked for a write, and before the answer. Local work
 * is quick and timers are reluctant, so other runs seldom put one there. A write goes to the
 * machine's disk, or is a message to another machine of its node. One run's own.
 */
final class TimerInterrupter {
  private final SplittableRandom random;
  private final double eagerness;

  /** By the kind of step that asked. Frequent kinds must not use up the budget of timers. */
  private final Map<Integer, Integer> interruptions = new HashMap<>();

  private Ref<?> waiting;
  private int timersLeft;

  TimerInterrupter(SplittableRandom random) {
    this.random = random;
    eagerness = random.nextDouble(0.05, 1);
  }

  /** Takes a step whose handler has run to its end. */
  void notice(EnabledStep step, HandlerEffects did) {
    if (timersLeft > 0 || step.cost == Limit.TIMERS || !asksForAWrite(did)) {
      return;
    }
    int kind = StepFeatures.kindOf(step);
    if (random.nextDouble() * (1 + interruptions.getOrDefault(kind, 0)) < eagerness) {
      interruptions.merge(kind, 1, Integer::sum);
      waiting = step.target.address();
      timersLeft = 1 + Integer.numberOfTrailingZeros(random.nextInt());
    }
  }

  private static boolean asksForAWrite(HandlerEffects did) {
    return !did.writes.isEmpty()
        || did.emissions.stream()
            .map(Emission::envelope)
            .anyMatch(it -> it != null && !it.isRemote());
  }

  /** The timer that is to fire now, or null. */
  EnabledStep next(World world) {
    if (timersLeft == 0) {
      return null;
    }
    List<EnabledStep> timers =
        world.readyAt(waiting).stream().filter(it -> it.cost == Limit.TIMERS).toList();
    timersLeft = timers.isEmpty() ? 0 : timersLeft - 1;
    return timers.isEmpty() ? null : timers.get(random.nextInt(timers.size()));
  }
}
