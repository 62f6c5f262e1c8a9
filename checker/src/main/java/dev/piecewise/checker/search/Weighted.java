package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.world.Ready;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Picks steps at random, by weight. A swarm draws its weights for each run, and now and then draws
 * again which nodes, links and kinds of message are slow: bugs tend to need one thing held back for
 * long, which evenly random runs almost never do.
 */
final class Weighted implements Scheduler {
  private static final double HELD_BACK = 0.002;

  /** Which things are slow for a while. Each share is the chance that any one of them is. */
  private static final class Spell {
    long salt;
    double nodes;
    double links;
    double machines;
    double kinds;
  }

  private final SplittableRandom random;
  private final Weather weather;
  private final double[] byUrgency = {1, 0.05, 0.02, 1, 0.3, 0.05};
  private double local = 1;
  private double sync = 1;
  private double start = 1;
  private double backUp = 0.05;
  private double spellChance;
  private Spell spell = new Spell();

  private Weighted(SplittableRandom random, Weather weather) {
    this.random = random;
    this.weather = weather;
  }

  static Scheduler uniform(double crashChance, SplittableRandom random) {
    return new Weighted(random, Weather.mild(crashChance));
  }

  static Scheduler swarm(double crashChance, SplittableRandom random) {
    var swarm = new Weighted(random, Weather.random(crashChance, random));
    Arrays.setAll(swarm.byUrgency, at -> swarm.byUrgency[at] * swarm.between(0.1, 10));
    swarm.local = swarm.between(0.5, 50);
    swarm.sync = swarm.between(0.05, 10);
    swarm.start = swarm.between(0.05, 10);
    swarm.backUp = swarm.between(0.002, 0.2);
    swarm.spellChance = swarm.between(0.003, 0.1);
    swarm.drawSpell();
    return swarm;
  }

  /** Evenly on a logarithmic scale. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  private void drawSpell() {
    spell = new Spell();
    spell.salt = random.nextLong();
    spell.nodes = random.nextBoolean() ? 0.3 : 0;
    spell.links = random.nextInt(3) == 0 ? 0.3 : 0;
    spell.machines = random.nextInt(3) == 0 ? 0.2 : 0;
    spell.kinds = random.nextBoolean() ? 0.15 : 0;
  }

  @Override
  public Weather weather() {
    return weather;
  }

  @Override
  public Ready pick(List<Ready> ready) {
    if (random.nextDouble() < spellChance) {
      drawSpell();
    }
    double total = 0;
    for (Ready each : ready) {
      if (each.weighedBy != spell) {
        each.weighedBy = spell;
        each.weight = usualWeight(each) * (isHeldBack(each) ? HELD_BACK : 1);
      }
      total += each.weight;
    }
    double left = random.nextDouble() * total;
    for (Ready each : ready) {
      left -= each.weight;
      if (left < 0) {
        return each;
      }
    }
    return ready.getLast();
  }

  private double usualWeight(Ready step) {
    return switch (step.input) {
      case Input.Remind remind ->
          remind.urgency() == Input.Urgency.SOON ? local : byUrgency[remind.urgency().ordinal()];
      case Input.Act act -> byUrgency[act.urgency().ordinal()];
      case Input.Synced _ -> sync;
      case Input.Start _ -> start;
      case Input.BackUp _ -> backUp;
      default -> step.isRemoteMessage() ? 1 : local;
    };
  }

  private boolean isHeldBack(Ready step) {
    long salt = spell.salt;
    int node = step.target.address().node();
    boolean cutOff =
        step.isRemoteMessage()
            && (Features.fraction(salt, node) < spell.nodes
                || Features.fraction(salt, step.fromNode) < spell.nodes
                || Features.fraction(salt + 1, (long) step.fromNode << 32 | node) < spell.links);
    return cutOff
        || (spell.machines > 0
            && Features.fraction(salt + 2, step.target.home.address().hashCode()) < spell.machines)
        || (spell.kinds > 0
            && Features.fraction(salt + 3, Features.nameOf(step.input).hashCode()) < spell.kinds);
  }
}
