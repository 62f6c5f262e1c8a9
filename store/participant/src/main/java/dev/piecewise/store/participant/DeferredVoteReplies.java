package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * When the votes of the tickets that hold keys are told.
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
  private record Untold(PendingRequest ticket, Shard.Voted vote, long write) {}

  private final WritePipeline writePipeline;
  private final LockManager lockManager;
  private final VerifiedRecoveryPoints verifiedRecoveryPoints;
  private final Deque<Untold> unlogged = new ArrayDeque<>();
  private final List<Untold> heldBack = new ArrayList<>();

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
    verifiedRecoveryPoints.expectFellowsOf(pendingRequest, context);
    pendingRequest.told = false;
    pendingRequest.patrols = 0;
    unlogged.add(new Untold(pendingRequest, vote, writePipeline.nextWrite()));
    writePipeline.hurry(vote.vote().resultBytes());
  }

  void written(long write, Context context) {
    while (!unlogged.isEmpty() && unlogged.getFirst().write() <= write) {
      Untold logged = unlogged.removeFirst();
      if (!tell(logged, context)) {
        context.mark("held a vote back");
        heldBack.add(logged);
      }
    }
  }

  /** From now on reads wait for this holder, and its vote waits for none of them. */
  void disclose(PendingRequest holder) {
    if (!holder.told) {
      lockManager.noteTold(holder);
      stir();
    }
  }

  void discloseAll() {
    heldBack.forEach(it -> disclose(it.ticket()));
    unlogged.forEach(it -> disclose(it.ticket()));
  }

  /** A decided attempt is in no read's way. */
  void release(PendingRequest holder) {
    stirred |= !holder.told && !heldBack.isEmpty();
    holder.told = true;
  }

  void patrol(PendingRequest holder) {
    if (holder.told && !holder.isOverdue()) {
      holder.patrols++;
      stirred |= holder.isOverdue() && !heldBack.isEmpty();
    }
  }

  /** Notes that a read has stopped waiting, or that another ticket has begun to. */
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
    return heldBack.removeIf(untold -> tell(untold, context));
  }

  private boolean tell(Untold untold, Context context) {
    PendingRequest pendingRequest = untold.ticket();
    if (!pendingRequest.told
        && !lockManager.isBehindRead(pendingRequest)
        && !verifiedRecoveryPoints.delays(pendingRequest)) {
      stirred |= lockManager.noteTold(pendingRequest);
    }
    if (pendingRequest.told) {
      context.send(pendingRequest.client, untold.vote());
    }
    return pendingRequest.told;
  }
}
