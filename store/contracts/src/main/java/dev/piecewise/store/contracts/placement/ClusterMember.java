package dev.piecewise.store.contracts.placement;

import java.util.Optional;

/**
 * A node of the cluster. Ids count from 0, and are never used again.
 *
 * @param epoch that of the topology in which this last changed
 */
public record ClusterMember(int id, long epoch, Addresses addresses, Role role) {
  /**
   * Where a node is. It listens at two of {@code HOST:PORT}, which placement only passes on.
   *
   * @param zone its failure domain. A node without one shares it with no other
   */
  public record Addresses(String client, String peer, Optional<String> zone) {
    public Addresses(String client, String peer) {
      this(client, peer, Optional.empty());
    }
  }

  public enum Role {
    HOLDER,
    /** A holder that is to have no replicas, for now. */
    DRAINED,
    COORDINATOR_ONLY,
    /**
     * It has left the cluster for good, and never has another role. If it was declared lost, groups
     * may still list it until they are repaired.
     */
    REMOVED
  }
}
