package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Keeps debits that lack money out of the lock queues of busy rows. A debit that waited there would
 * keep its credit undecided on another account, and so hold up that account's reads and debits. It
 * is refused once, and may then wait in the row's {@link FundsQueue}. See journal/floors.md.
 */
final class FundsManager {
  /** With fewer, a wait in the lock's queue is short, and cheaper than a second attempt. */
  private static final int BUSY_HOLDERS = 3;

  private final RowCache rowCache;
  private final LockManager lockManager;
  private final ParticipantSettings.Limits limits;

  /** The latest transactions that were refused or have waited. They now queue like any other. */
  private final SequencedSet<TransactionAge> met = new LinkedHashSet<>();

  /** Every row that has a queue, and some that had one at the last patrol. */
  private final SequencedSet<Bytes> rows = new LinkedHashSet<>();

  FundsManager(RowCache rowCache, LockManager lockManager, ParticipantSettings.Limits limits) {
    this.rowCache = rowCache;
    this.lockManager = lockManager;
    this.limits = limits;
  }

  /** Gives a prepare the money that was kept for it. Returns whether it should be refused. */
  boolean turnsAway(PendingRequest prepare) {
    LockRequest need = prepare.needs[0];
    for (LockRequest each : prepare.needs) {
      if (each.cached.lock != null && each.cached.lock.funds != null && each.isDebit()) {
        each.cached.lock.funds.release(prepare.rank.age());
        lockManager.stir(each.cached);
      }
    }
    RowLock lock = need.cached.lock;
    return lock != null
        && beginsItsTransaction(prepare)
        && need.isDebit()
        && (lock.funds != null || lock.holders.size() >= BUSY_HOLDERS)
        && !hasMoneyFor(need.least(), need.cached)
        && meet(prepare.rank.age());
  }

  /** No other debit could await funds. The id's part is named first, and then this one. */
  private static boolean beginsItsTransaction(PendingRequest prepare) {
    return prepare.spansShards() && prepare.slots.get(1) == prepare.slot;
  }

  /** Whether a read that awaits funds has to queue. If not, it is ready for {@link #goesAhead}. */
  boolean mustWait(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    return !hasMoneyFor(read.debit.least(), row) && !isDeclined(read.debit, row);
  }

  /** Returns false, and does nothing, if the queue is full. */
  boolean enqueue(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    if (queueOf(row).waiters.size() >= limits.waitersPerKey()) {
      return false;
    }
    queueOf(row).enqueue(read);
    lockManager.stir(row);
    return true;
  }

  void dequeue(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    row.lock.funds.dequeue(read);
    lockManager.stir(row);
  }

  /** Keeps the money for a debit whose wait is over, unless it is to be read and so declined. */
  boolean goesAhead(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    if (isDeclined(read.debit, row)) {
      return false;
    }
    meet(read.debit.age());
    if (row.lock != null) {
      queueOf(row).reserve(read.debit);
    }
    return true;
  }

  /** {@code grant} is given each waiter whose wait is over, and must dequeue it. */
  void advance(CachedRow row, Consumer<PendingRequest> grant) {
    RowLock lock = row.lock;
    FundsQueue queue = lock.funds;
    OptionalLong balance = OpEvaluator.number(row.cell());
    boolean certain = !lock.isUncertain();
    boolean declined = false;
    boolean first = true;
    for (PendingRequest read : List.copyOf(queue.waiters)) {
      boolean hopeless = certain && balance.orElse(Long.MAX_VALUE) < read.debit.least();
      // Without holders nobody waits, since the attempts that money is kept for may never come.
      if (balance.isEmpty()
          || hopeless
          || lock.holders.isEmpty()
          || (first && queue.covers(read.debit.least(), lock.worstCase(balance.getAsLong())))) {
        declined |= hopeless;
        grant.accept(read);
      } else {
        first = false;
      }
    }
    queue.steer(declined, lock.afterAll(balance.orElse(0)), lock.holders);
  }

  void patrol() {
    rows.removeIf(key -> rowCache.lockOf(key) == null || rowCache.lockOf(key).funds == null);
    for (Bytes key : rows) {
      rowCache.lockOf(key).funds.patrol();
      lockManager.stir(rowCache.inUse(key));
    }
  }

  /** Whether a newcomer need not wait. What is no number is left to the vote. */
  private static boolean hasMoneyFor(long least, CachedRow row) {
    OptionalLong balance = OpEvaluator.number(row.cell());
    if (balance.isEmpty() || row.lock == null) {
      return true;
    }
    long worstCase = row.lock.worstCase(balance.getAsLong());
    FundsQueue queue = row.lock.funds;
    return queue == null
        ? worstCase >= least
        : queue.waiters.isEmpty() && queue.covers(least, worstCase);
  }

  private static boolean isDeclined(FundsQueue.Debit debit, CachedRow row) {
    boolean certain = row.lock == null || !row.lock.isUncertain();
    return certain && OpEvaluator.number(row.cell()).orElse(Long.MAX_VALUE) < debit.least();
  }

  private FundsQueue queueOf(CachedRow row) {
    if (row.lock.funds == null) {
      row.lock.funds = new FundsQueue();
      rows.add(row.key);
    }
    return row.lock.funds;
  }

  /** Returns whether it is new. */
  private boolean meet(TransactionAge age) {
    boolean isNew = met.add(age);
    if (met.size() > limits.waitersPerKey()) {
      met.removeFirst();
    }
    return isNew;
  }
}
