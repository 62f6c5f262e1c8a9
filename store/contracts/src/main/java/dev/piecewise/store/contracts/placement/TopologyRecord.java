package dev.piecewise.store.contracts.placement;

import java.util.Comparator;

/**
 * What the directory's leader puts on the witnesses, once its log has committed all of it. The
 * record with the highest position counts, so a deposed leader that writes late does no harm.
 *
 * @param position a number that the directory has logged for it, above those of the records before
 * @param topology the whole of it, with the users
 */
public record TopologyRecord(long position, Topology topology) {
  /** Two leaders may use one position. Each had logged what it put there. */
  public static final Comparator<TopologyRecord> ORDER =
      Comparator.comparingLong(TopologyRecord::position)
          .thenComparingLong(it -> it.topology.epoch());
}
