package dev.piecewise.store.participant;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.ArrayList;
import java.util.List;

/**
 * The debits that {@linkplain Shard.AwaitFunds wait for money} on one row before their attempts
 * begin, and the money that is kept for those that have been told to go ahead. All of it is advice:
 * a vote still needs its {@link RowLock}, and a decline is an ordinary read.
 *
 * <p>A decline needs a moment at which no credit can have committed unseen. So once all the credits
 * in hand could not pay the queue, it <em>drains</em>: further credits are voted on and logged as
 * ever, but are not told until some debit has been declined.
 */
final class FundsQueue {

  private static final int PATROLS_RESERVED = 4;

  /** See {@link LockRequest#delta} and {@link LockRequest#least}. */
  record Debit(TransactionAge age, long delta, long least) {}

  private record Reservation(Debit debit, int patrolsLeft) {}

  /** The oldest first. */
  final List<PendingRequest> waiters = new ArrayList<>();

  private final List<Reservation> reservations = new ArrayList<>();
  private long waitingDelta;
  private long reservedDelta;

  /** Null unless it drains. The credits that are younger than this are then held back. */
  private TransactionAge drainsUpTo;

  boolean isEmpty() {
    return waiters.isEmpty() && reservations.isEmpty();
  }

  void enqueue(PendingRequest read) {
    int place = waiters.size();
    while (place > 0 && read.debit.age().compareTo(waiters.get(place - 1).debit.age()) < 0) {
      place--;
    }
    waiters.add(place, read);
    waitingDelta += read.debit.delta();
  }

  void dequeue(PendingRequest read) {
    Require.that(waiters.remove(read), "only a waiter leaves a queue");
    waitingDelta -= read.debit.delta();
  }

  /**
   * {@code worstCase} is what the row is left with if its debits commit, and none of its credits.
   */
  boolean covers(long least, long worstCase) {
    return worstCase + reservedDelta >= least;
  }

  void reserve(Debit debit) {
    release(debit.age());
    reservations.add(new Reservation(debit, PATROLS_RESERVED));
    reservedDelta += debit.delta();
  }

  void release(TransactionAge age) {
    for (int index = 0; index < reservations.size(); index++) {
      if (reservations.get(index).debit().age().equals(age)) {
        reservedDelta -= reservations.remove(index).debit().delta();
        return;
      }
    }
  }

  /** An attempt may never come. */
  void patrol() {
    reservations.replaceAll(it -> new Reservation(it.debit(), it.patrolsLeft() - 1));
    while (!reservations.isEmpty() && reservations.getFirst().patrolsLeft() == 0) {
      reservedDelta -= reservations.removeFirst().debit().delta();
    }
  }

  boolean holdsBack(PendingRequest credit) {
    return drainsUpTo != null && !waiters.isEmpty() && credit.rank.age().compareTo(drainsUpTo) > 0;
  }

  /**
   * Ends a look at the queue. A drain holds back only credits that are younger than all that it
   * waits for, so two drains never wait for each other.
   *
   * @param afterAll what the row is left with if all its holders commit
   */
  void steer(boolean declined, long afterAll, List<RowLock.Party> holders) {
    if (declined || waiters.isEmpty()) {
      drainsUpTo = null;
      return;
    }
    Debit first = waiters.getFirst().debit;
    if (drainsUpTo == null
        && afterAll + reservedDelta + waitingDelta >= first.least() + first.delta()) {
      return;
    }
    drainsUpTo = null;
    for (Reservation reservation : reservations) {
      await(reservation.debit().age());
    }
    for (RowLock.Party holder : holders) {
      if (holder.request().replySent || !holder.need().isCredit()) {
        await(holder.request().rank.age());
      }
    }
  }

  private void await(TransactionAge age) {
    if (drainsUpTo == null || age.compareTo(drainsUpTo) > 0) {
      drainsUpTo = age;
    }
  }
}
