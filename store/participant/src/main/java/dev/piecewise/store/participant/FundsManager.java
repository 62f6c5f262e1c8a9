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
  private static final int PATROLS_RESERVED = 4;

  private final LockManager lockManager;
  private final ShardAdmission shardAdmission;
  private final FundsPlaces places;
  private final int waitersPerKey;

  /** The reads that have money reserved. They stay admitted, and so keep their rows cached. */
  private final Map<AttemptId, PendingRequest> reservations = new LinkedHashMap<>();

  FundsManager(
      LockManager lockManager, ShardAdmission shardAdmission, ParticipantSettings participantSettings) {
    this.lockManager = lockManager;
    this.shardAdmission = shardAdmission;
    // For as long as a coordinator is trusted to go on with its attempt.
    places = new FundsPlaces(participantSettings.patience().beforeResolving());
    waitersPerKey = participantSettings.limits().waitersPerKey();
  }

  /** Whether it keeps money or a place, which only patrols may end. */
  boolean hasReservations() {
    return !reservations.isEmpty() || !places.isEmpty();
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
        long ahead = queue == null || release(row, prepare.rank.age()) ? 0 : queue.waitingDelta();
        fallsShort |=
            !covers(row, need.least() - ahead)
                && (queue != null || !lockManager.mayGo(prepare, generation));
      }
    }
    return fallsShort;
  }

  /** A decline is true for every copy, and keeps no money from anyone. */
  FundsPlaces.Found placeOf(PendingRequest read) {
    return isDeclined(read) ? FundsPlaces.Found.OWN : places.find(read);
  }

  /** Whether a read that awaits funds has to queue. If not, it is ready for {@link #tryToReserve}. */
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
    places.enterQueue(read);
    queueOf(row).enqueue(read);
    lockManager.markChanged(row);
    return true;
  }

  void dequeue(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    row.lock.funds.dequeue(read);
    places.leaveQueue(read);
    lockManager.markChanged(row);
  }

  /** Whether a debit is false, whichever attempts have committed. It is then simply read. */
  static boolean isDeclined(PendingRequest read) {
    CachedRow row = read.needs[0].cached;
    long least = read.debit.least();
    return row.isBalance()
        && (row.lock == null ? row.number() < least : row.lock.isSurelyBelow(row.number(), least));
  }

  /**
   * Ends the wait of a debit. Returns false if it is declined. Otherwise this keeps its money, and
   * finishes its read in due course.
   */
  boolean tryToReserve(PendingRequest read) {
    places.noteAnswer(read);
    if (isDeclined(read)) {
      return false;
    }
    CachedRow row = read.needs[0].cached;
    FundsQueue queue = queueOf(row);
    release(row, read.rank.age());
    queue.reserve(read);
    read.patrols = 0;
    reservations.put(read.attemptId, read);
    return true;
  }

  /** No attempt will come for the money of this read, if it has any. */
  void abandon(AttemptId attemptId) {
    PendingRequest read = reservations.isEmpty() ? null : reservations.get(attemptId);
    if (read != null) {
      places.giveUp(read);
      release(read.needs[0].cached, read.rank.age());
    }
  }

  /** {@code grant} is given each waiter whose wait is over, and must dequeue it. */
  void advance(CachedRow row, Consumer<PendingRequest> grant) {
    FundsQueue queue = row.lock.funds;
    for (PendingRequest first; (first = queue.first()) != null; ) {
      if (covers(row, first.debit.least())) {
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
    if (hasReservations()) {
      places.patrol();
      for (PendingRequest read : List.copyOf(reservations.values())) {
        if (++read.patrols >= PATROLS_RESERVED) {
          release(read.needs[0].cached, read.rank.age());
        }
      }
    }
  }

  /** Returns whether there was such a reservation. */
  private boolean release(CachedRow row, TransactionAge age) {
    PendingRequest read = row.lock.funds.release(age);
    if (read != null) {
      reservations.remove(read.attemptId);
      lockManager.markChanged(row);
      shardAdmission.finish(read);
    }
    return read != null;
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
