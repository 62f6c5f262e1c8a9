package dev.piecewise.store.participant;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The debits that {@linkplain Shard.AwaitFunds wait for money} on one row before their attempts
 * begin, and the money that is reserved for those that have been told to go ahead. All of it is
 * advice: a vote still needs its {@link RowLock}, and a decline is an ordinary read.
 *
 * <p>A decline needs a moment at which the money is spent, and no credit that would pay can have
 * committed unseen. So once the credits in hand could not pay the queue, it <em>drains</em>. All
 * that has come by then runs to its end. Younger credits are voted on and logged as ever, but their
 * replies are held back until those debits are paid, or some are declined.
 */
final class FundsQueue {
  final NavigableMap<Rank, PendingRequest> waiters = new TreeMap<>();
  final NavigableMap<Rank, PendingRequest> heldBack = new TreeMap<>();
  private final NavigableMap<TransactionAge, PendingRequest> reservations = new TreeMap<>();
  private long waitingDelta;
  private long reservedDelta;

  /** Null unless it drains. Then the youngest request that the row had when that began. */
  private Rank drainsUpTo;

  boolean isEmpty() {
    return waiters.isEmpty() && reservations.isEmpty() && heldBack.isEmpty();
  }

  /** Null if none waits. */
  PendingRequest first() {
    return waiters.isEmpty() ? null : waiters.firstEntry().getValue();
  }

  long waitingDelta() {
    return waitingDelta;
  }

  long reservedDelta() {
    return reservedDelta;
  }

  void enqueue(PendingRequest read) {
    waiters.put(read.rank, read);
    waitingDelta += read.debit.delta();
  }

  void dequeue(PendingRequest read) {
    Require.that(waiters.remove(read.rank) != null, "only a waiter leaves a queue");
    waitingDelta -= read.debit.delta();
  }

  void reserve(PendingRequest read) {
    Require.that(reservations.put(read.rank.age(), read) == null, "an age has one reservation");
    reservedDelta += read.debit.delta();
  }

  /** Returns the read that had made the reservation, or null if there was none. */
  PendingRequest release(TransactionAge age) {
    PendingRequest read = reservations.remove(age);
    reservedDelta -= read == null ? 0 : read.debit.delta();
    return read;
  }

  /**
   * The rank beyond which the replies to credits are held back, or null if none is. They are
   * younger than all that the drain waits for, so two drains never wait for each other.
   */
  Rank barrier(RowLock lock) {
    if (drainsUpTo == null || waiters.isEmpty() || !lock.mayDrainFor(first())) {
      return null;
    }
    Rank barrier = drainsUpTo.orYounger(lock.youngestTold);
    // A debit that waits for the lock has money promised, and waits for the older holders.
    return lock.waiters == null ? barrier : barrier.orYounger(lock.waiters.youngestDebit());
  }

  void endDrain() {
    drainsUpTo = null;
  }

  /** Ends a drain whose debits are all paid, and begins one if the queue cannot be. */
  void reviewDrain(CachedRow row) {
    PendingRequest first = first();
    if (first == null || (drainsUpTo != null && drainsUpTo.isOlderThan(first.rank))) {
      endDrain();
    }
    if (first != null
        && drainsUpTo == null
        && row.lock.afterAll(row.number()) + reservedDelta + waitingDelta < first.debit.floor()) {
      drainsUpTo = waiters.lastKey().orYounger(row.lock.youngestHolder);
      if (!reservations.isEmpty()) {
        drainsUpTo = drainsUpTo.orYounger(reservations.lastEntry().getValue().rank);
      }
    }
  }
}
