package dev.piecewise.store.replication;

/** The notes that a replica leaves for itself. */
sealed interface ReplicaTimer {
  enum Plain implements ReplicaTimer {
    /** Nothing has come from a leader for too long. */
    TIMEOUT,
    LEADER_SUSPECTED,
    HEARTBEAT,
    /** The requests that were waiting have been taken, and can go out as one batch. */
    FLUSH,
    /** The {@link DeferredFollower} has waited long enough. */
    GATHERED,
    /** The node may have room by now for more of the commands that wait in the log. */
    ROOM_AWAITED,
    ENTRIES_SYNCED,
    /** A crash would now resume the {@link ForcedRestart}. */
    RESTART_SYNCED,
    ROLLBACK_SYNCED,
    CLEARANCE_STORED,
    CLEARANCE_ERASED,
    /** A retired replica has durably erased its entries. */
    ERASED
  }

  record FollowerSuspected(int node) implements ReplicaTimer {}

  /** A replica that began with no log has durably noted that this registration cleared it. */
  record Refilled(IncarnationRecord cleared) implements ReplicaTimer {}

  /** The term in which this replica stands is durable. */
  record CandidacySynced(long term) implements ReplicaTimer {}

  /** The term in which this replica votes is durable. */
  record VoteSynced(int candidate, Raft.Vote vote) implements ReplicaTimer {}
}
