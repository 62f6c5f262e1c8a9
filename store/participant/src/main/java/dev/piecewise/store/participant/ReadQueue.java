package dev.piecewise.store.participant;

import dev.piecewise.store.contracts.shard.AttemptId;
import java.util.LinkedHashMap;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The reads that wait for one row to be certain. They take no turn, and keep nobody from voting.
 * They do hold back the replies to votes: see {@link DeferredVoteReplies}.
 */
final class ReadQueue {
  /** In the order of their arrival. */
  final SequencedMap<AttemptId, PendingRequest> waiters = new LinkedHashMap<>();

  final NavigableMap<Rank, PendingRequest> heldBack = new TreeMap<>();

  /**
   * The rank beyond which replies are held back, or null if none is. That of the youngest attempt
   * which the first read waits for serves them all, since each comes to be the first.
   */
  Rank barrier(RowLock lock) {
    if (waiters.isEmpty()) {
      return null;
    }
    PendingRequest first = waiters.firstEntry().getValue();
    if (!lock.mayDrainFor(first.patrols)) {
      return null;
    }
    Rank youngest = Rank.OLDEST;
    for (LockRequest need : first.needs) {
      youngest = youngest.orYounger(need.cached.lock.youngestTold);
    }
    return youngest;
  }
}
