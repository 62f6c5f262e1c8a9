package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * When the votes of the requests that hold keys are told.
 *
 * <p>An attempt cannot have committed while its vote is untold, so a read goes before it. A read
 * waits only for the votes that are told. Meanwhile later votes are cast and logged as ever, but
 * held back, or a hot key would always have one that is told.
 *
 * <p>A vote is held back only for older attempts, or briefly for {@link VerifiedRecoveryPoints}, so
 * these waits form no cycle, with each other or with those in {@link LockManager}. Nothing of this
 * is logged: a new leader takes every vote as told.
 */
final class DeferredVoteReplies {
  private record UnsentReply(PendingRequest request, Shard.Voted vote, long write) {}

  private final WritePipeline writePipeline;
  private final LockManager lockManager;
  private final VerifiedRecoveryPoints verifiedRecoveryPoints;
  private final Deque<UnsentReply> unlogged = new ArrayDeque<>();
  private final List<UnsentReply> heldBack = new ArrayList<>();

  /** Whether some that are held back may be free to go. */
  private boolean stirred;

  DeferredVoteReplies(
      WritePipeline writePipeline,
      LockManager lockManager,
      VerifiedRecoveryPoints verifiedRecoveryPoints) {
    this.verifiedRecoveryPoints = verifiedRecoveryPoints;
    this.writePipeline = writePipeline;
    this.lockManager = lockManager;
  }

  /** Takes a vote that the next write logs. */
  void add(PendingRequest pendingRequest, Shard.Voted vote, Context context) {
    verifiedRecoveryPoints.expectPeersOf(pendingRequest, context);
    pendingRequest.replySent = false;
    pendingRequest.patrols = 0;
    unlogged.add(new UnsentReply(pendingRequest, vote, writePipeline.nextWrite()));
    writePipeline.hurry(vote.vote().resultBytes());
  }

  void written(long write, Context context) {
    while (!unlogged.isEmpty() && unlogged.getFirst().write() <= write) {
      UnsentReply logged = unlogged.removeFirst();
      if (!tell(logged, context)) {
        context.mark("held a vote back");
        heldBack.add(logged);
      }
    }
  }

  /** From now on reads wait for this holder, and its vote waits for none of them. */
  void disclose(PendingRequest holder) {
    if (!holder.replySent) {
      lockManager.noteReplySent(holder);
      stir();
    }
  }

  void discloseAll() {
    heldBack.forEach(it -> disclose(it.request()));
    unlogged.forEach(it -> disclose(it.request()));
  }

  /** A decided attempt is in no read's way. */
  void release(PendingRequest holder) {
    stirred |= !holder.replySent && !heldBack.isEmpty();
    holder.replySent = true;
  }

  void patrol(PendingRequest holder) {
    if (holder.replySent && !holder.isOverdue()) {
      holder.patrols++;
      stirred |= holder.isOverdue() && !heldBack.isEmpty();
    }
  }

  /** Notes that a read has stopped waiting, or that another request has begun to. */
  void stir() {
    stirred = !heldBack.isEmpty();
  }

  boolean isStirred() {
    return stirred;
  }

  /** Returns whether any vote was told. */
  boolean advance(Context context) {
    if (!stirred) {
      return false;
    }
    stirred = false;
    return heldBack.removeIf(unsent -> tell(unsent, context));
  }

  private boolean tell(UnsentReply unsent, Context context) {
    PendingRequest pendingRequest = unsent.request();
    if (!pendingRequest.replySent
        && !lockManager.isBehindRead(pendingRequest)
        && !verifiedRecoveryPoints.delays(pendingRequest)) {
      stirred |= lockManager.noteReplySent(pendingRequest);
    }
    if (pendingRequest.replySent) {
      Require.that(
          writePipeline.committedPosition().covers(unsent.vote().position()),
          "a vote is sent only once its position is committed");
      context.send(pendingRequest.client, unsent.vote());
    }
    return pendingRequest.replySent;
  }
}
