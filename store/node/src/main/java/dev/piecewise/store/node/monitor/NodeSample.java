package dev.piecewise.store.node.monitor;

import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.monitor.NodeStatus;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import dev.piecewise.store.node.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A node's state at one moment.
 *
 * @param unreachable the peers that it failed to reach at its last attempt
 * @param slowSyncs how many syncs of its log have ever taken longer than {@link #SLOW_SYNC}
 */
public record NodeSample(
    NodeReport report,
    Topology topology,
    List<Integer> unreachable,
    long slowSyncs,
    long takenNanos)
    implements NodeStatus {
  static final Duration SLOW_SYNC = Duration.ofMillis(250);

  /** Those of shards and that of the directory. */
  public List<NodeReport.Replica> replicas() {
    return Stream.concat(Stream.ofNullable(report.directory()), report.replicas().stream())
        .toList();
  }

  /** The latest that a {@link NodeSampler} gave the monitor. */
  public static Optional<NodeSample> latestOf(Monitor monitor) {
    return monitor.sample().map(NodeSample.class::cast);
  }

  @Override
  public ResourceUsage usage() {
    return report.usage();
  }

  @Override
  public void writeInfo(BiConsumer<String, Object> field) {
    List<NodeReport.Replica> replicas = report.replicas();
    field.accept("node_id", report.id());
    field.accept("replicas", replicas.size());
    field.accept("replicas_leading", replicas.stream().filter(it -> it.serving()).count());
    field.accept(
        "replicas_without_leader", replicas.stream().filter(it -> !it.knowsLeader()).count());
    field.accept("replicas_catching_up", replicas.stream().filter(it -> !it.caughtUp()).count());
    field.accept("peers_unreachable", unreachable.size());
    field.accept("elections_won", report.elections());
    field.accept("disk_hung", report.diskHung() ? 1 : 0);
  }
}
