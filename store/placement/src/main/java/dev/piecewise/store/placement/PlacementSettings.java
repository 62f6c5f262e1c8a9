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
 * @param replicas how many a group should have, if there are enough nodes
 * @param mostTasks moves and splits under way at once, not counting stalled ones; half of them are
 *     kept for operators. A large cluster has {@linkplain #mostPlannedTasks more}
 * @param mostReceipts how many requests are remembered by their ids
 * @param leadZone where leaders should be
 */
public record PlacementSettings(
    Duration tick,
    Duration resend,
    Patience patience,
    int replicas,
    int mostTasks,
    int mostReceipts,
    Optional<String> leadZone) {
  private static final int DOWN_TICKS = 5;

  /**
   * In ticks.
   *
   * @param down after this much silence, a node is given no new replicas
   * @param dead after this much, its replicas are replaced, and tasks stop waiting for it
   * @param calm how long the balancer keeps still after a move or split; empty for ever
   * @param awaitsDiskSpace whether no replica is placed before its nodes have reported their disks.
   *     Otherwise bytes are not counted, as in a check whose nodes have nothing that measures them
   */
  public record Patience(int down, int dead, Optional<Integer> calm, boolean awaitsDiskSpace) {
    public Patience(int down, int dead, Optional<Integer> calm) {
      this(down, dead, calm, false);
    }
  }

  public PlacementSettings countingBytes() {
    var awaiting = new Patience(patience.down(), patience.dead(), patience.calm(), true);
    return new PlacementSettings(
        tick, resend, awaiting, replicas, mostTasks, mostReceipts, leadZone);
  }

  public PlacementSettings withReplicas(int count) {
    return new PlacementSettings(tick, resend, patience, count, mostTasks, mostReceipts, leadZone);
  }

  public PlacementSettings leadingIn(Optional<String> zone) {
    return new PlacementSettings(tick, resend, patience, replicas, mostTasks, mostReceipts, zone);
  }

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
        3,
        16,
        1024,
        Optional.empty());
  }
}
