package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.step.Choices;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.DeliveredMessage;
import dev.piecewise.checker.world.EnabledStep;
import dev.piecewise.checker.world.ReadyListener;
import dev.piecewise.checker.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Takes a world on by a scheduler's steps and weather, within some bounds. */
final class RandomRun implements ReadyListener {
  /** The bit of {@code may} steps, beside one for each limit. */
  private static final int MAY_STEPS = 1 << Limit.values().length;

  private final World world;
  private final Scheduler scheduler;
  private final Bounds bounds;
  private final SplittableRandom random;
  private final Check check;
  private final boolean lossy;

  /**
   * The kinds of step that the scheduler is not told of, as bits. Negative before the first step.
   */
  private int barred = -1;

  /** How many steps the scheduler has. */
  private int ready;

  private EnabledStep taken;
  private boolean crashed;

  /** The node that last did anything, which faults are more likely to hit. */
  private int busyNode = FaultWindow.NO_NODE;

  private boolean crashIsDue;
  private int sparedUntil;

  /** Late copies that arrive before all else. */
  private final ArrayDeque<EnabledStep> pressing = new ArrayDeque<>();

  /** Whether the step under way is one of those. */
  private boolean isOldAnswer;

  /** Null unless this run has timers fire while a machine waits for a write. */
  private TimerInterrupter interrupter;

  RandomRun(World world, Scheduler scheduler, Bounds bounds, SplittableRandom random) {
    this.world = world;
    this.scheduler = scheduler;
    this.bounds = bounds;
    this.random = random;
    check = world.wiring().check;
    lossy = check.faults().network() == Faults.Network.LOSSY;
  }

  /** The step whose handler just ran to its end, or null. */
  EnabledStep taken() {
    return taken;
  }

  boolean hasJustCrashed() {
    return crashed;
  }

  /** The run begins just after something rare has happened on a node: a good time for trouble. */
  void pickOn(int node) {
    busyNode = node;
    scheduler.notice(node);
    crashIsDue = random.nextInt(5) == 0;
  }

  void interruptWrites() {
    interrupter = new TimerInterrupter(random);
  }

  void crashNext() {
    crashIsDue = true;
  }

  /** Lets the system get going before anything crashes, or few runs would get far. */
  void spareUntil(int steps) {
    sparedUntil = steps;
  }

  /** Takes one step, and returns false if there is none. */
  boolean step() {
    taken = null;
    crashed = false;
    if (world.firstFalse(check.constraints()) != null
        || world.inFlight() - world.remoteInFlight() > bounds.most(Limit.QUEUED)) {
      return false;
    }
    if (world.remoteInFlight() > bounds.most(Limit.IN_FLIGHT)) {
      return lossy && loseOne();
    }
    Scheduler.Weather weather =
        world.history().length() < sparedUntil ? Scheduler.Weather.FINE : scheduler.weather();
    if (lossy && random.nextDouble() < weather.echo()) {
      echo();
    }
    updateBarred();
    StepInput.CrashNode crash =
        ready == 0 || crashIsDue || random.nextDouble() < weather.crash() ? drawCrash() : null;
    crashIsDue = false;
    if (crash != null && (ready == 0 || random.nextDouble() > weather.cut())) {
      crash(crash);
    } else if (ready == 0) {
      return false;
    } else {
      EnabledStep copy = pressing.poll();
      isOldAnswer = copy != null && world.isReady(copy);
      handle(isOldAnswer ? copy : pick(), crash, weather);
    }
    return true;
  }

  private EnabledStep pick() {
    EnabledStep timer = interrupter == null ? null : interrupter.next(world);
    return timer != null && isAllowed(timer) ? timer : scheduler.pick();
  }

  /** This seldom changes, and only then are all steps listed. */
  private void updateBarred() {
    int now =
        bitIfSpent(Limit.TIMERS)
            | bitIfSpent(Limit.MISHAPS)
            | bitIfSpent(Limit.DAMAGED_DISKS)
            | (world.allowsMaySteps() ? 0 : MAY_STEPS);
    if (now != barred) {
      barred = now;
      ready = 0;
      scheduler.clear();
      var steps = new ArrayList<EnabledStep>();
      world.ready(steps);
      steps.forEach(this::enabled);
      world.tell(this);
    }
  }

  private int bitIfSpent(Limit limit) {
    return affords(limit) ? 0 : 1 << limit.ordinal();
  }

  private boolean isAllowed(EnabledStep step) {
    Limit cost = step.stepInput instanceof StepInput.BackUp ? Limit.DAMAGED_DISKS : step.cost;
    int bit =
        step.urgency == StepInput.Urgency.MAY ? MAY_STEPS : cost == null ? 0 : 1 << cost.ordinal();
    return (barred & bit) == 0;
  }

  @Override
  public void enabled(EnabledStep step) {
    if (isAllowed(step)) {
      ready++;
      scheduler.enabled(step);
    }
  }

  @Override
  public void disabled(EnabledStep step) {
    if (isAllowed(step)) {
      ready--;
      scheduler.disabled(step);
    }
  }

  private void handle(EnabledStep next, StepInput.CrashNode crash, Scheduler.Weather weather) {
    StepInput stepInput = next.stepInput;
    if (lossy && next.isRemoteMessage()) {
      double luck = random.nextDouble();
      if (luck < weather.loss() || scheduler.drops(next)) {
        lose(next);
        return;
      } else if (luck < weather.loss() + weather.duplication() && affords(Limit.DUPLICATES)) {
        stepInput = new StepInput.Duplicate(next.envelope());
      }
    }
    world.take(
        stepInput,
        next,
        Choices.random(random),
        crash == null ? Step.WHOLE : Integer.numberOfTrailingZeros(random.nextInt()));
    if (world.dyingNode().isPresent()) {
      crash(new StepInput.CrashNode(world.dyingNode().getAsInt(), crash.crash()));
    } else {
      taken = next;
      if (interrupter != null) {
        interrupter.notice(next, world.lastReaction());
      }
      busyNode = next.stepInput instanceof StepInput.Act ? busyNode : next.target.address().node();
      // A crash that found no handler to cut must still come, or quiet runs would have few.
      crashIsDue = crash != null;
      // If old answers drew more of them, one exchange could use up all the duplicates.
      if (lossy && !isOldAnswer && random.nextDouble() < weather.dejaVu() && mayAnswerAgain()) {
        for (DeliveredMessage old : StaleReplyInjector.answersTo(next.target.home, world, random)) {
          if (mayAnswerAgain()) {
            pressing.add(world.echo(old));
          }
        }
      }
    }
  }

  /**
   * Brings back a message that was delivered, and perhaps some that its node got soon after. Each
   * kind is as likely as any other, however rarely it is sent.
   */
  private void echo() {
    List<List<DeliveredMessage>> kinds = world.delivered().byKind();
    if (kinds.isEmpty()) {
      return;
    }
    DeliveredMessage first = anyOf(anyOf(kinds));
    int most = 1 + Integer.numberOfTrailingZeros(random.nextInt());
    for (DeliveredMessage each : world.delivered().burstFrom(first, most)) {
      if (mayEcho()) {
        world.echo(each);
      }
    }
  }

  /** Such answers come early and often, and must leave some duplicates for the rest of the run. */
  private boolean mayAnswerAgain() {
    return world.spent(Limit.DUPLICATES) < bounds.most(Limit.DUPLICATES) * 0.75 - 1 && mayEcho();
  }

  private boolean mayEcho() {
    return affords(Limit.DUPLICATES)
        && world.allowsEchoes()
        && world.mostInFlight() < bounds.most(Limit.IN_FLIGHT);
  }

  private void crash(StepInput.CrashNode crash) {
    take(crash);
    crashed = true;
    scheduler.notice(crash.node());
  }

  private <T> T anyOf(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  private boolean loseOne() {
    lose(world.remoteMessage(random.nextInt(world.remoteInFlight())));
    return true;
  }

  private void lose(EnabledStep message) {
    world.take(new StepInput.Lose(message.envelope()), message, Choices.random(random), Step.WHOLE);
  }

  private StepInput.CrashNode drawCrash() {
    if (!affords(Limit.CRASHES)) {
      return null;
    }
    boolean damage = affords(Limit.DAMAGED_DISKS) && world.firstFalse(check.damageGuards()) == null;
    List<StepInput.CrashNode> possible =
        world.wiring().crashes.stream()
            .filter(
                crash -> !world.isGone(crash.node()) && (damage || !crash.crash().damagesDisk()))
            .toList();
    List<StepInput.CrashNode> aimed =
        possible.stream().filter(it -> it.node() == busyNode).toList();
    return possible.isEmpty()
        ? null
        : anyOf(aimed.isEmpty() || random.nextBoolean() ? possible : aimed);
  }

  private void take(StepInput fault) {
    world.take(fault, Choices.random(random), Step.WHOLE);
  }

  private boolean affords(Limit cost) {
    return cost == null || world.spent(cost) < bounds.most(cost);
  }
}
