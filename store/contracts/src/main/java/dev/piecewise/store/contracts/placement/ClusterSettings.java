package dev.piecewise.store.contracts.placement;

import java.util.List;

/**
 * The entry of a {@link Topology} in which releases 0.1.0 and 0.2.0 named the folder that was their
 * witness. It is kept since a topology's epoch may be this entry's.
 *
 * @param epoch that of the topology in which this last changed
 */
public record ClusterSettings(long epoch, String witness, List<String> formerWitnesses) {
  public ClusterSettings {
    formerWitnesses = List.copyOf(formerWitnesses);
  }
}
