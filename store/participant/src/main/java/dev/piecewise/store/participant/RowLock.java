package dev.piecewise.store.participant;

import dev.piecewise.machine.Require;

/**
 * Who holds one row, and the queues of those who wait for it. Safety rests on {@link #admits},
 * {@link #isUncertain} and {@link #isSurelyBelow}. No method takes longer with more holders.
 */
final class RowLock {
  /** Adds that ran freely count against later debts, so that occasional writers are not refused. */
  private static final int MOST_ADDS_AHEAD = 256;

  /** The requests that wait to vote. Like the next two, it is null while it would be empty. */
  LockQueue waiters;

  ReadQueue reads;
  FundsQueue funds;

  /** The end of the list of holders, which is in the order of their votes. */
  LockRequest lastHolder;

  /** No holder is younger. */
  Rank youngestHolder = Rank.OLDEST;

  /** No holder is younger that {@linkplain #isUncertain makes the row uncertain}. */
  Rank youngestTold = Rank.OLDEST;

  /** How many adds are to hold the row before another writer may wait for it. */
  int addsOwed;

  /** What all the holders have in common, while there are any. */
  private LockRequest.Mode mode;

  private long generation;
  private long heldDelta;
  private long heldDebits;

  /**
   * What has to be left after all debits, for every holder's floor to hold. It is not lowered when
   * a holder leaves; at worst that makes someone wait for the others to leave too.
   */
  private long required;

  /** The holder that the last patrol found to have been told longest ago, unless it has left. */
  private LockRequest slowest;

  private int toldWriters;
  private long toldCredits;

  boolean isHeld() {
    return lastHolder != null;
  }

  boolean isHeldToWrite() {
    return isHeld() && mode != LockRequest.Mode.READ;
  }

  boolean isHeldToAdd() {
    return isHeld() && mode == LockRequest.Mode.ADD;
  }

  /** Whether somebody holds the row alone, or waits to. */
  boolean hasSoleWriter() {
    return (isHeld() && mode == LockRequest.Mode.WRITE) || (waiters != null && waiters.hasWrites());
  }

  boolean hasQueue() {
    return waiters != null || reads != null || funds != null;
  }

  /** Whether a need can join the holders. */
  boolean admits(LockRequest need, long currentGeneration) {
    if (!isHeld()) {
      return true;
    }
    return need.currentMode() == mode
        && switch (mode) {
          case READ -> true;
          // Versions would depend on the order in which adds of different generations commit.
          case ADD -> generation == currentGeneration && keepsEveryFloor(need);
          case APPEND -> generation == currentGeneration;
          case WRITE -> false;
        };
  }

  /** Escrow: an add's worst case is that every other debit commits before it, and no credit. */
  private boolean keepsEveryFloor(LockRequest newcomer) {
    long afterAllDebits = newcomer.cached.number() + heldDebits + newcomer.debit();
    return afterAllDebits >= Math.max(required, newcomer.least() + newcomer.debit());
  }

  /** Whether an attempt may have changed the row without this shard knowing it yet. */
  boolean isUncertain() {
    return toldWriters > 0;
  }

  /** Whether a balance is below a bound, even if every credit has committed that can have. */
  boolean isSurelyBelow(long balance, long bound) {
    return (!isUncertain() || mode == LockRequest.Mode.ADD) && balance + toldCredits < bound;
  }

  /** What a balance becomes if the debits that hold or await the lock commit, and no credit. */
  long worstCase(long balance) {
    return balance + (isHeldToAdd() ? heldDebits : 0) + (waiters == null ? 0 : waiters.debits());
  }

  /** What it becomes if the credits commit too. */
  long afterAll(long balance) {
    return balance + (isHeldToAdd() ? heldDelta : 0) + (waiters == null ? 0 : waiters.delta());
  }

  /**
   * Whether votes may be held back for a waiter. Not while a holder is late, or one stalled shard
   * would stop every hot key. What counts as late grows with the wait, in case all are slow.
   */
  boolean mayDrainFor(int patrols) {
    return slowest == null || slowest.request.patrols <= Math.max(X.LATE, patrols / X.DIV);
  }

  /** A patrol has found that a holder whose vote is told is still undecided. */
  void noteUndecided(LockRequest holder) {
    if (slowest == null || holder.request.patrols > slowest.request.patrols) {
      slowest = holder;
    }
  }

  void hold(LockRequest need, long voteGeneration) {
    long own = need.least() + need.debit();
    if (isHeld()) {
      required = Math.max(required, own);
      youngestHolder = youngestHolder.orYounger(need.request.rank);
      lastHolder.nextHolder = need;
      need.previousHolder = lastHolder;
    } else {
      required = own;
      youngestHolder = need.request.rank;
    }
    lastHolder = need;
    heldDelta += need.delta();
    heldDebits += need.debit();
    mode = need.currentMode();
    generation = voteGeneration;
    addsOwed -= addsOwed > -MOST_ADDS_AHEAD && mode == LockRequest.Mode.ADD ? 1 : 0;
  }

  /** From now on, the attempt of this holder may have committed. */
  void noteTold(LockRequest holder) {
    if (mode != LockRequest.Mode.READ) {
      holder.isToldWriter = true;
      Rank rank = holder.request.rank;
      youngestTold = toldWriters++ == 0 ? rank : youngestTold.orYounger(rank);
      toldCredits += holder.credit();
    }
  }

  void release(LockRequest holder) {
    Require.that(isHeld(), "only a holder releases a row");
    if (holder.previousHolder != null) {
      holder.previousHolder.nextHolder = holder.nextHolder;
    }
    if (holder.nextHolder == null) {
      lastHolder = holder.previousHolder;
    } else {
      holder.nextHolder.previousHolder = holder.previousHolder;
    }
    holder.previousHolder = null;
    holder.nextHolder = null;
    slowest = holder.equals(slowest) ? null : slowest;
    heldDelta -= holder.delta();
    heldDebits -= holder.debit();
    if (holder.isToldWriter) {
      toldCredits -= holder.credit();
      youngestTold = --toldWriters == 0 ? Rank.OLDEST : youngestTold;
    }
    if (!isHeld()) {
      Require.that(
          heldDelta == 0 && heldDebits == 0 && toldWriters == 0,
          "a row without holders has nothing in escrow");
      youngestHolder = Rank.OLDEST;
    }
  }
}
