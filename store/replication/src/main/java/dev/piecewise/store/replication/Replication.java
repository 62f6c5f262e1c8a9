package dev.piecewise.store.replication;

import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** What a node needs in order to run a {@link Replica}, and to look at its disk. */
public final class Replication {
  /** The interfaces that a replica serves. The first is its main one. */
  public static final List<Interface<?>> INTERFACES = List.of(Log.REPLICA, Raft.PEER);

  /** The types that a replica stores, besides its client's commands. */
  public static final List<Class<?>> STORED_TYPES =
      List.of(RaftEntry.class, LogDependency.class, KeptClearance.Row.class);

  /** The pool for the entries that a node's replicas keep on disk for followers that lag. */
  public static final String KEPT_LOG = "kept log";

  /** The pool for the commands that wait for the clients of a node's replicas. */
  public static final String REPLAY_MEMORY = "replay";

  private Replication() {}

  /**
   * The replica of whichever group it is named for.
   *
   * @param settings those of a group
   * @param place asked at each start: see {@link ReplicaIncarnation#place}
   */
  public static Blueprint blueprint(IntFunction<ReplicationSettings> settings, LongSupplier place) {
    return new Blueprint(
        INTERFACES,
        self -> {
          int group = ReplicaGroup.idOf(self.name());
          return new Replica(settings.apply(group), place.getAsLong(), group);
        });
  }

  /**
   * The disk of each founder of a new log, the same on all of them. Writing it is an explicit step,
   * taken once: a replica that finds an empty disk waits for a leader to find it.
   *
   * @param members the first is the preferred leader
   */
  public static Map<Bytes, Object> foundingRows(List<Integer> members) {
    return StoredLog.foundingRows(members);
  }

  /**
   * The same for founders whose clients all hold the same state, at position 1. It is what they
   * would have if a first leader had committed one command, and all had saved and forgotten it.
   */
  public static Map<Bytes, Object> rowsAfterFirstCommand(List<Integer> members) {
    var base =
        new RaftEntry.Configuration(
            2, 1, 1, Membership.of(members), List.of(), RecoveryHistory.NONE);
    return Map.of(StoredLog.BASE, base, ReplicaState.TERM, base.term());
  }

  /** The term on a replica's disk. */
  public static long termIn(Map<Bytes, Object> rows) {
    return ReplicaState.termIn(rows::get);
  }

  /** Whether a replica's disk says that it has been trusted. */
  public static boolean hasClearanceIn(Map<Bytes, Object> rows) {
    return rows.containsKey(KeptClearance.KEY);
  }

  /** The entry at an index on a replica's disk, or null. */
  public static Object entryIn(Map<Bytes, Object> rows, long index) {
    return StoredLog.entryIn(rows::get, index);
  }
}
