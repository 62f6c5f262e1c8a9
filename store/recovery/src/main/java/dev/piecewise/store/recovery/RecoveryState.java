package dev.piecewise.store.recovery;

import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.replication.RecoveryHistory;
import java.util.List;
import java.util.Map;

/**
 * What {@code recover} needs to know of one node, in reply to {@code PIECEWISE RECOVER}.
 *
 * @param epoch that of its topology, or -1 if it has none
 * @param synced whether that topology is no older than its start
 * @param removed the nodes that have left the cluster, and that its transport already excludes
 * @param heard the nodes that have lately spoken to this one
 * @param holders the nodes that may be given replicas, the best for the directory first
 * @param groups those that have members, the directory first
 * @param splits those that are under way
 * @param parents for each group that came of a split, the shard that was split
 */
public record RecoveryState(
    long epoch,
    boolean synced,
    List<Integer> removed,
    List<Integer> heard,
    List<Integer> holders,
    List<GroupHosts> groups,
    List<ReplicaLog> replicas,
    List<OpenSplit> splits,
    Map<Integer, Integer> parents) {

  /**
   * A split whose end the topology does not show, and what this node knows of its child. That
   * neither serves nor waits unless this node leads it.
   *
   * @param founding whether the topology shows only the founding of the child
   * @param otherSlots null, unless the child has the table of an earlier shard with these slots
   */
  public record OpenSplit(
      int parent,
      int child,
      long epoch,
      boolean founding,
      boolean childServes,
      boolean childWaits,
      SlotRange otherSlots) {}

  /**
   * Where the topology puts one group.
   *
   * @param hosts the members, and the nodes that a move is bringing in
   * @param slots those that it may have served, or null if there are none
   */
  public record GroupHosts(int group, List<Integer> hosts, SlotRange slots) {}

  /**
   * How much one replica holds.
   *
   * @param incomplete whether its log is known to lack entries that it had, or that are committed
   * @param contradicted whether some table holds a command that its log lacks
   * @param outgoing the previous voters, while its log is in a joint configuration
   * @param forgotten the position at the start of its log
   * @param stored the position at the end of its log
   * @param applied the position of its table
   * @param exactFrom until its table reaches this position, some rows are ahead of the rest
   * @param beforeCopy the position that its table can go back to until then, or null
   * @param origin the last of its history that has committed, or null
   * @param uncorroborated the shards that may have lost what its log depends on, or its own if that
   *     may have lost what others depend on
   * @param places null while it has a leader
   * @param copiedTo orders the unfinished copies into blank tables by how far they are; else 0
   */
  public record ReplicaLog(
      int group,
      int node,
      long term,
      boolean elected,
      boolean leading,
      boolean trusted,
      boolean incomplete,
      boolean contradicted,
      boolean forcing,
      List<Integer> voters,
      List<Integer> outgoing,
      long lastTerm,
      long lastIndex,
      long forgotten,
      long stored,
      long applied,
      long exactFrom,
      Long beforeCopy,
      RecoveryHistory history,
      RecoveryPoint origin,
      List<Integer> uncorroborated,
      Places places,
      long copiedTo) {
    /** Whether its table and its log together have every command up to the log's end. */
    public boolean whole() {
      return applied >= forgotten;
    }

    /**
     * An interrupted recovery may have gone on from a replica whose log, and history, were lost.
     */
    private boolean wasForcedBeyond(ReplicaLog other) {
      return history.origins().stream()
          .anyMatch(
              it ->
                  it.forced()
                      && it.index() > other.lastIndex
                      && it.clockMillis() > other.origin.clockMillis());
    }

    /** Whether it has gone on beyond a point at which another replica began a new history. */
    public boolean isOutdoneBy(ReplicaLog other) {
      return other.origin != null
          && !history.includes(other.origin)
          && !wasForcedBeyond(other)
          && ((origin != null && !other.history.includes(origin))
              || (stored > other.origin.position()
                  && (other.whole() || applied > other.origin.position())));
    }
  }
}
