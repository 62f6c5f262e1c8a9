package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import java.util.List;
import java.util.Optional;

/**
 * Who vouches for a vote or an acknowledgement: one start of one replica.
 *
 * @param epoch that of the {@link IncarnationRecord} by which it was last cleared; none while it is
 *     a suspect, whose disk may have lost what it promised
 * @param listed whether the topology is known to list it still (see {@code Log.Listed}), and its
 *     client has opened. Only then is its floor known
 * @param refilling whether it began with no log or on a copy of one, and has not been cleared since
 * @param place names its disk and its address, which a copy or a replacement does not keep
 * @param origin the last that its log shows to be committed. It votes in vain for another history
 * @param hosts its {@link Electors}. Any of them may know better than a suspect
 */
public record ReplicaIncarnation(
    int node,
    long incarnation,
    long epoch,
    boolean listed,
    boolean refilling,
    CommitFloor floor,
    long place,
    Optional<RecoveryPoint> origin,
    List<Integer> hosts) {
  boolean isSuspect() {
    return epoch == IncarnationRecord.NO_EPOCH;
  }

  /** The same replica, as if it had lost its disk. */
  ReplicaIncarnation asBlank() {
    var bare = new CommitFloor(floor.membersEpoch(), 0, Log.NO_STAMP);
    return new ReplicaIncarnation(
        node, incarnation, epoch, listed, true, bare, place, Optional.empty(), hosts);
  }

  @Override
  public String toString() {
    return node + "." + incarnation + (isSuspect() ? "?" : "");
  }
}
