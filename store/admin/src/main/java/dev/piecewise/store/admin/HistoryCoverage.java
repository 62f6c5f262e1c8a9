package dev.piecewise.store.admin;

import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.AttemptEvidence.CopyRow;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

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
    long copiedDeadlinesBelowMillis;
    final Set<CopyRow> copyRows = EnumSet.noneOf(CopyRow.class);

    boolean isUnfinishedSplit() {
      return copyRows.contains(CopyRow.CHUNK) && !copyRows.contains(CopyRow.OWNERSHIP);
    }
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
    seen.copiedDeadlinesBelowMillis =
        Math.max(seen.copiedDeadlinesBelowMillis, page.copiedDeadlinesBelowMillis());
    seen.copyRows.addAll(page.copyRows());
    if (page.fence() != null && (isLog || seen.fence == null)) {
      seen.fence = page.fence();
    }
  }

  /** The shard will go on from its unfinished copy. */
  void keepsCopy(int shard) {
    shards.computeIfAbsent(shard, _ -> new Seen()).copyRows.add(CopyRow.TORN);
  }

  /** Whether its table has some of a split's chunks, and not the last. */
  boolean isUnfinishedSplit(int shard) {
    return shards.containsKey(shard) && shards.get(shard).isUnfinishedSplit();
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
   * @param mayHaveLostAParent whether any shard has no rows that can be relied on
   */
  IdFence neededFor(int shard, SlotRange slots, boolean isPrefix, boolean mayHaveLostAParent) {
    long gap = isPrefix && shards.get(shard).historyBegun ? 0 : mostBeside(shard, this::gapOf);
    long bound = Math.max(gap, mostBeside(shard, it -> copyGapOf(it, mayHaveLostAParent)));
    return bound == 0
        ? IdFence.NONE
        : new IdFence(gap != 0, List.of(new IdFence.Closed(slots, bound)));
  }

  private long mostBeside(int shard, ToLongFunction<Seen> bound) {
    return shards.entrySet().stream()
        .filter(it -> it.getKey() != shard)
        .map(Map.Entry::getValue)
        .mapToLong(bound)
        .max()
        .orElse(0);
  }

  /**
   * A copy gets its keys before its history. A split's child keeps an unfinished one only if its
   * parent has lost the rows, and otherwise that parent has the history.
   */
  private long copyGapOf(Seen seen, boolean mayHaveLostAParent) {
    boolean isAdopted = mayHaveLostAParent && seen.isUnfinishedSplit();
    return isAdopted || seen.copyRows.contains(CopyRow.TORN)
        ? deadlinesBelowMillis
        : seen.copiedDeadlinesBelowMillis;
  }

  /** In a table that has not served at version 3, the gap has yet to end. */
  private long gapOf(Seen seen) {
    return seen.hasOldRows && !seen.historyBegun
        ? deadlinesBelowMillis
        : seen.gapDeadlinesBelowMillis;
  }
}
