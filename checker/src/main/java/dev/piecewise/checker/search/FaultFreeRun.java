package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Outage;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.HandlerEffects;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.step.UserCallback;
import dev.piecewise.checker.world.EnabledStep;
import dev.piecewise.checker.world.World;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Lets a world run on without faults, to see its work finish. If the check states its patience,
 * timers fire in the order of their deadlines. In any order they would cause elections that a real
 * system never holds, and that cure a stall which a real system would keep.
 */
final class FaultFreeRun {
  static final int MOST_STEPS = 10_000;

  /** The chance that a timer fires although something else could happen. */
  static final double HASTE = 0.02;

  /**
   * A timer that keeps time overtakes only messages that have gone on for so many steps. Otherwise
   * a long walk would always come to a false timeout, and to the election that cures its stall.
   */
  private static final int STEPS_BEFORE_HASTE = 50;

  /** Real timers are a little late, which keeps two with one period from marching in step. */
  private static final double LATENESS = 0.1;

  private final World world;
  private final Outage outage;
  private final SplittableRandom random;
  private final boolean punctual;
  private final List<EnabledStep> ready = new ArrayList<>();
  private final IdentityHashMap<HandlerEffects.Timer, Double> deadlines = new IdentityHashMap<>();
  private double now;
  private int stepsSinceTimer;

  FaultFreeRun(World world, SplittableRandom random) {
    this(world, Outage.NONE, random);
  }

  /** One in which there is no fault but this, which lasts. */
  FaultFreeRun(World world, Outage outage, SplittableRandom random) {
    this.outage = outage;
    this.world = world;
    world.tell(null);
    this.random = random;
    punctual = world.wiring().check.patience().isPresent();
  }

  /** Returns the conditions that did not come true within some steps. */
  List<Condition> unfinished(List<Condition> conditions, int steps) {
    var unfinished = new ArrayList<>(conditions);
    for (int taken = 0; ; taken++) {
      unfinished.removeIf(condition -> UserCallback.holds(condition, world));
      EnabledStep next = unfinished.isEmpty() || taken == steps ? null : next();
      if (next == null) {
        return unfinished;
      }
      boolean diskHung = outage.hungDisks().contains(next.target.address().node());
      world.take(next.stepInput, next, Choices.calm(random, diskHung), Step.WHOLE);
      if (punctual) {
        world.lastReaction().timers.forEach(timer -> deadlines.put(timer, now + delayOf(timer)));
      }
    }
  }

  private EnabledStep next() {
    world.ready(ready);
    ready.removeIf(each -> each.calm == StepInput.Calm.NEVER);
    if (!outage.equals(Outage.NONE)) {
      applyOutage();
    }
    if (world.wiring().check.isPrompt()) {
      ready.removeIf(each -> each.cost == Bounds.Limit.TIMERS);
    }
    int atOnce = 0;
    int timers = 0;
    for (EnabledStep each : ready) {
      atOnce += each.calm == StepInput.Calm.AT_ONCE ? 1 : 0;
      timers += each.stepInput instanceof StepInput.Remind ? 1 : 0;
    }
    if (atOnce > 0) {
      ready.removeIf(each -> each.calm == StepInput.Calm.WHEN_IDLE);
    } else if (timers < ready.size() && (timers == 0 || !isHasty())) {
      ready.removeIf(each -> each.stepInput instanceof StepInput.Remind);
    } else if (punctual) {
      return firstDue();
    }
    return ready.isEmpty() ? null : ready.get(random.nextInt(ready.size()));
  }

  /** What cannot arrive is lost if it may be, or each step would have ever more to look through. */
  private void applyOutage() {
    if (world.wiring().check.faults().network() == Faults.Network.LOSSY) {
      for (EnabledStep each : ready) {
        if (each.isRemoteMessage() && isPrevented(each)) {
          world.take(new Step(new StepInput.Lose(each.envelope())));
        }
      }
    }
    ready.removeIf(this::isPrevented);
  }

  private boolean isPrevented(EnabledStep step) {
    int node = step.target.address().node();
    // A shared model acts for all its nodes, so its own address says nothing.
    boolean ofNode = !(step.stepInput instanceof StepInput.Act && step.target.isShared());
    return (ofNode && outage.stoppedNodes().contains(node))
        || (step.stepInput instanceof StepInput.Synced && outage.hungDisks().contains(node))
        || (step.isRemoteMessage()
            && (outage.stoppedNodes().contains(step.fromNode)
                || outage.cutLinks().contains(new Outage.Link(step.fromNode, node))));
  }

  private boolean isHasty() {
    return (!punctual || ++stepsSinceTimer > STEPS_BEFORE_HASTE) && random.nextDouble() < HASTE;
  }

  private EnabledStep firstDue() {
    stepsSinceTimer = 0;
    EnabledStep first = null;
    double earliest = Double.MAX_VALUE;
    for (EnabledStep each : ready) {
      if (each.stepInput instanceof StepInput.Remind) {
        // A timer from before the walk counts as just set, or a long one might fire first.
        double deadline = deadlines.computeIfAbsent(world.timerOf(each), this::delayOf);
        first = deadline < earliest ? each : first;
        earliest = Math.min(earliest, deadline);
      }
    }
    now = Math.max(now, earliest);
    return first;
  }

  private double delayOf(HandlerEffects.Timer timer) {
    double earliest = TimeUnit.MILLISECONDS.convert(timer.earliest());
    double latest = 1 + TimeUnit.MILLISECONDS.convert(timer.latest()) * (1 + LATENESS);
    return earliest + random.nextDouble() * (latest - earliest);
  }
}
