package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.TransactionAge;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Keeps debits that lack money out of the lock queues. A debit that waited there would keep its
 * credit undecided on another account, and so hold up that account's reads and debits. It is
 * refused, and then waits in the row's {@link FundsQueue}. See journal/floors.md.
 */
final class FundsManager {
  /** An attempt may never come for its money. */
  private static final int PATROLS_RESERVED = X.RES;

  private final LockManager lockManager;
  private final ShardAdmission shardAdmission;
  private final int waitersPerKey;

  /** The reads that have money reserved. They stay admitted, and so keep their rows cached. */
  private final Map<AttemptId, PendingRequest> reservations = new LinkedHashMap<>();

  FundsManager(
      LockManager lockManager, ShardAdmission shardAdmission, ParticipantSettings.Limits limits) {
    this.lockManager = lockManager;
    this.shardAdmission = shardAdmission;
    waitersPerKey = limits.waitersPerKey();
  }

  enum Place { READY, QUEUED, BEHIND_ITS_TWIN, SERVED, REPEATED, FULL }

  private static final class Served { TransactionAge age; AttemptId read; int patrols; }
  private final java.util.SequencedMap<dev.piecewise.machine.Bytes, Served> served = new LinkedHashMap<>();

  boolean needsPatrols() {
    return !reservations.isEmpty() || !served.isEmpty();
  }

  void noteServed(PendingRequest read) {
    var s = new Served(); s.age = read.rank.age(); s.read = read.attemptId;
    served.putLast(read.idElsewhere.get(), s);
  }

  Place place(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    FundsQueue queue = row.lock == null ? null : row.lock.funds;
    PendingRequest twin = queue == null ? null : queue.owners.get(read.idElsewhere.get());
    if (twin != null && twin.attemptId.equals(read.attemptId)) {
      return Place.REPEATED;
    }
    if (twin != null && X.JOIN == 0) return Place.SERVED;
    if (twin != null) {
      queue.copies.computeIfAbsent(read.idElsewhere.get(), _ -> new TreeMap<>()).put(read.rank, read);
      return Place.BEHIND_ITS_TWIN;
    }
    if (isDeclined(read)) return Place.READY;
    Served s = served.get(read.idElsewhere.get());
    if (s != null && (!s.age.equals(read.rank.age()) || s.read.equals(read.attemptId))) return Place.SERVED;
    return !mustWait(read) ? Place.READY : enqueue(read) ? Place.QUEUED : Place.FULL;
  }

  PendingRequest nextFreedCopy(CachedRow row) {
    FundsQueue queue = row.lock.funds;
    for (dev.piecewise.machine.Bytes id; (id = queue.freed.peek()) != null; queue.freed.remove()) {
      var copies = queue.copies.get(id);
      if (copies != null && !queue.owners.containsKey(id)) return copies.firstEntry().getValue();
    }
    return null;
  }

  /** How many debits await funds on rows that have money reserved. */
  int waitersBehindReservations() {
    return reservations.values().stream()
        .collect(
            Collectors.toMap(
                read -> read.needs[0].row(),
                read -> read.needs[0].cached.lock.funds.waiters.size(),
                Math::max,
                TreeMap::new))
        .values()
        .stream()
        .mapToInt(Integer::intValue)
        .sum();
  }

  /**
   * Gives a prepare the money that was reserved for it. Returns whether one of its debits would
   * still have to wait for money, or would take that of another.
   */
  boolean redeemAndFallShort(PendingRequest prepare, long generation) {
    boolean fallsShort = false;
    for (LockRequest need : prepare.needs) {
      CachedRow row = need.cached;
      if (row.lock != null && need.isDebit()) {
        FundsQueue queue = row.lock.funds;
        long ahead = queue == null || redeem(row, prepare) ? 0 : queue.waitingDelta();
        fallsShort |=
            !covers(row, need.least() - ahead)
                && (queue != null || !lockManager.mayGo(prepare, generation));
      }
    }
    return fallsShort;
  }

  /** Whether a read that awaits funds has to queue. If not, it is ready for {@link #reserve}. */
  boolean mustWait(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    long ahead = row.lock == null || row.lock.funds == null ? 0 : row.lock.funds.waitingDelta();
    return !covers(row, read.debit.least() - ahead) && !isDeclined(read);
  }

  /** Returns false, and does nothing, if the queue is full. */
  boolean enqueue(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    if (queueOf(row).waiters.size() >= waitersPerKey) {
      return false;
    }
    queueOf(row).enqueue(read);
    lockManager.markChanged(row);
    return true;
  }

  void dequeue(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    row.lock.funds.dequeue(read);
    lockManager.markChanged(row);
  }

  /** Whether a debit is false, whichever attempts have committed. It is then simply read. */
  static boolean isDeclined(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    long least = read.debit.least();
    return row.isBalance()
        && (row.lock == null ? row.number() < least : row.lock.isSurelyBelow(row.number(), least));
  }

  /** Keeps the money for a debit whose wait is over, and finishes its read in due course. */
  void reserve(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    FundsQueue queue = queueOf(row);
    queue.reserve(read);
    read.patrols = 0;
    reservations.put(read.attemptId, read);
  }

  /** {@code grant} is given each waiter whose wait is over, and must dequeue it. */
  void advance(CachedRow row, Consumer<PendingRequest> grant) {
    FundsQueue queue = row.lock.funds;
    for (PendingRequest first; (first = queue.first()) != null; ) {
      if (covers(row, first.debit.least())) {
        if (row.lock.reads != null && !row.lock.reads.waiters.isEmpty() && row.lock.reads.waiters.firstEntry().getValue().patrols >= dev.piecewise.store.contracts.shard.Y.F) break;
        grant.accept(first);
      } else if (isDeclined(first)) {
        queue.waiters.values().stream().filter(FundsManager::isDeclined).toList().forEach(grant);
        queue.endDrain();
      } else {
        break;
      }
    }
    queue.reviewDrain(row);
  }

  void patrol() {
    if (!served.isEmpty()) served.values().removeIf(it -> ++it.patrols >= X.SERVED);
    if (!reservations.isEmpty()) {
      for (PendingRequest read : List.copyOf(reservations.values())) {
        if (++read.patrols >= PATROLS_RESERVED) {
          release(read);
        }
      }
    }
  }

  private boolean redeem(CachedRow row, PendingRequest prepare) {
    var id = prepare.subtransaction.claim().map(it -> it.id()).or(() -> prepare.idElsewhere);
    PendingRequest read = id.map(row.lock.funds.owners::get).orElse(null);
    if (read == null || !reservations.containsKey(read.attemptId)) return false;
    noteServed(read);
    release(read);
    return true;
  }

  private void release(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    row.lock.funds.release(read);
    reservations.remove(read.attemptId);
    lockManager.markChanged(row);
    shardAdmission.finish(read);
  }

  /**
   * Whether so much is left of the money that is promised. What is no balance is left to a vote.
   */
  private static boolean covers(CachedRow row, long least) {
    RowLock lock = row.lock;
    if (!row.isBalance() || lock == null) {
      return true;
    }
    long reserved = lock.funds == null ? 0 : lock.funds.reservedDelta();
    return lock.worstCase(row.number()) + reserved >= least;
  }

  private static FundsQueue queueOf(CachedRow row) {
    RowLock lock = row.openLock();
    if (lock.funds == null) {
      lock.funds = new FundsQueue();
    }
    return lock.funds;
  }
}
