package dev.piecewise.store.contracts.placement;

/**
 * A node of the cluster. Ids count from 0, and are never used again.
 *
 * @param epoch that of the chart in which this last changed
 */
public record ClusterMember(int id, long epoch, Addresses addresses, Role role, Presence presence) {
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

  /** Whether a restarted node must hear from it. The directory decides that by itself. */
  public enum Presence {
    /** It has never been absent. Only such a node may hold the directory. */
    STEADY,
    /** It died and holds nothing. Nobody waits for it, and it is given no replica. */
    ABSENT,
    /** It is back, but is given no replica until the directory's nodes have all stored that. */
    RETURNING,
    RETURNED
  }

  public ClusterMember(int id, long epoch, Addresses addresses, Role role) {
    this(id, epoch, addresses, role, Presence.STEADY);
  }

  /** Whether it has been absent, and may not hold replicas again yet. */
  public boolean isAway() {
    return presence == Presence.ABSENT || presence == Presence.RETURNING;
  }
}
