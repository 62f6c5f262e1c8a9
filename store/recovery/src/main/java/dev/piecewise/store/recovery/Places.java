package dev.piecewise.store.recovery;

import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.IncarnationRecord;
import dev.piecewise.store.replication.ReplicaStatus;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Where a replica runs, and where its log has each member run. A place names a folder and an
 * address.
 */
public record Places(long own, List<IncarnationRecord> registrations) {
  /** Null while it has a leader, which brings any folder up to date. */
  public static Places of(ReplicaStatus log) {
    return log.leader() == Log.NOBODY ? new Places(log.place(), log.registrations()) : null;
  }

  /**
   * Whether the node has run somewhere else since it last ran here, by the logs of its group. It
   * then lacks what it promised there, and an election counts its log as lost.
   */
  public boolean isFormer(int node, Stream<Places> group) {
    long known = registrationsOf(node).mapToLong(IncarnationRecord::epoch).max().orElse(0);
    return group
        .filter(Objects::nonNull)
        .flatMap(peer -> peer.registrationsOf(node))
        .anyMatch(it -> it.epoch() > known && it.place() != own);
  }

  private Stream<IncarnationRecord> registrationsOf(int node) {
    return registrations.stream().filter(it -> it.node() == node);
  }
}
