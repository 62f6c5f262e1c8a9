package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.recovery.AttemptEvidence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether the surviving commit histories cover all that a damaged shard may have lost, and
 * gives the fence that is needed where they do not. See journal/id-fence.md.
 */
final class HistoryCoverage {
  private static final class Seen {
    boolean hasOldRows;
    boolean historyBegun;
    long gapDeadlinesBelowMillis;
    IdFence fence;
  }

  private final long deadlinesBelowMillis;
  private final Map<Integer, Seen> shards = new HashMap<>();

  /** Takes a time above the deadline of every dated id so far. */
  HistoryCoverage(long deadlinesBelowMillis) {
    this.deadlinesBelowMillis = deadlinesBelowMillis;
  }

  /** A shard's log comes before its table, and has the later fence. */
  void add(int shard, AttemptEvidence.History page, boolean isLog) {
    Seen seen = shards.computeIfAbsent(shard, _ -> new Seen());
    seen.hasOldRows |= page.hasOldRows();
    seen.historyBegun |= page.begun();
    seen.gapDeadlinesBelowMillis =
        Math.max(seen.gapDeadlinesBelowMillis, page.gapDeadlinesBelowMillis());
    if (page.fence() != null && (isLog || seen.fence == null)) {
      seen.fence = page.fence();
    }
  }

  /** The fences that survive. A damaged shard may have lost its own. */
  IdFence surviving() {
    return shards.values().stream()
        .map(it -> it.fence)
        .filter(it -> it != null)
        .reduce(IdFence.NONE, IdFence::and);
  }

  /**
   * What a damaged shard needs, if it may lack its parts of transactions that have no history.
   *
   * @param isPrefix whether it goes on from exactly the state that was read, and has not served
   *     since its loss
   */
  IdFence neededFor(int shard, SlotRange slots, boolean isPrefix) {
    if (isPrefix && shards.get(shard).historyBegun) {
      return IdFence.NONE;
    }
    long gap =
        shards.entrySet().stream()
            .filter(it -> it.getKey() != shard)
            .mapToLong(it -> gapOf(it.getValue()))
            .max()
            .orElse(0);
    return gap == 0 ? IdFence.NONE : new IdFence(true, List.of(new IdFence.Closed(slots, gap)));
  }

  /** In a table that has not served at version 3, the gap has yet to end. */
  private long gapOf(Seen seen) {
    return seen.hasOldRows && !seen.historyBegun
        ? deadlinesBelowMillis
        : seen.gapDeadlinesBelowMillis;
  }
}
