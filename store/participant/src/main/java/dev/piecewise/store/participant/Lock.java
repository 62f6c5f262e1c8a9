package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import java.util.ArrayList;
import java.util.List;

/** Who holds one row, and who waits for it. */
final class Lock {
  /** A ticket, with its need of this row. */
  record Party(Ticket ticket, Need need) {}

  final List<Party> holders = new ArrayList<>();

  /** The oldest first. */
  final List<Party> waiters = new ArrayList<>();

  /** What all the holders have in common, while there are any. */
  private Need.Mode mode;

  private long generation;

  /** Whether a need can join the holders, on a key that is as {@code cell} without them. */
  boolean admits(Need need, Cell cell, long currentGeneration) {
    if (holders.isEmpty()) {
      return true;
    }
    return need.modeOn(cell) == mode
        && switch (mode) {
          case READ -> true;
          // Versions would depend on the order in which adds of different generations commit.
          case ADD -> generation == currentGeneration && keepsEveryFloor(need, cell);
          case WRITE -> false;
        };
  }

  void hold(Party party, Cell cell, long votedInGeneration) {
    holders.add(party);
    mode = party.need().modeOn(cell);
    generation = votedInGeneration;
  }

  void enqueue(Party party) {
    int place = waiters.size();
    while (place > 0 && party.ticket().rank.isOlderThan(waiters.get(place - 1).ticket().rank)) {
      place--;
    }
    waiters.add(place, party);
  }

  boolean isIdle() {
    return holders.isEmpty() && waiters.isEmpty();
  }

  /** Escrow: an add's worst case is that every other debit commits before it, and no credit. */
  private boolean keepsEveryFloor(Need newcomer, Cell cell) {
    long afterAllDebits = Meaning.number(cell).orElseThrow() + newcomer.debit();
    long required = newcomer.least() + newcomer.debit();
    for (Party holder : holders) {
      afterAllDebits += holder.need().debit();
      required = Math.max(required, holder.need().least() + holder.need().debit());
    }
    return afterAllDebits >= required;
  }
}
