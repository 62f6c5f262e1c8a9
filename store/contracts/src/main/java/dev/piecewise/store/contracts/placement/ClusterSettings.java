package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.store.ShardMap;

/**
 * The entry of a {@link Topology} that is about the whole cluster.
 *
 * @param epoch that of the topology in which this last changed
 * @param witness where the {@link Witness} is, or {@link Witness#NONE}
 * @param formerWitness the one before, which is told of its successor, or {@link Witness#NONE}
 */
public record ClusterSettings(long epoch, String witness, String formerWitness) {
  /** Those of a cluster that was founded with this witness, and has not changed them. */
  public static ClusterSettings founding(String witness) {
    return new ClusterSettings(ShardMap.FOUNDING, witness, Witness.NONE);
  }
}
