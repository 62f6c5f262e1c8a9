package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Topology;
import java.time.Duration;
import java.util.Optional;

/**
 * How placement paces itself. Time is counted in ticks, so a leader that was paused does not wake
 * to find every node dead. No promise rests on any value here.
 *
 * @param tick how often a host reports
 * @param resend how often an order is repeated
 * @param directoryTicks how long a restarted node waits for the directory before it asks the
 *     witness
 * @param replicas how many a group should have, if there are enough nodes
 * @param mostTasks moves and splits under way at once, not counting stalled ones; half of them are
 *     kept for operators. A large cluster has {@linkplain #mostPlannedTasks more}
 * @param mostReceipts how many requests are remembered by their ids
 */
public record PlacementSettings(
    Duration tick,
    Duration resend,
    Patience patience,
    int directoryTicks,
    int replicas,
    int mostTasks,
    int mostReceipts) {
  private static final int DOWN_TICKS = 5;

  /**
   * In ticks.
   *
   * @param down after this much silence, a node is given no new replicas
   * @param dead after this much, its replicas are replaced, and tasks stop waiting for it
   * @param calm how long the balancer keeps still after a move or split; empty for ever
   */
  public record Patience(int down, int dead, Optional<Integer> calm) {}

  /** A move keeps two nodes busy, so a large cluster repairs a whole rack at once. */
  int mostPlannedTasks(Topology topology) {
    return Math.clamp(topology.members().size() / 2, mostTasks / 2, 4 * mostTasks);
  }

  public static PlacementSettings production(
      int repairAfterSeconds, Optional<Integer> balanceAfterSeconds) {
    return new PlacementSettings(
        Duration.ofSeconds(1),
        Duration.ofMillis(200),
        new Patience(
            Math.min(DOWN_TICKS, repairAfterSeconds), repairAfterSeconds, balanceAfterSeconds),
        2,
        3,
        16,
        1024);
  }
}
