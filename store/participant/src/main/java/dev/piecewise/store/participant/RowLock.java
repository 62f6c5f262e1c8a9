package dev.piecewise.store.participant;

import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Who holds one row, and who waits for it. Safety rests on {@link #admits} alone; the rest is about
 * whose turn it is.
 */
final class RowLock {
  /** A request, with its need of this row. */
  record Party(PendingRequest request, LockRequest need) {}

  /** The row as it is without its holders' changes, and the generation of the moment. */
  record Key(OptionalLong number, long generation) {}

  final List<Party> holders = new ArrayList<>(2);

  /** The oldest first. Most rows never have a queue, so these two lists are made on demand. */
  List<Party> waiters = List.of();

  /** The reads that wait. They take no turn, and keep nobody from voting. */
  List<PendingRequest> waitingReads = List.of();

  /** The {@link FundsManager}'s. Null unless a debit awaits funds here, or has money kept. */
  FundsQueue funds;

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

  private long waitingDelta;
  private int waitingDebits;

  /** Declines have had their turn, so the next is the credits', however short the key is. */
  private boolean creditsAreDue;

  /** Whether a need can join the holders. */
  boolean admits(LockRequest lockRequest, Key key) {
    if (holders.isEmpty()) {
      return true;
    }
    return lockRequest.modeOn(key.number()) == mode
        && switch (mode) {
          case READ -> true;
          // Versions would depend on the order in which adds of different generations commit.
          case ADD -> generation == key.generation() && keepsEveryFloor(lockRequest, key);
          case WRITE -> false;
        };
  }

  /**
   * Whether a credit has to stand back, so that the holders drain. With no holders it never has to,
   * or two attempts could each hold back the other's credit.
   */
  boolean withholds(LockRequest lockRequest, Key key) {
    return lockRequest.isCredit() && !holders.isEmpty() && isShort(key);
  }

  /**
   * Whether all the credits here could not pay the waiting debits. Credits normally pass the debits
   * that wait for them. But now some must be declined, and a decline needs a moment with no credit
   * pending. Without one, the debits would queue for ever longer.
   */
  boolean isShort(Key key) {
    if (waitingDebits == 0 || creditsAreDue || key.number().isEmpty()) {
      return false;
    }
    long afterAll =
        key.number().getAsLong() + waitingDelta + (mode == LockRequest.Mode.ADD ? heldDelta : 0);
    for (Party waiter : waiters) {
      if (waiter.need().isDebit()) {
        return afterAll < waiter.need().least() + waiter.need().delta();
      }
    }
    return false;
  }

  /** Whether letting a request hold the row now would make an older one wait longer. */
  boolean delaysElder(PendingRequest pendingRequest, LockRequest lockRequest, Key key) {
    LockRequest.Mode wanted = lockRequest.modeOn(key.number());
    boolean debitsFirst = lockRequest.isDebit() && isShort(key);
    for (Party waiter : waiters) {
      LockRequest elder = waiter.need();
      if (!waiter.request().rank.isOlderThan(pendingRequest.rank)) {
        return false;
      }
      boolean helps =
          lockRequest.isCredit()
              && elder.mode() == LockRequest.Mode.ADD
              && wanted == LockRequest.Mode.ADD;
      boolean shares = wanted != LockRequest.Mode.WRITE && wanted == elder.modeOn(key.number());
      if (!helps && !(debitsFirst && elder.isCredit()) && !(shares && admits(elder, key))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a waiter is stuck here, and so is everyone who minds the queue behind it. */
  boolean stopsQueue(LockRequest lockRequest, Key key) {
    return !lockRequest.isCredit()
        && !admits(lockRequest, key)
        && (!lockRequest.isDebit() || isShort(key));
  }

  /**
   * The holders, not yet wounded, that are younger than a waiter who needs them gone. An add that
   * waits for other adds is seldom in a deadlock, so it spares them until they are told.
   */
  List<PendingRequest> youngerObstacles(Key key) {
    for (Party waiter : waiters) {
      if (!admits(waiter.need(), key) || withholds(waiter.need(), key)) {
        PendingRequest.Rank oldest = waiter.request().rank;
        boolean amongAdds =
            mode == LockRequest.Mode.ADD && waiter.need().mode() == LockRequest.Mode.ADD;
        return holders.stream()
            .map(Party::request)
            .filter(
                it -> (it.replySent || !amongAdds) && !it.wounded && oldest.isOlderThan(it.rank))
            .toList();
      }
    }
    return List.of();
  }

  void hold(Party party, Key key) {
    long own = party.need().least() + party.need().debit();
    required = holders.isEmpty() ? own : Math.max(required, own);
    heldDelta += party.need().delta();
    heldDebits += party.need().debit();
    holders.add(party);
    mode = party.need().modeOn(key.number());
    generation = key.generation();
    // A decline holds the row to read, or to write if its number is too extreme for escrow.
    creditsAreDue |= mode != LockRequest.Mode.ADD;
  }

  /** Notes that the whole queue has been offered the row. */
  void endTurn() {
    creditsAreDue &= mode != LockRequest.Mode.ADD;
  }

  /**
   * A drain ends only if its debits commit. They may be waiting elsewhere for the attempts whose
   * credits are withheld here; then they are wounded, come back, and go first again for ever.
   */
  void noteAbort() {
    creditsAreDue |=
        !waiters.isEmpty()
            && waiters.getFirst().need().isCredit()
            && waiters.getFirst().request().isOverdue();
  }

  void release(Party party) {
    Require.that(holders.remove(party), "only a holder releases a row");
    heldDelta -= party.need().delta();
    heldDebits -= party.need().debit();
    Require.that(
        !holders.isEmpty() || (heldDelta == 0 && heldDebits == 0),
        "a row without holders has nothing in escrow");
  }

  void enqueueRead(PendingRequest read) {
    waitingReads = waitingReads.isEmpty() ? new ArrayList<>() : waitingReads;
    waitingReads.add(read);
  }

  void enqueue(Party party) {
    waiters = waiters.isEmpty() ? new ArrayList<>() : waiters;
    int place = waiters.size();
    while (place > 0 && party.request().rank.isOlderThan(waiters.get(place - 1).request().rank)) {
      place--;
    }
    waiters.add(place, party);
    waitingDelta += party.need().delta();
    waitingDebits += party.need().isDebit() ? 1 : 0;
  }

  void dequeue(Party party) {
    Require.that(waiters.remove(party), "only a waiter leaves a queue");
    waitingDelta -= party.need().delta();
    waitingDebits -= party.need().isDebit() ? 1 : 0;
  }

  boolean isIdle() {
    return holders.isEmpty() && waiters.isEmpty() && waitingReads.isEmpty() && !isAwaitedForFunds();
  }

  boolean isAwaitedForFunds() {
    return funds != null && !funds.waiters.isEmpty();
  }

  /** What a balance becomes if the holders' debits commit, and none of their credits. */
  long worstCase(long balance) {
    return balance + (mode == LockRequest.Mode.ADD ? heldDebits : 0);
  }

  /** What it becomes if they all commit. */
  long afterAll(long balance) {
    return balance + (mode == LockRequest.Mode.ADD ? heldDelta : 0);
  }

  /** Whether a holder is so late that no read can expect the row to be certain soon. */
  boolean isStuck() {
    for (Party holder : holders) {
      if (holder.request().replySent) {
        return holder.request().isOverdue();
      }
    }
    return false;
  }

  /** Whether an attempt may have changed the row without this shard knowing it yet. */
  boolean isUncertain() {
    if (mode != LockRequest.Mode.READ) {
      for (Party holder : holders) {
        if (holder.request().replySent) {
          return true;
        }
      }
    }
    return false;
  }

  /** Escrow: an add's worst case is that every other debit commits before it, and no credit. */
  private boolean keepsEveryFloor(LockRequest newcomer, Key key) {
    long afterAllDebits = key.number().orElseThrow() + heldDebits + newcomer.debit();
    return afterAllDebits >= Math.max(required, newcomer.least() + newcomer.debit());
  }
}
