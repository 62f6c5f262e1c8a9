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
  private final NavigableMap<Rank, PendingRequest> reservations = new TreeMap<>();
  final java.util.Map<dev.piecewise.machine.Bytes, PendingRequest> owners = new java.util.HashMap<>();
  final java.util.Map<dev.piecewise.machine.Bytes, NavigableMap<Rank, PendingRequest>> copies = new java.util.HashMap<>();
  final java.util.Deque<dev.piecewise.machine.Bytes> freed = new java.util.ArrayDeque<>();
  private long waitingDelta;
  private long reservedDelta;

  /** Null unless it drains. Then the youngest request that the row had when that began. */
  Rank drainsUpTo;

  boolean isEmpty() {
    return waiters.isEmpty() && reservations.isEmpty() && heldBack.isEmpty() && copies.isEmpty();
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
    owners.put(read.idElsewhere.get(), read);
    waitingDelta += read.debit.delta();
  }

  void dequeue(PendingRequest read) {
    var id = read.idElsewhere.get();
    if (owners.get(id) != read) {
      copies.get(id).remove(read.rank);
      if (copies.get(id).isEmpty()) copies.remove(id);
      return;
    }
    owners.remove(id); freed.add(id);
    Require.that(waiters.remove(read.rank) != null, "only a waiter leaves a queue");
    waitingDelta -= read.debit.delta();
  }

  void reserve(PendingRequest read) {
    Require.that(reservations.put(read.rank, read) == null, "an age has one reservation");
    owners.put(read.idElsewhere.get(), read);
    reservedDelta += read.debit.delta();
  }

  void release(PendingRequest read) {
    reservations.remove(read.rank);
    owners.remove(read.idElsewhere.get()); freed.add(read.idElsewhere.get());
    reservedDelta -= read.debit.delta();
  }

  /**
   * The rank beyond which the replies to credits are held back, or null if none is. They are
   * younger than all that the drain waits for, so two drains never wait for each other.
   */
  Rank barrier(RowLock lock) {
    return drainsUpTo != null && !waiters.isEmpty() && lock.mayDrainFor(X.QP == 0 ? first().patrols : Math.max(first().patrols, patrols))
        ? drainsUpTo.orYounger(lock.youngestTold)
        : null;
  }

  int patrols;
  void endDrain() {
    patrols = 0;
    drainsUpTo = null;
  }

  /** Ends a drain whose debits are all paid, and begins one if the queue cannot be. */
  void reviewDrain(CachedRow row) {
    PendingRequest first = first();
    if (first != null) patrols = Math.max(patrols, first.patrols);
    if (first == null || (X.END == 0 && drainsUpTo != null && drainsUpTo.isOlderThan(first.rank))) {
      endDrain();
    }
    if (first != null
        && drainsUpTo == null
        && (first.patrols >= X.TRIG || row.lock.afterAll(row.number()) + reservedDelta + waitingDelta < first.debit.floor())) {
      if (X.BAR == 1) { drainsUpTo = row.lock.youngestTold.orYounger(first.rank); return; }
      drainsUpTo = waiters.lastKey().orYounger(row.lock.youngestHolder);
      if (!reservations.isEmpty()) {
        drainsUpTo = drainsUpTo.orYounger(reservations.lastEntry().getValue().rank);
      }
    }
  }
}
