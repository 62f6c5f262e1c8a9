package dev.piecewise.store.replication;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.RaftEntry.Configuration;
import java.util.List;

/**
 * Unsafe recovery: starts a log anew from one replica, after its quorum was lost.
 *
 * <p>Other disks may hold commands, in a log or only in a client's table, that this replica never
 * had and that are now given up. Nothing on those disks says which. So the new log begins with a
 * snapshot whose term, index and position are far above any that the old one reached. Every other
 * disk, even one that is restored much later, is then merely behind, and is replaced by a snapshot.
 */
final class ForcedRestart {
  static final Bytes TARGET = Bytes.of("forced restart");

  /**
   * More terms or entries than a disk is likely to be ahead by: twelve days at a thousand a second.
   * The operator's command adds a far wider margin from its clock. This must stay small beside
   * that, or a series of recoveries would run ahead of the clock that orders them.
   */
  private static final long GAP = 1L << 30;

  private final ReplicaState self;
  private final StoredLog log;
  private final LogApplier client;

  /** The base of the new log. */
  private final Configuration target;

  /** The client must not skip until a crash would resume this restart. */
  private boolean durable;

  /** Whether the client may skip a gap. After a crash, the operator must say so again. */
  private boolean salvage;

  private ForcedRestart(ReplicaState self, StoredLog log, LogApplier client, Configuration target) {
    this.self = self;
    this.log = log;
    this.client = client;
    this.target = target;
  }

  static ForcedRestart begin(
      Log.ForceRestart request,
      ReplicaState self,
      StoredLog log,
      LogApplier client,
      Context context) {
    Require.ofSender(request.members().contains(self.node()), "a forced replica is a member");
    long own = Math.max(self.term(), Math.max(log.lastIndex(), client.applied()));
    long start = Math.max(own, request.highest()) + GAP;
    // The topology may yet learn of a move that only this log shows to have ended.
    Membership members =
        Membership.of(request.members())
            .since(self.floor().membersEpoch())
            .since(log.members().epoch());
    Configuration target =
        new Configuration(
                start, start, start, members, log.lastMark().registrations(), log.history())
            .asOrigin(true, context);
    self.enter(target.term(), context);
    context.disk().put(TARGET, target);
    context.disk().sync(ReplicaTimer.Plain.RESTART_SYNCED);
    var restart = new ForcedRestart(self, log, client, target);
    restart.salvage = request.salvage();
    return restart;
  }

  /** The restart that a crash interrupted, or null. */
  static ForcedRestart resume(ReplicaState self, StoredLog log, LogApplier client, Disk disk) {
    if (!(disk.get(TARGET) instanceof Configuration target)) {
      return null;
    }
    var restart = new ForcedRestart(self, log, client, target);
    restart.onSynced();
    return restart;
  }

  void onSynced() {
    durable = true;
  }

  /** Returns whether the restart is over, so that the replica may seek a leader. */
  boolean advance(Context context) {
    if (!durable) {
      return false;
    }
    if (client.hasGap() && salvage) {
      client.skipTo(target.position(), context);
      return false;
    } else if (client.hasGap()) {
      context.mark("forced restart given up");
    } else if (client.hasSaved(target.position())) {
      log.restartFrom(target, context.disk());
      self.becomeForced();
      context.mark("forced restart");
    } else {
      skipOnceAllIsApplied(context);
      return false;
    }
    context.disk().write(List.of(new Disk.Delete(TARGET)));
    return true;
  }

  /** An entry that may never have committed is kept, since it may also have been acknowledged. */
  private void skipOnceAllIsApplied(Context context) {
    log.commitUpTo(log.lastIndex());
    client.applyCommitted(context);
    if (client.isWhole() && client.applied() >= log.positionAt(log.lastIndex())) {
      client.skipTo(target.position(), context);
    }
  }
}
