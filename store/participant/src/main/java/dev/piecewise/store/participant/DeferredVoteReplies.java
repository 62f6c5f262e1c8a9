package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * When the votes of the requests that hold keys are told.
 *
 * <p>An attempt cannot have committed while its vote is untold, so a read goes before it. A read
 * waits only for the votes that are told. Meanwhile later votes are cast and logged as ever, but
 * held back, or a hot key would always have one that is told. A {@link FundsQueue} does the same.
 *
 * <p>A vote is held back only for older attempts, or briefly for {@link VerifiedRecoveryPoints}, so
 * these waits form no cycle, with each other or with those in {@link LockManager}. It is kept by
 * whatever holds it back, and is not looked at until that lets go. Nothing of this is logged: a new
 * leader takes every vote as told.
 */
final class DeferredVoteReplies {
  private final WritePipeline writePipeline;
  private final LockManager lockManager;
  private final VerifiedRecoveryPoints verifiedRecoveryPoints;
  private final Deque<PendingRequest> unlogged = new ArrayDeque<>();
  private final NavigableMap<Rank, PendingRequest> awaitingRecoveryPoints = new TreeMap<>();

  DeferredVoteReplies(
      WritePipeline writePipeline,
      LockManager lockManager,
      VerifiedRecoveryPoints verifiedRecoveryPoints) {
    this.verifiedRecoveryPoints = verifiedRecoveryPoints;
    this.writePipeline = writePipeline;
    this.lockManager = lockManager;
  }

  /** Takes a vote that the next write logs. */
  void add(PendingRequest holder, Shard.Voted vote, Context context) {
    verifiedRecoveryPoints.expectPeersOf(holder, context);
    holder.replySent = false;
    holder.patrols = 0;
    holder.reply = vote;
    holder.replyWrite = writePipeline.nextWrite();
    unlogged.add(holder);
    writePipeline.hurry(vote.vote().resultBytes());
  }

  void written(long write, Context context) {
    while (!unlogged.isEmpty() && unlogged.getFirst().replyWrite <= write) {
      tellOrHoldBack(unlogged.removeFirst(), context);
    }
  }

  /** Whether a row's reads or debits wait for older attempts, and this vote waits for them. */
  boolean isHeldByADrain(PendingRequest holder) {
    return holder.heldBackIn != null && !awaitingRecoveryPoints.containsKey(holder.rank);
  }

  /** From now on reads wait for this holder, and its vote waits for none of them. */
  void disclose(PendingRequest holder, Context context) {
    if (!holder.replySent) {
      lockManager.noteReplySent(holder);
      release(holder, context);
    }
  }

  /** A decided attempt is in no read's way. */
  void release(PendingRequest holder, Context context) {
    holder.replySent = true;
    if (holder.heldBackIn != null) {
      holder.heldBackIn.remove(holder.rank);
      tellOrHoldBack(holder, context);
    }
  }

  /** Tells the votes that a row's queues no longer hold back. */
  void advance(RowLock lock, Context context) {
    if (lock.reads != null && !lock.reads.heldBack.isEmpty()) {
      letGoUpTo(lock.reads.barrier(lock), lock.reads.heldBack, context);
    }
    if (lock.funds != null && !lock.funds.heldBack.isEmpty()) {
      letGoUpTo(lock.funds.barrier(lock), lock.funds.heldBack, context);
    }
  }

  /** Some recovery points have been heard of, or have been awaited for long enough. */
  void recoveryPointsChanged(Context context) {
    letGoUpTo(null, awaitingRecoveryPoints, context);
  }

  /** A null barrier lets all go. */
  private void letGoUpTo(Rank barrier, NavigableMap<Rank, PendingRequest> held, Context context) {
    NavigableMap<Rank, PendingRequest> due = barrier == null ? held : held.headMap(barrier, true);
    List<PendingRequest> holders = new ArrayList<>(due.values());
    due.clear();
    for (PendingRequest holder : holders) {
      tellOrHoldBack(holder, context);
    }
  }

  private void tellOrHoldBack(PendingRequest holder, Context context) {
    holder.heldBackIn = holder.replySent ? null : whatHoldsBack(holder);
    if (holder.heldBackIn != null) {
      context.mark("held a vote back");
      holder.heldBackIn.put(holder.rank, holder);
      return;
    }
    if (!holder.replySent) {
      lockManager.noteReplySent(holder);
    }
    Require.that(
        writePipeline.isCommitted(holder.reply.position()),
        "a vote is sent only once its position is committed");
    context.send(holder.client, holder.reply);
    holder.reply = null;
    holder.replyWrite = 0;
  }

  /** Where a vote has to wait, or null if it may be told. */
  private NavigableMap<Rank, PendingRequest> whatHoldsBack(PendingRequest holder) {
    for (LockRequest need : holder.needs) {
      RowLock lock = need.cached.lock;
      if (lock.funds != null && need.isCredit() && isBeyond(lock.funds.barrier(lock), holder)) {
        return lock.funds.heldBack;
      }
      if (lock.reads != null
          && lock.isHeldToWrite()
          && isBeyond(lock.reads.barrier(lock), holder)) {
        return lock.reads.heldBack;
      }
    }
    return verifiedRecoveryPoints.delays(holder) ? awaitingRecoveryPoints : null;
  }

  private static boolean isBeyond(Rank barrier, PendingRequest holder) {
    return barrier != null && barrier.isOlderThan(holder.rank);
  }
}
