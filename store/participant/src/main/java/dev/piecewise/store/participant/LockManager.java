package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Decides whose turn it is. A request gets all its rows at once or waits in all their queues.
 *
 * <p>Queues are ordered by age, so nobody starves. Deadlock across shards is broken by wound-wait
 * (Rosenkrantz et al., 1978): a younger holder in an older request's way is resolved at once, which
 * aborts it unless it has all its votes.
 */
final class LockManager {
  private final RowCache rowCache;
  private final int waitersPerKey;

  /** For so long a read lets votes be told while it waits for a holder that is overdue. */
  private final int patrolsOfCourtesy;

  /** The rows whose queues have to be looked at again. */
  private final SequencedSet<Bytes> stirred = new LinkedHashSet<>();

  private boolean vacancy;

  LockManager(RowCache rowCache, ParticipantSettings participantSettings) {
    this.rowCache = rowCache;
    waitersPerKey = participantSettings.limits().waitersPerKey();
    patrolsOfCourtesy = participantSettings.patience().beforeRefusing() / 2;
  }

  /** Whether the queue of a row with no holder has to move, before any newcomer takes the row. */
  boolean hasVacancy() {
    return vacancy;
  }

  /** Whether some queue has to be looked at again. */
  boolean isStirred() {
    return !stirred.isEmpty();
  }

  boolean isInUse(Bytes row) {
    return rowCache.lockOf(row) != null;
  }

  /** Whether a request that would hold keys wants an id which another holds. */
  boolean isClaimed(PendingRequest pendingRequest) {
    if (!pendingRequest.spansShards() || pendingRequest.subtransaction.claim().isEmpty()) {
      return false;
    }
    RowLock id = pendingRequest.idRow().lock;
    return id != null && !id.holders.isEmpty();
  }

  boolean mayGo(PendingRequest pendingRequest, long generation) {
    return pendingRequest.isLockFreeRead()
        ? isCertain(pendingRequest)
        : mayGo(pendingRequest, generation, null);
  }

  /** Returns false, and does nothing, if one of the queues is full. */
  boolean enqueue(PendingRequest pendingRequest) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockRequest.cached.lock;
      if (rowLock != null
          && (pendingRequest.isLockFreeRead() ? rowLock.waitingReads : rowLock.waiters).size()
              >= waitersPerKey) {
        return false;
      }
    }
    if (!pendingRequest.spansShards()) {
      pendingRequest.rank = youngestHolder(pendingRequest);
    }
    for (LockRequest lockRequest : pendingRequest.needs) {
      if (pendingRequest.isLockFreeRead()) {
        lockOf(lockRequest).enqueueRead(pendingRequest);
      } else {
        lockOf(lockRequest).enqueue(new RowLock.Party(pendingRequest, lockRequest));
        stirred.add(lockRequest.row());
      }
    }
    return true;
  }

  /** Names those of a request's keys that others hold. */
  void forEachHeldKey(PendingRequest pendingRequest, Consumer<Bytes> action) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      if (!lockOf(lockRequest).holders.isEmpty()) {
        action.accept(RowKeys.keyIn(lockRequest.row()));
      }
    }
  }

  void dequeue(PendingRequest pendingRequest) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockOf(lockRequest);
      if (pendingRequest.isLockFreeRead()) {
        rowLock.waitingReads.remove(pendingRequest);
      } else {
        rowLock.dequeue(new RowLock.Party(pendingRequest, lockRequest));
      }
      stir(lockRequest.cached);
    }
  }

  void hold(PendingRequest pendingRequest, long generation) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockOf(lockRequest);
      rowLock.hold(
          new RowLock.Party(pendingRequest, lockRequest), keyIn(lockRequest.cached, generation));
      stir(lockRequest.cached);
    }
  }

  void release(PendingRequest pendingRequest, boolean committed) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockOf(lockRequest);
      rowLock.release(new RowLock.Party(pendingRequest, lockRequest));
      if (!committed) {
        rowLock.noteAbort();
      }

      stir(lockRequest.cached);
    }
  }

  /**
   * Whether a read or a {@link FundsQueue} holds back a holder's vote. It does so only if it waits
   * for attempts that are older than the holder, and older than whoever waits for the holder's
   * rows.
   */
  boolean isBehindRead(PendingRequest holder) {
    PendingRequest.Rank oldest = holder.rank;
    for (LockRequest lockRequest : holder.needs) {
      List<RowLock.Party> waiters = lockOf(lockRequest).waiters;
      if (!waiters.isEmpty() && waiters.getFirst().request().rank.isOlderThan(oldest)) {
        oldest = waiters.getFirst().request().rank;
      }
    }
    for (LockRequest lockRequest : holder.needs) {
      RowLock rowLock = lockOf(lockRequest);
      if (lockRequest.isCredit()
          && rowLock.funds != null
          && oldest.equals(holder.rank)
          && rowLock.funds.holdsBack(holder)
          && !rowLock.isStuck()) {
        return true;
      }
      if (lockRequest.mode() != LockRequest.Mode.READ && !rowLock.waitingReads.isEmpty()) {
        // Or one shard that is down would stop every hot key, through the reads of each.
        boolean stuck = rowLock.isStuck();
        for (PendingRequest read : rowLock.waitingReads) {
          if (read.rank.isOlderThan(oldest) && (!stuck || read.patrols >= patrolsOfCourtesy)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * Reads now have to wait for this holder, so they may hold back none that is older. Returns
   * whether that is news to any of them.
   */
  boolean noteReplySent(PendingRequest holder) {
    boolean moved = false;
    holder.replySent = true;
    for (LockRequest lockRequest : holder.needs) {
      RowLock rowLock = lockOf(lockRequest);
      for (PendingRequest read : rowLock.waitingReads) {
        moved |= read.rank.isOlderThan(holder.rank);
        read.rank = read.rank.orYounger(holder.rank);
      }
      stir(lockRequest.cached);
    }
    return moved;
  }

  /** Notes that a request changed its rows without holding them. */
  void changed(PendingRequest pendingRequest) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      if (lockRequest.cached.lock != null) {
        stir(lockRequest.cached);
      }
    }
  }

  /**
   * Moves the queues on as far as they go.
   *
   * @param grant is given each waiter whose turn has come, and must dequeue it
   * @param wound is given the holders that are in an older waiter's way
   * @param fund is given each row on which debits await funds
   */
  void advance(
      long generation,
      Consumer<PendingRequest> grant,
      Consumer<PendingRequest> wound,
      Consumer<CachedRow> fund) {
    vacancy = false;
    while (!stirred.isEmpty()) {
      Bytes row = stirred.removeFirst();
      RowLock rowLock = rowCache.lockOf(row);
      if (rowLock != null && !rowLock.waitingReads.isEmpty() && !rowLock.isUncertain()) {
        List.copyOf(rowLock.waitingReads).stream().filter(this::isCertain).forEach(grant);
      }
      if (rowLock != null && rowLock.isAwaitedForFunds()) {
        fund.accept(rowCache.inUse(row));
      }
      if (rowLock == null || rowLock.waiters.isEmpty()) {
        continue;
      }
      CachedRow cached = rowCache.inUse(row);
      if (rowLock.holders.isEmpty() && rowLock.isShort(keyIn(cached, generation))) {
        var allButCredits = rowLock.waiters.stream().filter(it -> !it.need().isCredit()).toList();
        grantTurns(rowLock, allButCredits, generation, grant);
      }
      grantTurns(rowLock, List.copyOf(rowLock.waiters), generation, grant);
      rowLock.endTurn();
      if (!rowLock.waiters.isEmpty()) {
        rowLock.youngerObstacles(keyIn(cached, generation)).forEach(wound);
      }
    }
  }

  /**
   * When a key changes hands, everyone who can share it with the new holder comes along. Strict
   * order would let readers and adders alternate one by one, at a commit round for each.
   */
  private void grantTurns(
      RowLock rowLock,
      List<RowLock.Party> waiters,
      long generation,
      Consumer<PendingRequest> grant) {
    RowLock opened = null;
    for (RowLock.Party waiter : waiters) {
      if (mayGo(waiter.request(), generation, opened)) {
        boolean inTurn = !waiter.need().isCredit() || waiter.equals(rowLock.waiters.getFirst());
        grant.accept(waiter.request());
        opened = inTurn && waiter.request().spansShards() ? rowLock : opened;
      } else if (opened == null
          && rowLock.stopsQueue(waiter.need(), keyIn(waiter.need().cached, generation))) {
        return;
      }
    }
  }

  private boolean isCertain(PendingRequest read) {
    for (LockRequest lockRequest : read.needs) {
      RowLock rowLock = lockRequest.cached.lock;
      if (rowLock != null && rowLock.isUncertain()) {
        return false;
      }
    }
    return true;
  }

  private boolean mayGo(PendingRequest pendingRequest, long generation, RowLock opened) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockRequest.cached.lock;
      if (rowLock == null) {
        continue;
      }
      RowLock.Key key = keyIn(lockRequest.cached, generation);
      if (!rowLock.admits(lockRequest, key)) {
        return false;
      }
      // A request that will hold nothing delays nobody, so it need not mind the queue.
      if (pendingRequest.spansShards()
          && (rowLock.withholds(lockRequest, key)
              || (rowLock != opened && rowLock.delaysElder(pendingRequest, lockRequest, key)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The rank of a request within one shard. It wounds none of the holders that it finds, and lets
   * pass whoever those could be waiting for elsewhere. So reads of hot keys cause no deadlocks.
   */
  private PendingRequest.Rank youngestHolder(PendingRequest pendingRequest) {
    PendingRequest.Rank youngest = PendingRequest.Rank.OLDEST;
    for (LockRequest lockRequest : pendingRequest.needs) {
      for (RowLock.Party holder : lockOf(lockRequest).holders) {
        if (holder.request().replySent || !pendingRequest.isLockFreeRead()) {
          youngest = youngest.orYounger(holder.request().rank);
        }
      }
    }
    return youngest;
  }

  void stir(CachedRow row) {
    RowLock rowLock = row.lock;
    if (rowLock.funds != null && rowLock.funds.isEmpty()) {
      rowLock.funds = null;
    }
    if (rowLock.isIdle()) {
      row.lock = null;
    } else if (!rowLock.waiters.isEmpty()
        || !rowLock.waitingReads.isEmpty()
        || rowLock.isAwaitedForFunds()) {
      stirred.add(row.key);
      vacancy |= rowLock.holders.isEmpty();
    }
  }

  private static RowLock lockOf(LockRequest lockRequest) {
    CachedRow row = lockRequest.cached;
    if (row.lock == null) {
      row.lock = new RowLock();
    }
    return row.lock;
  }

  private static RowLock.Key keyIn(CachedRow row, long generation) {
    return new RowLock.Key(OpEvaluator.number(row.cell()), generation);
  }
}
