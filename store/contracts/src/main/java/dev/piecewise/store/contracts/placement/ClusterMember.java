package dev.piecewise.store.contracts.placement;

/**
 * A node of the cluster. Ids count from 0, and are never used again.
 *
 * @param epoch that of the topology in which this last changed
 */
public record ClusterMember(int id, long epoch, Addresses addresses, Role role) {
  /** Where a node listens, each as {@code HOST:PORT}. Placement only passes these on. */
  public record Addresses(String client, String peer) {}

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
