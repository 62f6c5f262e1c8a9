package dev.piecewise.store.replication;

/**
 * The log's record of the one incarnation of a node's replica that may be trusted. Like a change of
 * members, it takes effect when it is appended: from then on, every other incarnation that was
 * trusted is <em>fenced</em> and counts towards no quorum. This one is trusted once it holds the
 * registration and that has committed.
 *
 * @param epoch the index of the entry that registered it, which serves as a fencing token
 * @param place see {@link ReplicaIncarnation#place}
 */
public record IncarnationRecord(int node, long incarnation, long epoch, long place) {
  /** The epoch of a replica that has not been cleared since it started. */
  static final long NO_EPOCH = 0;
}
