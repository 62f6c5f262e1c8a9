package dev.piecewise.checker.search;

import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.EnabledStep;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Probabilistic concurrency testing (Burckhardt and others, 2010), with a link or a kind of step at
 * one machine in the place of a thread. The highest priority always goes first, and at a few random
 * points drops below all others.
 */
final class PctScheduler implements Scheduler {
  private static final int MOST_CHANGES = 6;

  /** Timers and spontaneous steps are always ready, so they mostly rank low, and anew each time. */
  private static final double EAGER_SHARE = 0.3;

  private final SplittableRandom random;
  private final Weather weather;
  private final double changeChance;
  private final Map<Long, Double> priorities = new HashMap<>();
  private Object ranking = new Object();
  private int changes;

  PctScheduler(Weather weather, int steps, SplittableRandom random) {
    this.random = random;
    this.weather = weather;
    changeChance = (1.0 + random.nextInt(MOST_CHANGES)) / (1 + random.nextInt(steps));
  }

  @Override
  public Weather weather() {
    return weather;
  }

  @Override
  public EnabledStep pick(List<EnabledStep> ready) {
    EnabledStep best = null;
    int ties = 0;
    for (EnabledStep each : ready) {
      if (each.weighedBy != ranking) {
        each.weighedBy = ranking;
        each.weight =
            priorities.computeIfAbsent(
                channelOf(each), _ -> random.nextDouble() * (isEager(each) ? EAGER_SHARE : 1));
      }
      ties =
          best == null || each.weight > best.weight
              ? 1
              : each.weight == best.weight ? ties + 1 : ties;
      if (best == null || (each.weight >= best.weight && random.nextInt(ties) == 0)) {
        best = each;
      }
    }
    if (random.nextDouble() < changeChance) {
      priorities.put(channelOf(best), (double) - ++changes);
      ranking = new Object();
    } else if (isEager(best)) {
      priorities.put(channelOf(best), best.weight * random.nextDouble());
      ranking = new Object();
    }
    return best;
  }

  private static boolean isEager(EnabledStep step) {
    return step.envelope() == null && step.stepInput.calm() != StepInput.Calm.AT_ONCE;
  }

  private static long channelOf(EnabledStep step) {
    return StepFeatures.mix(
        step.target.address().hashCode(),
        step.envelope() != null ? step.fromNode : StepFeatures.kindOf(step));
  }
}
