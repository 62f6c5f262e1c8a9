package dev.piecewise.store.contracts.placement;

import java.util.List;
import java.util.Optional;

/**
 * What the directory's leader copies to the {@link Witness}, after its log has committed all of it.
 * The store adds the name of the cluster's founding.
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

  /** For a former witness, to which the write of this position may still be on its way. */
  public WitnessRecord after(long latestThere) {
    return at(Math.max(position, latestThere) + 1);
  }

  /** Empty unless the cluster had gone on from that witness to another. */
  public Optional<String> successorOf(String location) {
    return Optional.of(topology.witness())
        .filter(named -> !named.equals(location) && !named.equals(Witness.NONE));
  }

  public WitnessRecord at(long otherPosition) {
    return new WitnessRecord(otherPosition, topology, marks);
  }

  /** Whether the cluster had gone on from that witness, to another or to none. */
  public boolean isAfterLeaving(String location) {
    return topology.settings().isPresent() && !topology.witness().equals(location);
  }

  /** The latest record counts, so a deposed leader that writes late does no harm. */
  public boolean isLaterThan(WitnessRecord other) {
    return position > other.position;
  }
}
