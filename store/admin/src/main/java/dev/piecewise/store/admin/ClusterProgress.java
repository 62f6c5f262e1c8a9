package dev.piecewise.store.admin;

import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.TopologyReport;
import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The lines of {@link Progress} for the verbs that wait for a cluster. They only look at it. */
final class ClusterProgress {
  /** So many start within seconds, or one is refused, and its reason is then the only line. */
  private static final int FEW_NODES = 8;

  private static final int MOST_SHARDS_NAMED = 3;

  private ClusterProgress() {}

  /** For {@code up} and {@code add}. */
  static Optional<String> ofStart(ClusterFolder folder, boolean loading) {
    Optional<ClusterConfig> config = folder.config();
    if (config.isEmpty()) {
      long mebibytes = loading ? bytesIn(folder.path().toFile()) >> 20 : 0;
      return Optional.of("Loading the keys: " + mebibytes + " MiB on disk.")
          .filter(_ -> mebibytes > 0);
    }
    ClusterSnapshot cluster = ClusterSnapshot.of(config.get());
    int nodes = cluster.config().ids().size();
    return nodes <= FEW_NODES && cluster.reports().size() < nodes
        ? Optional.empty()
        : Optional.of(summaryOf(cluster));
  }

  /** Files come and go meanwhile, which {@code Files.walk} would fail on. */
  private static long bytesIn(File file) {
    File[] entries = file.listFiles();
    return entries == null
        ? file.length()
        : Arrays.stream(entries).mapToLong(ClusterProgress::bytesIn).sum();
  }

  private static String summaryOf(ClusterSnapshot cluster) {
    Status status = cluster.status();
    return "Nodes that answer: %d of %d. Shards that serve: %d of %d. Healthy: %d."
        .formatted(
            cluster.reports().size(),
            status.nodes().size(),
            status.shards().size() - status.count(Status.Health.UNAVAILABLE),
            status.shards().size(),
            status.count(Status.Health.HEALTHY));
  }

  /** For the verbs that reshard. Empty while no shard is changing. */
  static Optional<String> ofChanges(ClusterSnapshot cluster) {
    List<String> changes =
        cluster.atlas().shards().stream()
            .filter(TopologyReport.Shard::moving)
            .map(shard -> changeOf(shard.id(), cluster))
            .toList();
    int more = changes.size() - MOST_SHARDS_NAMED;
    return changes.stream()
        .limit(MOST_SHARDS_NAMED)
        .reduce((some, next) -> some + " " + next)
        .map(named -> more > 0 ? named + " And " + more + " more." : named);
  }

  static Optional<String> ofDrain(int node, ClusterSnapshot cluster) {
    if (!cluster.atlas().drained().contains(node)) {
      return Optional.empty();
    }
    String left = "Shards left on node %d: %d.".formatted(node, cluster.status().heldBy(node));
    return Optional.of(left + ofChanges(cluster).map(changes -> " " + changes).orElse(""));
  }

  private static String changeOf(int shard, ClusterSnapshot cluster) {
    for (TopologyReport.Child child : cluster.atlas().children()) {
      if (child.parent() == shard) {
        return "Shard %d is copying its slots from %d on to shard %d."
            .formatted(shard, child.first(), child.id());
      }
    }
    List<String> targets =
        cluster.atlas().joiners().stream()
            .filter(joiner -> joiner.group() == shard)
            .map(
                joiner ->
                    "node %d (%s)"
                        .formatted(
                            joiner.node(), stateOf(shard, cluster.reports().get(joiner.node()))))
            .toList();
    return "Shard "
        + shard
        + " is moving"
        + (targets.isEmpty() ? "" : " to " + String.join(", ", targets))
        + ".";
  }

  private static String stateOf(int shard, NodeReport node) {
    if (node == null) {
      return "down";
    }
    return node.replicas().stream()
        .filter(replica -> replica.shard() == shard)
        .map(replica -> replica.caughtUp() ? "caught up" : "copying")
        .findAny()
        .orElse("not begun");
  }
}
