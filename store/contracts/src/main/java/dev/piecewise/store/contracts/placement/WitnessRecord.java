package dev.piecewise.store.contracts.placement;

import java.util.List;
import java.util.Optional;

/**
 * The record in the folder that was the witness of releases 0.1.0 and 0.2.0, which {@code witness
 * import} reads.
 *
 * @param position its place in the directory's log: a number that was logged for it, above those of
 *     the records before
 * @param topology the whole of it
 * @param marks the last that the directory has logged for each node, in order of node
 */
public record WitnessRecord(long position, Topology topology, List<DiskMark> marks) {
  public WitnessRecord {
    marks = List.copyOf(marks);
  }

  /** Empty unless the cluster had gone on from that witness to another. */
  public Optional<String> successorOf(String location) {
    return topology
        .settings()
        .map(ClusterSettings::witness)
        .filter(named -> !named.equals(location) && !named.isEmpty());
  }
}
