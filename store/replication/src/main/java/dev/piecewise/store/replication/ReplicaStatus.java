package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;
import java.util.Optional;

/**
 * A replica's own view of itself, for operators and for checks.
 *
 * @param elected whether it has won its term, and has not stepped down
 * @param leading whether its client has also been told so
 * @param leader the node that it takes for the leader, which may be its own, or {@code Log.NOBODY}
 * @param trusted false from each start until it has caught up and counts again, and once it knows
 *     that it is fenced
 * @param refilling whether it began with no log or on a copy of one, and has not caught up since
 * @param copied whether it was the second
 * @param belowFloor whether its table or the topology shows that its log lacks a commit
 * @param contradicted whether, since it last had a leader, it has met a replica with a committed
 *     command that its log lacks
 * @param uncorroborated while it has no leader, the shards that may have lost what it depends on,
 *     or its own if that may have lost what others depend on
 * @param unchecked the slots of the shards with which its log has yet to be compared
 * @param fetching whether its client has yet to open, or is copying another's state
 * @param forcing whether a forced restart is under way
 * @param place see {@link ReplicaIncarnation#place}
 * @param origin the last of its history that it holds others to
 * @param baseIndex the entries up to here are forgotten
 * @param forgotten the position at {@code baseIndex}
 * @param applied the position that its client has been given
 * @param stored the position at {@code lastIndex}
 */
public record ReplicaStatus(
    int node,
    long term,
    boolean elected,
    boolean leading,
    int leader,
    boolean trusted,
    boolean refilling,
    boolean copied,
    boolean belowFloor,
    boolean contradicted,
    List<Integer> uncorroborated,
    List<SlotRange> unchecked,
    boolean fetching,
    boolean forcing,
    Membership members,
    long place,
    List<IncarnationRecord> registrations,
    RecoveryHistory history,
    Optional<RecoveryPoint> origin,
    long baseIndex,
    long commitIndex,
    long durableIndex,
    long lastIndex,
    long lastTerm,
    long forgotten,
    long applied,
    long stored) {}
