package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names the history of a topology, since epochs order only the topologies of one history. The
 * directory begins a timeline after each {@link RecoveryPoint} of its own log, once every node that
 * may hold replicas has shown that it has no later topology. A later topology that turns up
 * afterwards and lacks that timeline is from a history which was abandoned, as when the cluster was
 * put back to a backup.
 *
 * @param eras the latest, and the last forced one, oldest first
 */
public record TopologyTimelines(List<TimelineId> eras) {
  public static final TopologyTimelines NONE = new TopologyTimelines(List.of());

  private static final int MOST_ERAS = 16;

  /**
   * One timeline.
   *
   * @param nodes how many nodes the directory knew of when it began
   * @param forced whether an operator had restarted the directory's log since the timeline before
   */
  public record TimelineId(RecoveryPoint origin, int nodes, boolean forced) {}

  public TopologyTimelines {
    eras = List.copyOf(eras);
  }

  /** These timelines, and one for the last of the log's origins unless it has one. */
  TopologyTimelines naming(List<RecoveryPoint> origins, Topology topology) {
    List<RecoveryPoint> unnamed =
        origins.reversed().stream()
            .takeWhile(
                recoveryPoint ->
                    eras.stream()
                        .noneMatch(timelineId -> timelineId.origin().equals(recoveryPoint)))
            .toList();
    if (unnamed.isEmpty()) {
      return this;
    }
    boolean forced = unnamed.stream().anyMatch(RecoveryPoint::forced);
    var timelineId = new TimelineId(unnamed.getFirst(), topology.members().size(), forced);
    var kept = new ArrayList<>(eras);
    kept.add(timelineId);
    if (kept.size() > MOST_ERAS) {
      // An operator's last word holds however often the cluster has restarted since.
      boolean isLastForced =
          kept.getFirst().forced() && kept.stream().skip(1).noneMatch(TimelineId::forced);
      kept.remove(isLastForced ? 1 : 0);
    }
    return new TopologyTimelines(kept);
  }

  private Stream<TimelineId> since(TopologyTimelines other) {
    return eras.reversed().stream().takeWhile(timelineId -> !other.eras.contains(timelineId));
  }

  /** A random number that another history is unlikely to have. */
  long name() {
    return eras.isEmpty() ? 0 : eras.getLast().origin().incarnation();
  }

  /** Whether this history is the other one, or has gone on from it. */
  boolean includes(TopologyTimelines other) {
    return other.eras.isEmpty() || eras.contains(other.eras.getLast());
  }

  /**
   * Whether a topology of the other history may follow one of this. Nodes that all went back to old
   * disks begin a timeline without knowing it, while the cluster may live on at nodes that joined
   * later. So only an operator's timeline holds against a topology with nodes that it never asked.
   */
  boolean yieldsTo(TopologyTimelines other, Topology theirs) {
    return other.includes(this)
        || since(other)
            .allMatch(
                timelineId -> !timelineId.forced() && timelineId.nodes() < theirs.members().size());
  }
}
