package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.node.NodeReport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Whose disks {@link ResumeCommand} declares current, as its {@code --json} prints it.
 *
 * @param resumed the nodes that wait, for proof of their disks. One without a topology has nothing
 *     to be believed
 * @param silent the nodes that do not answer, any of which may have a later topology
 * @param oldDisks the nodes whose disks are known to have gone back, and which stay lost
 */
record Resumption(List<Integer> resumed, List<Integer> silent, List<Integer> oldDisks) {
  private static final Set<NodeReport.Replica.State> RESTARTED =
      Set.of(NodeReport.Replica.State.RESTARTED, NodeReport.Replica.State.UNCORROBORATED);

  static Resumption of(ClusterSnapshot cluster) {
    return new Resumption(
        those(cluster, it -> waits(it) || awaitsTheSilent(it, cluster)),
        silentIn(cluster),
        those(cluster, NodeReport::hasOldDisk));
  }

  /** Why no node may be resumed now, as a sentence. A few seconds may end each cause. */
  static Optional<String> objectionIn(ClusterSnapshot cluster) {
    List<Integer> superseded = those(cluster, it -> it.generation().isSuperseded());
    if (!superseded.isEmpty()) {
      return Optional.of(
          "the folder of %s is from before the last recovery: see status."
              .formatted(Diagnosis.name(superseded)));
    }
    long latest = latestEpochIn(cluster);
    List<Integer> behind =
        those(cluster, it -> (waits(it) || awaitsTheSilent(it, cluster)) && it.epoch() < latest);
    if (!behind.isEmpty()) {
      return Optional.of(
          ("the topology of %s is later than that of %s, whose disks may have gone back. If the"
                  + " network between them is sound, start the latter on empty folders, or run"
                  + " recover.")
              .formatted(
                  Diagnosis.name(those(cluster, it -> it.epoch() == latest)),
                  Diagnosis.name(behind)));
    }
    List<Integer> reading = those(cluster, it -> waits(it) && !it.disk().isStranded());
    return reading.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the witnesses have yet to answer %s, and only they can tell an old disk: see status."
                .formatted(Diagnosis.name(reading)));
  }

  static long latestEpochIn(ClusterSnapshot cluster) {
    return cluster.reports().values().stream().mapToLong(NodeReport::epoch).max().orElseThrow();
  }

  private static boolean waits(NodeReport node) {
    DiskVerdict verdict = node.disk().verdict();
    return (verdict == DiskVerdict.WAITING || verdict == DiskVerdict.UNVOUCHED)
        && node.epoch() > Topology.NONE.epoch();
  }

  private static List<Integer> silentIn(ClusterSnapshot cluster) {
    return cluster.config().ids().stream()
        .filter(id -> !cluster.reports().containsKey(id))
        .toList();
  }

  /** Whether a start that was not proved, as after a reboot, may keep a group from electing. */
  private static boolean awaitsTheSilent(NodeReport node, ClusterSnapshot cluster) {
    return node.disk().verdict() == DiskVerdict.CURRENT
        && node.disk().hasLease()
        && !silentIn(cluster).isEmpty()
        && Stream.concat(node.replicas().stream(), Stream.ofNullable(node.directory()))
            .anyMatch(it -> !it.knowsLeader() && RESTARTED.contains(it.state()));
  }

  private static List<Integer> those(ClusterSnapshot cluster, Predicate<NodeReport> condition) {
    return cluster.reports().values().stream()
        .filter(condition)
        .map(NodeReport::id)
        .sorted()
        .toList();
  }
}
