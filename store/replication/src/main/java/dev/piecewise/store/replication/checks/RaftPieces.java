package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.Raft;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.Replication;
import dev.piecewise.store.replication.ReplicationSettings;
import dev.piecewise.store.replication.ReplicationSettings.Batching;
import dev.piecewise.store.replication.ReplicationSettings.Retention;
import dev.piecewise.store.replication.ReplicationSettings.Timing;
import java.time.Duration;
import java.util.List;

/** The real replicas of one log, as a piece. */
public final class RaftPieces {
  /** Searches ignore delays. Equal ones keep the back-off from telling states apart. */
  private static final Duration ANY = Duration.ofSeconds(1);

  /** Once faults stop, timers keep time, and a live leader is then never timed out. */
  private static final Duration BEAT = ANY.dividedBy(4);

  /** Small enough that a few commands fill a window, split a batch and force a snapshot. */
  public static final ReplicationSettings TINY =
      new ReplicationSettings(
          new Timing(BEAT, ANY, ANY, BEAT.dividedBy(4), 2, 1),
          new Batching(2, Integer.MAX_VALUE, 2, Log.PACE, Integer.MAX_VALUE, 0),
          Retention.NONE);

  /** The same, and an entry or two may be held back from a follower. */
  static final ReplicationSettings GATHERING =
      TINY.with(new Batching(2, Integer.MAX_VALUE, 2, Log.PACE, Integer.MAX_VALUE, 2));

  private RaftPieces() {}

  public static Piece real(String name, List<Integer> members) {
    return real(name, members, List.of(), TINY);
  }

  /** The spares start on empty disks, even if they are members. The other members are founders. */
  public static Piece real(
      String name, List<Integer> members, List<Integer> spares, ReplicationSettings settings) {
    Piece piece =
        Piece.real("replication").bind(_ -> Replica.withoutOwner(settings), Log.REPLICA, Raft.PEER);
    for (int node : members) {
      if (!spares.contains(node)) {
        piece = piece.startOn(Log.REPLICA.at(node, name), Replication.foundingRows(members));
      }
    }
    for (int node : spares) {
      piece = piece.start(Log.REPLICA.at(node, name));
    }
    return piece.hide(Raft.PEER);
  }
}
