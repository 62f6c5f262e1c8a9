package dev.piecewise.store.server.monitor;

import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.server.node.NodeReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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
    long takenNanos) {
  static final Duration SLOW_SYNC = Duration.ofMillis(250);

  /** Those of shards and that of the directory. */
  public List<NodeReport.Replica> replicas() {
    return Stream.concat(Stream.ofNullable(report.directory()), report.replicas().stream())
        .toList();
  }

  public Optional<ShardMap> map() {
    return topology.groups().isEmpty() ? Optional.empty() : Optional.of(topology.map());
  }
}
