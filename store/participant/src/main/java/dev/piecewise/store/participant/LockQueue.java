package dev.piecewise.store.participant;

import dev.piecewise.machine.Require;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The requests that wait to vote on one row. Reads, writes, credits and debits each have a lane, in
 * the order of their ranks. So whose turn it is can be told from the first of each lane.
 */
final class LockQueue {
  private final NavigableMap<Rank, LockRequest> reads = new TreeMap<>();
  private final NavigableMap<Rank, LockRequest> writes = new TreeMap<>();
  private final NavigableMap<Rank, LockRequest> credits = new TreeMap<>();
  private final NavigableMap<Rank, LockRequest> debits = new TreeMap<>();
  private long sumOfAdds;
  private long sumOfDebits;

  int size() {
    return reads.size() + writes.size() + credits.size() + debits.size();
  }

  boolean hasWrites() {
    return !writes.isEmpty();
  }

  int adds() {
    return credits.size() + debits.size();
  }

  long delta() {
    return sumOfAdds;
  }

  long debits() {
    return sumOfDebits;
  }

  void add(LockRequest need) {
    Require.that(laneOf(need).put(need.request.rank, need) == null, "no two waiters rank alike");
    sumOfAdds += need.delta();
    sumOfDebits += need.debit();
  }

  void remove(LockRequest need) {
    Require.that(laneOf(need).remove(need.request.rank) != null, "only a waiter leaves a queue");
    sumOfAdds -= need.delta();
    sumOfDebits -= need.debit();
  }

  /** The first of each lane, the oldest of them first. */
  List<LockRequest> heads() {
    var heads = new ArrayList<LockRequest>(4);
    addHead(reads, heads);
    addHead(writes, heads);
    addHead(credits, heads);
    addHead(debits, heads);
    heads.sort((one, other) -> one.request.rank.compareTo(other.request.rank));
    return heads;
  }

  /** Null if none waits. */
  LockRequest firstDebit() {
    return debits.isEmpty() ? null : debits.firstEntry().getValue();
  }

  /** {@link Rank#OLDEST} if none waits. */
  Rank youngestDebit() {
    return debits.isEmpty() ? Rank.OLDEST : debits.lastKey();
  }

  /** The next in the lane of a need, which may have left it; or null. */
  LockRequest after(LockRequest need) {
    Map.Entry<Rank, LockRequest> next = laneOf(need).higherEntry(need.request.rank);
    return next == null ? null : next.getValue();
  }

  private static void addHead(NavigableMap<Rank, LockRequest> lane, List<LockRequest> heads) {
    if (!lane.isEmpty()) {
      heads.add(lane.firstEntry().getValue());
    }
  }

  private NavigableMap<Rank, LockRequest> laneOf(LockRequest need) {
    return switch (need.mode()) {
      case READ -> reads;
      case WRITE -> writes;
      case APPEND -> credits;
      case ADD -> need.isCredit() ? credits : debits;
    };
  }
}
