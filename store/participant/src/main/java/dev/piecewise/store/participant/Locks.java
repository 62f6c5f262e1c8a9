package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Meaning;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Decides whose turn it is. A ticket gets all its rows at once or waits in all their queues.
 *
 * <p>Queues are ordered by age, so nobody starves. Deadlock across shards is broken by wound-wait
 * (Rosenkrantz et al., 1978): a younger holder in an older ticket's way is resolved at once, which
 * aborts it unless it has all its votes.
 */
final class Locks {
  private final Workspace workspace;
  private final int waitersPerKey;

  /** For so long a read lets votes be told while it waits for a holder that is overdue. */
  private final int patrolsOfCourtesy;

  private final Map<Bytes, Lock> locks = new HashMap<>();

  /** The rows whose queues have to be looked at again. */
  private final SequencedSet<Bytes> stirred = new LinkedHashSet<>();

  private boolean vacancy;

  Locks(Workspace workspace, Settings settings) {
    this.workspace = workspace;
    waitersPerKey = settings.limits().waitersPerKey();
    patrolsOfCourtesy = settings.patience().beforeRefusing() / 2;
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

  /** Whether a ticket that would hold keys wants an id which another holds. */
  boolean isClaimed(Ticket ticket) {
    if (!ticket.spansShards() || ticket.part.claim().isEmpty()) {
      return false;
    }
    Lock id = locks.get(RowKeys.id(ticket.part.claim().get().id()));
    return id != null && !id.holders.isEmpty();
  }

  boolean mayGo(Ticket ticket, long generation) {
    return ticket.isGlance() ? isCertain(ticket) : mayGo(ticket, generation, null);
  }

  /** Returns false, and does nothing, if one of the queues is full. */
  boolean enqueue(Ticket ticket) {
    for (Need need : ticket.needs) {
      Lock lock = locks.get(need.row());
      if (lock != null
          && (ticket.isGlance() ? lock.glances : lock.waiters).size() >= waitersPerKey) {
        return false;
      }
    }
    if (!ticket.spansShards()) {
      ticket.rank = youngestHolder(ticket);
    }
    for (Need need : ticket.needs) {
      if (ticket.isGlance()) {
        lockOf(need).glances.add(ticket);
      } else {
        lockOf(need).enqueue(new Lock.Party(ticket, need));
        stirred.add(need.row());
      }
    }
    return true;
  }

  void dequeue(Ticket ticket) {
    for (Need need : ticket.needs) {
      Lock lock = lockOf(need);
      if (ticket.isGlance()) {
        lock.glances.remove(ticket);
      } else {
        lock.dequeue(new Lock.Party(ticket, need));
      }
      stir(need.row(), lock);
    }
  }

  void hold(Ticket ticket, long generation) {
    for (Need need : ticket.needs) {
      Lock lock = lockOf(need);
      lock.hold(new Lock.Party(ticket, need), keyIn(need.row(), generation));
      stir(need.row(), lock);
    }
  }

  void release(Ticket ticket, boolean committed) {
    for (Need need : ticket.needs) {
      Lock lock = lockOf(need);
      lock.release(new Lock.Party(ticket, need));
      if (!committed) {
        lock.noteAbort();
      }

      stir(need.row(), lock);
    }
  }

  /**
   * Whether a read holds back a holder's vote. It does so only if it waits for attempts that are
   * older than the holder, and older than whoever waits for the holder's rows.
   */
  boolean isBehindRead(Ticket holder) {
    Ticket.Rank oldest = holder.rank;
    for (Need need : holder.needs) {
      List<Lock.Party> waiters = lockOf(need).waiters;
      if (!waiters.isEmpty() && waiters.getFirst().ticket().rank.isOlderThan(oldest)) {
        oldest = waiters.getFirst().ticket().rank;
      }
    }
    for (Need need : holder.needs) {
      Lock lock = lockOf(need);
      if (need.mode() != Need.Mode.READ && !lock.glances.isEmpty()) {
        // Or one shard that is down would stop every hot key, through the reads of each.
        boolean stuck = lock.isStuck();
        for (Ticket read : lock.glances) {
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
  boolean noteTold(Ticket holder) {
    boolean moved = false;
    holder.told = true;
    for (Need need : holder.needs) {
      Lock lock = lockOf(need);
      for (Ticket read : lock.glances) {
        moved |= read.rank.isOlderThan(holder.rank);
        read.rank = read.rank.orYounger(holder.rank);
      }
      stir(need.row(), lock);
    }
    return moved;
  }

  /** Notes that a ticket changed its rows without holding them. */
  void changed(Ticket ticket) {
    for (Need need : ticket.needs) {
      if (isInUse(need.row())) {
        stir(need.row(), locks.get(need.row()));
      }
    }
  }

  /**
   * Moves the queues on as far as they go.
   *
   * @param grant is given each waiter whose turn has come, and must dequeue it
   * @param wound is given the holders that are in an older waiter's way
   */
  void advance(long generation, Consumer<Ticket> grant, Consumer<Ticket> wound) {
    vacancy = false;
    while (!stirred.isEmpty()) {
      Bytes row = stirred.removeFirst();
      Lock lock = locks.get(row);
      if (lock != null && !lock.glances.isEmpty() && !lock.isUncertain()) {
        List.copyOf(lock.glances).stream().filter(this::isCertain).forEach(grant);
      }
      if (lock == null || lock.waiters.isEmpty()) {
        continue;
      }
      if (lock.holders.isEmpty() && lock.isShort(keyIn(row, generation))) {
        var allButCredits = lock.waiters.stream().filter(it -> !it.need().isCredit()).toList();
        grantTurns(lock, allButCredits, generation, grant);
      }
      grantTurns(lock, List.copyOf(lock.waiters), generation, grant);
      lock.endTurn();
      if (!lock.waiters.isEmpty()) {
        lock.youngerObstacles(keyIn(row, generation)).forEach(wound);
      }
    }
  }

  /**
   * When a key changes hands, everyone who can share it with the new holder comes along. Strict
   * order would let readers and adders alternate one by one, at a commit round for each.
   */
  private void grantTurns(
      Lock lock, List<Lock.Party> waiters, long generation, Consumer<Ticket> grant) {
    Lock opened = null;
    for (Lock.Party waiter : waiters) {
      if (mayGo(waiter.ticket(), generation, opened)) {
        boolean inTurn = !waiter.need().isCredit() || waiter.equals(lock.waiters.getFirst());
        grant.accept(waiter.ticket());
        opened = inTurn && waiter.ticket().spansShards() ? lock : opened;
      } else if (opened == null
          && lock.stopsQueue(waiter.need(), keyIn(waiter.need().row(), generation))) {
        return;
      }
    }
  }

  private boolean isCertain(Ticket read) {
    for (Need need : read.needs) {
      Lock lock = locks.get(need.row());
      if (lock != null && lock.isUncertain()) {
        return false;
      }
    }
    return true;
  }

  private boolean mayGo(Ticket ticket, long generation, Lock opened) {
    for (Need need : ticket.needs) {
      Lock lock = locks.get(need.row());
      if (lock == null) {
        continue;
      }
      Lock.Key key = keyIn(need.row(), generation);
      if (!lock.admits(need, key)) {
        return false;
      }
      // A ticket that will hold nothing delays nobody, so it need not mind the queue.
      if (ticket.spansShards()
          && (lock.withholds(need, key)
              || (lock != opened && lock.delaysElder(ticket, need, key)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * The rank of a ticket within one shard. It wounds none of the holders that it finds, and lets
   * pass whoever those could be waiting for elsewhere. So reads of hot keys cause no deadlocks.
   */
  private Ticket.Rank youngestHolder(Ticket ticket) {
    Ticket.Rank youngest = Ticket.Rank.OLDEST;
    for (Need need : ticket.needs) {
      for (Lock.Party holder : lockOf(need).holders) {
        if (holder.ticket().told || !ticket.isGlance()) {
          youngest = youngest.orYounger(holder.ticket().rank);
        }
      }
    }
    return youngest;
  }

  private void stir(Bytes row, Lock lock) {
    if (lock.isIdle()) {
      locks.remove(row);
    } else if (!lock.waiters.isEmpty() || !lock.glances.isEmpty()) {
      stirred.add(row);
      vacancy |= lock.holders.isEmpty();
    }
  }

  private Lock lockOf(Need need) {
    return locks.computeIfAbsent(need.row(), _ -> new Lock());
  }

  private Lock.Key keyIn(Bytes row, long generation) {
    return new Lock.Key(Meaning.number(workspace.cellIn(row)), generation);
  }
}
