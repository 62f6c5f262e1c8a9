package dev.piecewise.store.contracts.placement;

/** How a {@link TopologyChange} ended. */
public sealed interface ChangeOutcome {
  /** It is as was asked, and perhaps was already. */
  record Done() implements ChangeOutcome {}

  /** The child owns the slots from {@code at} upwards. */
  record Split(int child, int at) implements ChangeOutcome {}

  record Joined(int node) implements ChangeOutcome {}

  record UsersDeleted(int count) implements ChangeOutcome {}

  /** It was begun and given up: a node that it needed stayed down, or a drain was undone. */
  record RolledBack() implements ChangeOutcome {}

  /**
   * Nothing has changed.
   *
   * @param subject the shard, node, slot or count that the reason is about
   */
  record Refused(Reason reason, int subject) implements ChangeOutcome {}

  enum Reason {
    NO_SUCH_SHARD,
    NO_SUCH_NODE,
    /** The slot is not the shard's, or would leave it none. */
    BAD_SLOT,
    /** A move names as many different nodes as the subject says. */
    WRONG_COUNT,
    /** The node was started to hold no shards. */
    HOLDS_NO_SHARDS,
    NODE_DRAINED,
    NODE_DOWN,
    /** Most of the shard's replicas are down, so it can agree to nothing. */
    SHARD_DOWN,
    /** Fewer nodes than the subject says are up and free to take a replica. */
    TOO_FEW_NODES,
    /** The node has not been drained, or its drain has not ended. */
    NOT_DRAINED,
    NODE_REMOVED,
    /** No request is refused for this, but the stored answers of version 0.1 may hold it. */
    WAS_ABSENT,
    /** The subject is {@link UserList#MOST_BYTES}. */
    TOO_MANY_USERS,
    /** Since its fence, another request has named one of its users. */
    OVERTAKEN,
    /** Requests since its fence are forgotten, and a copy of this one may be among them. */
    FENCE_TOO_OLD,
    /** The subject is {@link UserList#MOST_GUARDS}. */
    TOO_MANY_GUARDS,
    /** Another replica of the shard would fill that node's disk. */
    NO_ROOM,
    /** The node has no replica of the shard. */
    NOT_A_MEMBER
  }
}
