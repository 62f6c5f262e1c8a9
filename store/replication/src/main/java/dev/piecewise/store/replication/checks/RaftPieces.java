package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Blueprint;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogPieces;
import dev.piecewise.store.replication.Raft;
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

  /** More than a search has in flight. */
  static final int AMPLE_BYTES = 1 << 20;

  /** Small enough that a few commands fill a window, split a batch and force a snapshot. */
  public static final ReplicationSettings TINY =
      new ReplicationSettings(
          new Timing(BEAT, ANY, ANY, BEAT.dividedBy(4), 2, 1, 0, 0),
          new Batching(2, AMPLE_BYTES, 2, Log.PACE, AMPLE_BYTES, 0),
          Retention.NONE);

  /** The same, and an entry or two may be held back from a follower. */
  public static final ReplicationSettings GATHERING =
      TINY.with(new Batching(2, AMPLE_BYTES, 2, Log.PACE, AMPLE_BYTES, 2));

  /** Messages are limited by their size, and a few entries are kept for a follower that lags. */
  private static final ReplicationSettings RETAINING =
      TINY.with(new Batching(1, 100, 1, Log.PACE, Log.PACE_BYTES, 1))
          .with(new Retention(2, 128, 512, 2));

  /** The same, and a follower is demoted after a short silence, and a failed hand-back counts. */
  public static final ReplicationSettings DEMOTING =
      TINY.with(new Timing(BEAT, ANY, ANY, BEAT.dividedBy(4), 2, 1, 1, 1));

  /** Nothing is off: entries are held back and kept, and followers are demoted. */
  public static final ReplicationSettings COMPLETE =
      RETAINING.with(new Timing(BEAT, ANY, ANY, BEAT.dividedBy(4), 2, 1, 1, 4));

  /** The checker copies no folder, so every disk stays in one place. */
  private static final long PLACE = 0;

  private RaftPieces() {}

  static Blueprint blueprint(ReplicationSettings settings) {
    return Replication.blueprint(_ -> settings, () -> PLACE);
  }

  /** The replicas of any log. None is started. */
  public static Piece unstarted(ReplicationSettings settings) {
    return Piece.real("replication")
        .bind(blueprint(settings))
        .obeying(ReplicaRules::new)
        .drawnAs(
            draw ->
                blueprint(
                    draw.mixOf(
                        List.of(
                            settings,
                            GATHERING,
                            RETAINING,
                            ReplicationSettings.standard().with(settings.timing())))));
  }

  /** Replicas with a stand-in for placement at each. Only their clients can see them. */
  public static Piece owned(Piece replicas) {
    return owned(replicas, true);
  }

  /** The same for {@link LogPieces#anyClient}, which lists its replicas itself. */
  public static Piece ownedForAnyClient(Piece replicas) {
    return owned(replicas, false);
  }

  private static Piece owned(Piece replicas, boolean lists) {
    List<Ref<Log.Request>> addresses =
        replicas
            .composition()
            .parts()
            .getFirst()
            .addresses()
            .map(it -> it.as(Log.REPLICA))
            .toList();
    return replicas.and(LogPieces.owners(addresses, lists)).hide(Raft.PEER, Log.OWNER);
  }

  /** Tells the replicas of one log since when their disks have lost nothing. */
  public static Piece diskProofs(String name, List<Integer> nodes) {
    return Piece.model("disk proofs")
        .share(
            () -> new AnyDiskProofs(name, nodes),
            nodes.stream().map(AnyDiskProofs.ADDRESS::at).toList());
  }

  public static Piece real(String name, List<Integer> members) {
    return real(name, members, List.of(), TINY);
  }

  public static Piece real(
      String name, List<Integer> members, List<Integer> spares, ReplicationSettings settings) {
    return owned(replicas(name, members, spares, settings));
  }

  /** The spares start on empty disks, even if they are members. The other members are founders. */
  public static Piece replicas(
      String name, List<Integer> members, List<Integer> spares, ReplicationSettings settings) {
    Piece piece = unstarted(settings);
    for (int node : members) {
      if (!spares.contains(node)) {
        piece = piece.startOn(Log.REPLICA.at(node, name), Replication.foundingRows(members));
      }
    }
    for (int node : spares) {
      piece = piece.start(Log.REPLICA.at(node, name));
    }
    return piece;
  }
}
