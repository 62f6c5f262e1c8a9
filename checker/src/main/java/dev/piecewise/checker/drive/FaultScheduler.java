package dev.piecewise.checker.drive;

import dev.piecewise.checker.Faults;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Picks the steps of one random run. Each run draws its own rates of requests, timers and faults.
 * It goes through spells, each with its own cut links or paused node, requests and speeds of
 * clocks, since most bugs need a fault that lasts. It knows nothing of what the messages mean.
 */
final class FaultScheduler {
  private static final double[] LOSSES = {0, 0, 0.02, 0.1, 0.25};
  private static final double[] STRAGGLERS = {0, 0.01, 0.05, 0.15};
  private static final double TASK_WEIGHT = 8;

  private final SplittableRandom random;
  private final int nodes;
  private final int steps;
  private final boolean lossy;
  private final double loss;
  private final double stragglers;
  private final double timers;
  private final double crashes;
  private final double restarts;
  private final double copies;
  private final double spellSteps;

  // These belong to the spell.
  private final boolean[][] cut;
  private final double[] clockSpeeds;
  private final Map<Object, Double> requests = new HashMap<>();
  private boolean cutsLose;
  private int paused = -1;

  FaultScheduler(LibraryCheck libraryCheck, int steps, SplittableRandom random) {
    this.random = random;
    this.steps = steps;
    nodes = libraryCheck.library.nodes();
    lossy = libraryCheck.check.faults().network() == Faults.Network.LOSSY;
    loss = lossy ? LOSSES[random.nextInt(LOSSES.length)] : 0;
    stragglers = STRAGGLERS[random.nextInt(STRAGGLERS.length)];
    timers = between(0.02, 0.5);
    crashes = random.nextBoolean() ? 0 : between(0.0005, 0.02);
    restarts = between(0.02, 2);
    copies = random.nextBoolean() ? 0 : between(0.005, 0.1);
    spellSteps = steps * between(0.02, 0.3);
    cut = new boolean[nodes][nodes];
    clockSpeeds = new double[nodes];
    Arrays.fill(clockSpeeds, 1);
  }

  /** Each order of magnitude is as likely as any other. */
  private double between(double least, double most) {
    return least * Math.pow(most / least, random.nextDouble());
  }

  /** Null if nothing is left to happen. */
  LibraryAction pick(Execution execution) {
    if (random.nextDouble() * spellSteps < 1) {
      beginSpell();
    }
    List<LibraryAction> possible = execution.possible();
    LibraryAction picked = null;
    double total = 0;
    for (LibraryAction libraryAction : possible) {
      double weight = weigh(libraryAction, execution);
      total += weight;
      if (weight > 0 && random.nextDouble() * total < weight) {
        picked = libraryAction;
      }
    }
    return picked == null ? anyOf(execution.possible(), random) : picked;
  }

  static LibraryAction anyOf(List<LibraryAction> possible, SplittableRandom random) {
    return possible.isEmpty() ? null : possible.get(random.nextInt(possible.size()));
  }

  private double weigh(LibraryAction libraryAction, Execution execution) {
    if (libraryAction.node == paused) {
      return 0;
    }
    return switch (libraryAction.kind) {
      case START -> restarts;
      case TASK -> TASK_WEIGHT;
      case TIMER -> timers * clockSpeeds[libraryAction.node];
      case DELIVERY -> weighMessage(libraryAction, execution);
      case COPY -> copies * weighMessage(libraryAction.twin, execution);
      case REQUEST -> requests.computeIfAbsent(libraryAction.what, _ -> between(0.01, 1));
      case CRASH -> crashes;
    };
  }

  private double weighMessage(LibraryAction message, Execution execution) {
    int now = execution.steps.size();
    boolean blocked = cut[message.from][message.node];
    if (message.heldUntil < 0) {
      message.heldUntil = random.nextDouble() < stragglers ? now + (int) between(5, steps) : 0;
      message.lost = (blocked && cutsLose) || random.nextDouble() < loss;
    }
    return message.lost || blocked || now < message.heldUntil ? 0 : 1;
  }

  private void beginSpell() {
    int shape = random.nextInt(7);
    int loner = random.nextInt(nodes);
    var side = new boolean[nodes];
    for (int node = 0; node < nodes; node++) {
      side[node] = shape == 0 ? node == loner : random.nextBoolean();
      clockSpeeds[node] = between(0.1, 3);
    }
    for (int from = 0; from < nodes; from++) {
      for (int to = 0; to < nodes; to++) {
        cut[from][to] =
            switch (shape) {
              case 0, 1, 2 -> side[from] != side[to];
              case 3 -> random.nextInt(3) == 0;
              default -> false;
            };
      }
    }
    paused = shape == 4 || shape == 5 ? loner : -1;
    requests.clear();
    cutsLose = lossy && random.nextInt(3) > 0;
  }
}
