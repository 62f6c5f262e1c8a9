package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  private final Map<Bytes, RowLock> locks = new HashMap<>();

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
    return locks.containsKey(row);
  }

  /** Whether a request that would hold keys wants an id which another holds. */
  boolean isClaimed(PendingRequest pendingRequest) {
    if (!pendingRequest.spansShards() || pendingRequest.subtransaction.claim().isEmpty()) {
      return false;
    }
    RowLock id = locks.get(RowKeys.id(pendingRequest.subtransaction.claim().get().id()));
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
      RowLock rowLock = locks.get(lockRequest.row());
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
        lockOf(lockRequest).waitingReads.add(pendingRequest);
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
      stir(lockRequest.row(), rowLock);
    }
  }

  void hold(PendingRequest pendingRequest, long generation) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockOf(lockRequest);
      rowLock.hold(
          new RowLock.Party(pendingRequest, lockRequest), keyIn(lockRequest.row(), generation));
      stir(lockRequest.row(), rowLock);
    }
  }

  void release(PendingRequest pendingRequest, boolean committed) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = lockOf(lockRequest);
      rowLock.release(new RowLock.Party(pendingRequest, lockRequest));
      if (!committed) {
        rowLock.noteAbort();
      }

      stir(lockRequest.row(), rowLock);
    }
  }

  /**
   * Whether a read holds back a holder's vote. It does so only if it waits for attempts that are
   * older than the holder, and older than whoever waits for the holder's rows.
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
      stir(lockRequest.row(), rowLock);
    }
    return moved;
  }

  /** Notes that a request changed its rows without holding them. */
  void changed(PendingRequest pendingRequest) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      if (isInUse(lockRequest.row())) {
        stir(lockRequest.row(), locks.get(lockRequest.row()));
      }
    }
  }

  /**
   * Moves the queues on as far as they go.
   *
   * @param grant is given each waiter whose turn has come, and must dequeue it
   * @param wound is given the holders that are in an older waiter's way
   */
  void advance(long generation, Consumer<PendingRequest> grant, Consumer<PendingRequest> wound) {
    vacancy = false;
    while (!stirred.isEmpty()) {
      Bytes row = stirred.removeFirst();
      RowLock rowLock = locks.get(row);
      if (rowLock != null && !rowLock.waitingReads.isEmpty() && !rowLock.isUncertain()) {
        List.copyOf(rowLock.waitingReads).stream().filter(this::isCertain).forEach(grant);
      }
      if (rowLock == null || rowLock.waiters.isEmpty()) {
        continue;
      }
      if (rowLock.holders.isEmpty() && rowLock.isShort(keyIn(row, generation))) {
        var allButCredits = rowLock.waiters.stream().filter(it -> !it.need().isCredit()).toList();
        grantTurns(rowLock, allButCredits, generation, grant);
      }
      grantTurns(rowLock, List.copyOf(rowLock.waiters), generation, grant);
      rowLock.endTurn();
      if (!rowLock.waiters.isEmpty()) {
        rowLock.youngerObstacles(keyIn(row, generation)).forEach(wound);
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
          && rowLock.stopsQueue(waiter.need(), keyIn(waiter.need().row(), generation))) {
        return;
      }
    }
  }

  private boolean isCertain(PendingRequest read) {
    for (LockRequest lockRequest : read.needs) {
      RowLock rowLock = locks.get(lockRequest.row());
      if (rowLock != null && rowLock.isUncertain()) {
        return false;
      }
    }
    return true;
  }

  private boolean mayGo(PendingRequest pendingRequest, long generation, RowLock opened) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      RowLock rowLock = locks.get(lockRequest.row());
      if (rowLock == null) {
        continue;
      }
      RowLock.Key key = keyIn(lockRequest.row(), generation);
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

  private void stir(Bytes row, RowLock rowLock) {
    if (rowLock.isIdle()) {
      locks.remove(row);
    } else if (!rowLock.waiters.isEmpty() || !rowLock.waitingReads.isEmpty()) {
      stirred.add(row);
      vacancy |= rowLock.holders.isEmpty();
    }
  }

  private RowLock lockOf(LockRequest lockRequest) {
    return locks.computeIfAbsent(lockRequest.row(), _ -> new RowLock());
  }

  private RowLock.Key keyIn(Bytes row, long generation) {
    return new RowLock.Key(OpEvaluator.number(rowCache.cellIn(row)), generation);
  }
}
