package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;

/**
 * The entry of a {@link Topology} that is about the whole cluster.
 *
 * @param epoch that of the topology in which this last changed
 * @param witness where the {@link Witness} is, or {@link Witness#NONE}
 * @param formerWitnesses those that may not name a successor yet, and so may confirm old disks
 */
public record ClusterSettings(long epoch, String witness, List<String> formerWitnesses) {
  public ClusterSettings {
    formerWitnesses = List.copyOf(formerWitnesses);
  }

  /** Those of a cluster that was founded with this witness, and has not changed them. */
  public static ClusterSettings founding(String witness) {
    return new ClusterSettings(ShardMap.FOUNDING, witness, List.of());
  }
}
