package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.world.Ready;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Lets a world run on without faults, to see its work finish. */
final class CalmWalk {
  static final int MOST_STEPS = 10_000;

  /** The chance that a timer fires although something else could happen. */
  static final double HASTE = 0.02;

  private CalmWalk() {}

  /** Returns the conditions that did not come true within some steps. */
  static List<Condition> unfinished(
      World world, List<Condition> conditions, int steps, SplittableRandom random) {
    var unfinished = new ArrayList<>(conditions);
    var ready = new ArrayList<Ready>();
    for (int taken = 0; ; taken++) {
      unfinished.removeIf(condition -> condition.holds(world));
      if (unfinished.isEmpty() || taken == steps) {
        return unfinished;
      }
      world.ready(ready);
      ready.removeIf(each -> each.input.calm() == Input.Calm.NEVER);
      if (ready.stream().anyMatch(each -> each.input.calm() == Input.Calm.AT_ONCE)) {
        ready.removeIf(each -> each.input.calm() == Input.Calm.WHEN_IDLE);
      } else if (random.nextDouble() > HASTE
          && !ready.stream().allMatch(each -> each.input instanceof Input.Remind)) {
        ready.removeIf(each -> each.input instanceof Input.Remind);
      }
      if (ready.isEmpty()) {
        return unfinished;
      }
      world.take(ready.get(random.nextInt(ready.size())).input, Choices.random(random), Step.WHOLE);
    }
  }
}
