package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides whose turn it is. A request gets all its rows at once or waits in all their queues.
 *
 * <p>Queues are ordered by age, so nobody starves. Deadlock across shards is broken by wound-wait
 * (Rosenkrantz et al., 1978): a younger holder in an older request's way is resolved at once, which
 * aborts it unless it has all its votes.
 */
final class LockManager {
  /** A writer may keep so many adds waiting at no cost. */
  private static final int FEW_ADDS = 8;

  /** Each further one is made up for by so many, which leaves adds most of a hot row's time. */
  private static final int ADDS_OWED_FOR_A_WAIT = 3;

  private final RowCache rowCache;
  private final int waitersPerKey;
  private final int mostPatrols;

  /** The rows whose queues have to be looked at again. */
  private final Deque<CachedRow> changedRows = new ArrayDeque<>();

  private boolean hasChangedRows;
  private boolean vacancy;

  LockManager(RowCache rowCache, ParticipantSettings participantSettings) {
    this.rowCache = rowCache;
    waitersPerKey = participantSettings.limits().waitersPerKey();
    mostPatrols = participantSettings.patience().beforeRefusing();
  }

  /** Whether the queue of a row with no holder has to move, before any newcomer takes the row. */
  boolean hasVacancy() {
    return vacancy;
  }

  boolean hasChangedRows() {
    return hasChangedRows;
  }

  boolean isInUse(Bytes row) {
    return rowCache.lockOf(row) != null;
  }

  /** Whether a request that would hold keys wants an id which another holds. */
  boolean isClaimed(PendingRequest request) {
    return request.spansShards()
        && request.subtransaction.claim().isPresent()
        && request.idRow().isHeld();
  }

  /**
   * Whether a request wants to hold a row alone while that is owed to adds. Each such writer stops
   * them for two commits, and a queue of writers would hold all their other keys while it waited.
   */
  boolean crowdsOutAdds(PendingRequest request) {
    for (LockRequest need : request.needs) {
      if (need.mode() == LockRequest.Mode.WRITE
          && need.cached.lock != null
          && need.cached.lock.isOwedToAdds()) {
        return request.spansShards();
      }
    }
    return false;
  }

  boolean mayGo(PendingRequest request, long generation) {
    return request.isLockFreeRead() ? isCertain(request) : mayGo(request, generation, null);
  }

  /** Returns false, and does nothing, if one of the queues is full. */
  boolean enqueue(PendingRequest request) {
    Rank youngestHolder = Rank.OLDEST;
    for (LockRequest need : request.needs) {
      RowLock lock = need.cached.lock;
      if (lock != null) {
        if (waitersLike(request, lock) >= waitersPerKey) {
          return false;
        }
        youngestHolder = youngestHolder.orYounger(lock.youngestHolder);
      }
    }
    if (!request.spansShards()) {
      // It wounds none of the holders that it finds, and lets pass whoever they may be waiting for.
      request.rank = new Rank(youngestHolder.age(), true, request.attemptId);
    }
    for (LockRequest need : request.needs) {
      RowLock lock = need.cached.openLock();
      if (request.isLockFreeRead()) {
        lock.reads = lock.reads == null ? new ReadQueue() : lock.reads;
        lock.reads.waiters.put(request.attemptId, request);
      } else {
        lock.waiters = lock.waiters == null ? new LockQueue() : lock.waiters;
        lock.waiters.add(need);
        if (need.mode() == LockRequest.Mode.ADD
            && lock.waiters.adds() > FEW_ADDS
            && lock.hasSoleWriter()) {
          lock.addsOwed = Math.min(lock.addsOwed + ADDS_OWED_FOR_A_WAIT, 2 * waitersPerKey);
        }
        markChanged(need.cached);
      }
    }
    return true;
  }

  private static int waitersLike(PendingRequest request, RowLock lock) {
    if (request.isLockFreeRead()) {
      return lock.reads == null ? 0 : lock.reads.waiters.size();
    }
    return lock.waiters == null ? 0 : lock.waiters.size();
  }

  void dequeue(PendingRequest request) {
    for (LockRequest need : request.needs) {
      if (request.isLockFreeRead()) {
        need.cached.lock.reads.waiters.remove(request.attemptId);
      } else {
        need.cached.lock.waiters.remove(need);
      }
      markChanged(need.cached);
    }
  }

  void hold(PendingRequest request, long generation) {
    for (LockRequest need : request.needs) {
      RowLock lock = need.cached.openLock();
      lock.hold(need, generation);
      if (request.replySent) {
        lock.noteTold(need);
      }
      markChanged(need.cached);
    }
  }

  /** Reads now have to wait for this holder. */
  void noteReplySent(PendingRequest holder) {
    holder.replySent = true;
    for (LockRequest need : holder.needs) {
      need.cached.lock.noteTold(need);
      markChanged(need.cached);
    }
  }

  /** Counts how late a holder is, or reviews why its vote is held back. */
  void patrol(PendingRequest holder) {
    if (holder.replySent) {
      holder.patrols = Math.min(holder.patrols + 1, mostPatrols);
      for (LockRequest need : holder.needs) {
        need.cached.lock.noteUndecided(need);
      }
    } else if (holder.heldBackIn != null) {
      changed(holder);
    }
  }

  void release(PendingRequest request) {
    for (LockRequest need : request.needs) {
      need.cached.lock.release(need);
      markChanged(need.cached);
    }
  }

  /** Has the queues of a request's rows looked at again. */
  void changed(PendingRequest request) {
    for (LockRequest need : request.needs) {
      if (need.cached.lock != null) {
        markChanged(need.cached);
      }
    }
  }

  void markChanged(CachedRow row) {
    if (row.lock.hasQueue()) {
      vacancy |= !row.lock.isHeld();
      if (!row.changed) {
        row.changed = true;
        hasChangedRows = true;
        changedRows.add(row);
      }
    } else if (!row.lock.isHeld()) {
      row.lock = null;
    }
  }

  /** Null if there is none. The caller must advance its queues, and then {@link #prune} them. */
  CachedRow nextChangedRow() {
    for (CachedRow row; (row = changedRows.poll()) != null; ) {
      row.changed = false;
      if (row.lock != null) {
        return row;
      }
    }
    hasChangedRows = false;
    vacancy = false;
    return null;
  }

  /**
   * @param grant is given each waiter whose turn has come, and must dequeue it
   * @param wound is given the holders that are in an older waiter's way
   */
  void advance(
      RowLock lock,
      long generation,
      Consumer<PendingRequest> grant,
      Consumer<PendingRequest> wound) {
    if (lock.reads != null && !lock.isUncertain()) {
      for (PendingRequest read : List.copyOf(lock.reads.waiters.values())) {
        if (isCertain(read)) {
          grant.accept(read);
        }
      }
    }
    if (lock.waiters != null) {
      grantTurns(lock, generation, grant);
      woundObstacles(lock, generation, wound);
    }
  }

  /** Drops a row's empty queues, and its lock if nothing is left. */
  void prune(CachedRow row) {
    RowLock lock = row.lock;
    if (lock.waiters != null && lock.waiters.size() == 0) {
      lock.waiters = null;
    }
    if (lock.reads != null && lock.reads.waiters.isEmpty()) {
      lock.reads = null;
    }
    if (lock.funds != null && lock.funds.isEmpty()) {
      lock.funds = null;
    }
    if (!lock.hasQueue() && !lock.isHeld()) {
      row.lock = null;
    }
  }

  /**
   * When the oldest waiter gets the row, everyone who can share it comes along. Strict order would
   * let readers and adders alternate one by one, at a commit round for each. Only credits stay
   * behind while the row is short, so that the next turn finds the money spent.
   */
  private static void grantTurns(RowLock lock, long generation, Consumer<PendingRequest> grant) {
    List<LockRequest> heads = lock.waiters.heads();
    RowLock opened = null;
    boolean oldest = true;
    for (LockRequest head : heads) {
      if (opened != null && head.isCredit() && isShort(lock)) {
        continue;
      }
      for (LockRequest need = head; need != null; need = lock.waiters.after(need)) {
        if (mayGo(need.request, generation, opened)) {
          grant.accept(need.request);
          opened = oldest && need.request.spansShards() ? lock : opened;
        } else if (!mayTake(need, generation, opened) && (opened == null || !need.isDebit())) {
          break;
        }
        oldest = false;
      }
      oldest = false;
    }
  }

  /**
   * A debit that the credits in hand would pay is seldom in a deadlock, so it wounds nobody before
   * a patrol. No holder is looked at twice for one waiter, nor again for a younger one.
   */
  private static void woundObstacles(
      RowLock lock, long generation, Consumer<PendingRequest> wound) {
    for (LockRequest head : lock.waiters.heads()) {
      boolean spares =
          head.isDebit() && lock.isHeldToAdd() && head.request.patrols == 0 && !isShort(lock);
      if (!spares && !lock.admits(head, generation)) {
        Rank rank = head.request.rank;
        for (LockRequest holder = lock.lastHolder;
            holder != null
                && (holder.comparedWith == null || rank.isOlderThan(holder.comparedWith));
            holder = holder.previousHolder) {
          holder.comparedWith = rank;
          if (!holder.request.wounded && rank.isOlderThan(holder.request.rank)) {
            wound.accept(holder.request);
          }
        }
        return;
      }
    }
  }

  private static boolean isCertain(PendingRequest read) {
    for (LockRequest need : read.needs) {
      if (need.cached.lock != null && need.cached.lock.isUncertain()) {
        return false;
      }
    }
    return true;
  }

  /** {@code opened} is a lock whose queue it may pass, or null. */
  private static boolean mayGo(PendingRequest request, long generation, RowLock opened) {
    for (LockRequest need : request.needs) {
      if (need.cached.lock != null && !mayTake(need, generation, opened)) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayTake(LockRequest need, long generation, RowLock opened) {
    RowLock lock = need.cached.lock;
    // A request that will hold nothing delays nobody, so it need not mind the queue.
    return lock.admits(need, generation)
        && (lock.waiters == null
            || lock == opened
            || !need.request.spansShards()
            || !delaysElder(need, generation));
  }

  /** Whether letting a need hold its row now would make an older one wait longer. */
  private static boolean delaysElder(LockRequest need, long generation) {
    RowLock lock = need.cached.lock;
    LockRequest.Mode wanted = need.currentMode();
    for (LockRequest elder : lock.waiters.heads()) {
      if (!elder.request.rank.isOlderThan(need.request.rank)) {
        return false;
      }
      boolean pays =
          need.isCredit() && wanted == LockRequest.Mode.ADD && elder.isDebit() && !isShort(lock);
      boolean shares =
          wanted != LockRequest.Mode.WRITE
              && wanted == elder.currentMode()
              && lock.admits(elder, generation);
      if (!pays && !shares) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether all the credits here could not pay the waiting debits. Some must then be declined, and
   * a vote to decline needs a moment with no credit pending.
   */
  private static boolean isShort(RowLock lock) {
    LockRequest first = lock.waiters.firstDebit();
    return first != null
        && first.cached.isBalance()
        && lock.afterAll(first.cached.number()) < first.floor();
  }
}
