package dev.piecewise.checker.search;

import dev.piecewise.checker.step.Input;
import dev.piecewise.checker.world.Ready;
import java.util.SplittableRandom;

/**
 * What is held back for a stretch of a run: a partition, a paused node, slow disks, some kinds of
 * step. Each trouble picks its victims by a hash, so it needs no list of nodes or kinds. One node
 * may be singled out, usually one that has just done something of note.
 */
final class Spell {
  static final int NO_NODE = Integer.MIN_VALUE;
  static final Spell NONE = new Spell();

  /** The chance that a trouble which picks by hash picks any one node, link or machine. */
  private static final double SHARE = 0.3;

  private enum Cut {
    NONE,
    BOTH_WAYS,
    INWARD,
    OUTWARD
  }

  private long salt;
  private int singledOut = NO_NODE;
  private double victims;
  private Cut cut = Cut.NONE;
  private boolean dropsMessages;
  private boolean paused;
  private boolean clockStopped;
  private double disks;
  private double links;
  private double machines;
  private double kinds;
  private double kindsAtANode;
  private double urges;

  private Spell() {}

  static Spell draw(int singledOut, SplittableRandom random) {
    var spell = new Spell();
    spell.salt = random.nextLong();
    spell.singledOut = singledOut;
    spell.victims = singledOut == NO_NODE || random.nextInt(4) == 0 ? SHARE : 0;
    spell.cut =
        switch (random.nextInt(8)) {
          case 0, 1, 2 -> Cut.BOTH_WAYS;
          case 3 -> Cut.INWARD;
          case 4 -> Cut.OUTWARD;
          default -> Cut.NONE;
        };
    spell.dropsMessages = random.nextBoolean();
    spell.paused = random.nextInt(6) == 0;
    spell.clockStopped = random.nextInt(3) == 0;
    spell.disks = random.nextInt(5) == 0 ? 0.5 : 0;
    spell.links = random.nextInt(5) == 0 ? SHARE : 0;
    spell.machines = random.nextInt(5) == 0 ? 0.2 : 0;
    spell.kinds = random.nextInt(4) == 0 ? 0.15 : 0;
    spell.kindsAtANode = random.nextInt(4) == 0 ? 0.15 : 0;
    spell.urges = random.nextInt(4) == 0 ? 0 : X.GATE;
    return spell;
  }

  /** Whether a message is lost at once, instead of waiting for the spell to end. */
  boolean drops(Ready step) {
    return dropsMessages && isCutOff(step);
  }

  boolean holdsBack(Ready step) {
    int node = step.target.address().node();
    int kind = Features.kindOf(step);
    // A shared model acts for all its nodes, so its own address says nothing.
    boolean atVictim = !(step.input instanceof Input.Act) && isVictim(node);
    return (isCutOff(step) && !dropsMessages)
        || (atVictim && (paused || (clockStopped && step.input.cost() != null)))
        || (step.input instanceof Input.Synced && picks(1, node, disks))
        || picks(2, step.target.home.address().hashCode(), machines)
        || picks(3, kind, kinds)
        || picks(4, pair(kind, node), kindsAtANode)
        // Or a driver would spend its whole budget of requests before the first fault.
        || (Features.isUrge(step) && picks(5, kind, urges));
  }

  private boolean isCutOff(Ready step) {
    if (!step.isRemoteMessage()) {
      return false;
    }
    int to = step.target.address().node();
    boolean crosses =
        switch (cut) {
          case NONE -> false;
          case BOTH_WAYS -> isVictim(to) != isVictim(step.fromNode);
          case INWARD -> isVictim(to) && !isVictim(step.fromNode);
          case OUTWARD -> !isVictim(to) && isVictim(step.fromNode);
        };
    return crosses || picks(6, pair(step.fromNode, to), links);
  }

  private boolean isVictim(int node) {
    return node == singledOut || picks(0, node, victims);
  }

  private boolean picks(int trouble, long what, double share) {
    return share > 0 && Features.fraction(salt + trouble, what) < share;
  }

  private static long pair(int first, int second) {
    return (long) first << Integer.SIZE ^ second;
  }
}
