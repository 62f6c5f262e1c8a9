package dev.piecewise.checker.search;

import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.EnabledStep;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Picks steps at random, by weight. A swarm draws its weights for each run, and goes through one
 * {@link FaultWindow} after another: bugs tend to need one thing held back for long, which evenly
 * random runs almost never do.
 */
final class SwarmScheduler implements Scheduler {
  /** A system must often be left to recover, or trouble only ever meets the same few states. */
  private static final double CALM = 0.35;

  private static final double CALM_AT_FIRST = 0.6;

  /** Timers mostly wait until nothing else can happen, or they would cut every exchange short. */
  private static final double RELUCTANCE = 0.3;

  private static final int SLOT_BITS = 6;

  private final SplittableRandom random;
  private final Weather weather;
  private final double[] byUrgency = {1, 0.05, 0.02, 1, 0.3, 0.05};
  private double local = 1;
  private double sync = 1;
  private double start = 1;
  private double backUp = 0.05;

  /** How far apart the weights of two kinds of timer or spontaneous step may be drawn. */
  private double spread = 1;

  /** The share of messages that are far slower than the rest. */
  private double stragglers;

  private double heldBack;
  private double spellChance;
  private long salt;

  /** By a hash of kind and node: what is left of an urge's weight, and how often a timer fired. */
  private final double[] vigour = new double[1 << SLOT_BITS];

  private final int[] fired = new int[1 << SLOT_BITS];
  private double tiring = 1;
  private int laps = Integer.MAX_VALUE;
  private FaultWindow faultWindow = FaultWindow.NONE;
  private int lastNode = FaultWindow.NO_NODE;

  private SwarmScheduler(SplittableRandom random, Weather weather) {
    this.random = random;
    this.weather = weather;
    Arrays.fill(vigour, 1);
  }

  static Scheduler uniform(Weather weather, SplittableRandom random) {
    return new SwarmScheduler(random, weather);
  }

  static Scheduler swarm(Weather weather, SplittableRandom random) {
    var swarm = new SwarmScheduler(random, weather);
    Arrays.setAll(swarm.byUrgency, at -> swarm.byUrgency[at] * swarm.between(0.1, 10));
    swarm.byUrgency[StepInput.Urgency.TIMER.ordinal()] *= RELUCTANCE;
    swarm.byUrgency[StepInput.Urgency.SUSPICION.ordinal()] *= RELUCTANCE;
    swarm.tiring = random.nextDouble(0.4, 1);
    swarm.laps = 1 + random.nextInt(3);
    swarm.local = swarm.between(0.5, 200);
    swarm.sync = swarm.between(0.1, 50);
    swarm.start = swarm.between(0.1, 10);
    swarm.backUp = swarm.between(0.002, 0.2);
    swarm.spread = swarm.between(1, 30);
    swarm.stragglers = random.nextBoolean() ? 0 : swarm.between(0.01, 0.2);
    swarm.heldBack = swarm.between(1e-5, 1e-2);
    swarm.spellChance = swarm.between(0.001, 0.03);
    swarm.salt = random.nextLong();
    swarm.nextSpell(random.nextDouble() < CALM_AT_FIRST ? 1 : CALM);
    return swarm;
  }

  /** Evenly on a logarithmic scale. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  private void nextSpell(double calm) {
    faultWindow =
        FaultWindow.draw(random.nextBoolean() ? lastNode : FaultWindow.NO_NODE, calm, random);
    Arrays.fill(vigour, 1);
    Arrays.fill(fired, 0);
  }

  @Override
  public Weather weather() {
    return weather;
  }

  @Override
  public void notice(int node) {
    if (spellChance > 0 && random.nextBoolean()) {
      lastNode = node;
      nextSpell(CALM);
    }
  }

  @Override
  public boolean drops(EnabledStep message) {
    return faultWindow.drops(message);
  }

  @Override
  public EnabledStep pick(List<EnabledStep> ready) {
    EnabledStep picked = draw(ready);
    if (spellChance > 0 && (random.nextDouble() < spellChance || isPlayedOut(picked))) {
      nextSpell(CALM);
      picked = draw(ready);
    }
    if (StepFeatures.isUrge(picked)) {
      vigour[slotOf(picked)] *= tiring;
      fired[slotOf(picked)]++;
    }
    lastNode =
        picked.stepInput instanceof StepInput.Act ? lastNode : picked.target.address().node();
    return picked;
  }

  /** Whether all that the spell allows has happened, so that a timer only fires yet again. */
  private boolean isPlayedOut(EnabledStep picked) {
    return picked.stepInput.cost() == Limit.TIMERS && fired[slotOf(picked)] >= laps;
  }

  private EnabledStep draw(List<EnabledStep> ready) {
    double total = 0;
    for (EnabledStep each : ready) {
      if (each.weighedBy != faultWindow) {
        each.weighedBy = faultWindow;
        each.weight = usualWeight(each) * (isHeldBack(each) ? heldBack : 1);
      }
      total += weightNow(each);
    }
    double left = random.nextDouble() * total;
    for (EnabledStep each : ready) {
      left -= weightNow(each);
      if (left < 0) {
        return each;
      }
    }
    return ready.getLast();
  }

  private double weightNow(EnabledStep step) {
    return StepFeatures.isUrge(step) ? step.weight * vigour[slotOf(step)] : step.weight;
  }

  private static int slotOf(EnabledStep step) {
    return ((StepFeatures.kindOf(step) + step.fromNode) * 0x9E3779B1)
        >>> (Integer.SIZE - SLOT_BITS);
  }

  private boolean isHeldBack(EnabledStep step) {
    return faultWindow.holdsBack(step)
        || (step.isRemoteMessage()
            && StepFeatures.fraction(salt, 31L * step.sentAt + step.target.address().node())
                < stragglers);
  }

  private double usualWeight(EnabledStep step) {
    return switch (step.stepInput) {
      case StepInput.Remind remind ->
          remind.urgency() == StepInput.Urgency.SOON ? local : weightOf(remind.urgency(), step);
      case StepInput.Act act -> weightOf(act.urgency(), step);
      case StepInput.Synced _ -> sync;
      case StepInput.Start _ -> start;
      case StepInput.BackUp _ -> backUp;
      default -> step.isRemoteMessage() ? 1 : local;
    };
  }

  private double weightOf(StepInput.Urgency urgency, EnabledStep step) {
    double place = StepFeatures.fraction(salt, StepFeatures.kindOf(step)) - 0.7;
    return byUrgency[urgency.ordinal()] * Math.pow(spread, place);
  }
}
