package dev.piecewise.checker.drift;

import dev.piecewise.checker.step.InFlightMessage;
import dev.piecewise.checker.step.StepInput;
import dev.piecewise.checker.world.EnabledStep;
import java.util.SplittableRandom;

/**
 * How one attempt moves the real piece between cues. No setting suits every cue, so each attempt
 * draws its own: an election needs timers, a deposed leader needs a node that hears nothing, and
 * most cues need only that the work in hand be done.
 */
final class ConcretizationPolicy {
  private static final double HELD_BACK = 0.001;

  /** How many steps to wait for one cue. */
  final int patience;

  /** The chance that the real piece goes on by itself although a cue is ready. */
  final double lingering;

  /** Whether a message like the awaited one will do, and a cue may be left out. */
  final boolean loose;

  /** The weight of a message that the model had not taken yet. */
  final double early;

  private final SplittableRandom random;
  private final double local;
  private final double sync;
  private final double timers;
  private final double mishaps;
  private final double focus;
  private final double changeChance;
  private final double lateShare;
  private final long lateSalt;
  private long salt;
  private double slowNodes;
  private double slowLinks;
  private double slowKinds;

  ConcretizationPolicy(SplittableRandom random) {
    this.random = random;
    patience = (int) between(10, 600);
    lingering = random.nextBoolean() ? 0 : between(0.02, 1);
    loose = random.nextInt(3) == 0;
    early = loose || random.nextInt(4) == 0 ? between(0.01, 10) : 0;
    local = between(1, 30);
    sync = between(0.1, 10);
    timers = between(0.003, 0.5);
    mishaps = between(0.001, 0.3);
    focus = between(1, 100);
    changeChance = between(0.003, 0.1);
    lateShare = random.nextInt(4) == 0 ? 0.4 : 0;
    lateSalt = random.nextLong();
    drawWhatIsSlow();
  }

  /** Evenly on a logarithmic scale. */
  double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  /** Called once for each step. */
  void drift() {
    if (random.nextDouble() < changeChance) {
      drawWhatIsSlow();
    }
  }

  private void drawWhatIsSlow() {
    salt = random.nextLong();
    slowNodes = random.nextInt(3) == 0 ? 0.35 : 0;
    slowLinks = random.nextInt(4) == 0 ? 0.3 : 0;
    slowKinds = random.nextInt(3) == 0 ? 0.25 : 0;
  }

  /**
   * How likely a step is.
   *
   * @param wanted the node that the awaited message should come from
   */
  double weightOf(EnabledStep step, int wanted) {
    int node = step.target.address().node();
    double ownAccord = node == wanted ? focus : 1;
    double weight =
        switch (step.stepInput) {
          case StepInput.Remind remind ->
              remind.urgency() == StepInput.Urgency.SOON ? local : timers * ownAccord;
          case StepInput.Act act ->
              switch (act.urgency()) {
                case WILL -> 1;
                case MAY -> 0.3;
                default -> mishaps;
              };
          case StepInput.Synced _ -> sync;
          case StepInput.BackUp _ -> timers / 10;
          default -> step.isRemoteMessage() ? 1 : local;
        };
    boolean slow =
        (step.isRemoteMessage()
                && (isAmong(slowNodes, node)
                    || isAmong(slowNodes, step.fromNode)
                    || isAmong(slowLinks, 1_000L * step.fromNode + node + 500_000)))
            || (slowKinds > 0 && isAmong(slowKinds, kindOf(step)));
    return slow ? weight * HELD_BACK : weight;
  }

  /** The weight of a message that the model had taken. The real piece may be slow to take it. */
  double weightOfReleased(InFlightMessage inFlightMessage) {
    return lateShare > 0
            && new SplittableRandom(lateSalt + inFlightMessage.to().hashCode()).nextDouble()
                < lateShare
        ? HELD_BACK / local
        : 1;
  }

  private boolean isAmong(double share, long thing) {
    return share > 0 && new SplittableRandom(salt + thing).nextDouble() < share;
  }

  private static long kindOf(EnabledStep step) {
    return switch (step.stepInput) {
      case StepInput.Deliver(InFlightMessage it) -> it.message().getClass().getName().hashCode();
      case StepInput.Act act -> act.name().hashCode();
      default -> step.stepInput.getClass().getName().hashCode() + step.fromNode;
    };
  }
}
