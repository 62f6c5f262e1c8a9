package dev.piecewise.store.replication;

import java.util.List;

/**
 * A replica's own view of itself, for operators and for checks.
 *
 * @param elected whether it has won its term, and has not stepped down
 * @param leading whether its client has also been told so
 * @param leader the node that it takes for the leader, which may be its own, or {@code Log.NOBODY}
 * @param trusted false from each start until it has caught up and counts again, and once it knows
 *     that it is fenced
 * @param refilling whether it began with no log, and has not caught up since
 * @param belowFloor whether its table or the topology shows that its log lacks a commit
 * @param contradicted whether, since it last had a leader, it has met a table with a command that
 *     its log lacks
 * @param fetching whether its client has yet to open, or is copying another's state
 * @param forcing whether a forced restart is under way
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
    boolean belowFloor,
    boolean contradicted,
    boolean fetching,
    boolean forcing,
    Membership members,
    List<Registration> registrations,
    long baseIndex,
    long commitIndex,
    long durableIndex,
    long lastIndex,
    long lastTerm,
    long forgotten,
    long applied,
    long stored) {}
