package dev.piecewise.store.placement;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Estimates how a shard's keys are spread over its slots, from two pages of a scan for each slot at
 * most. A slot's keys are in the order of their hashes, so one page shows how dense they are.
 */
final class SlotCensus {
  static final int PAGE_KEYS = 256;

  /** The middle is good enough if it leaves each side one part in so many. */
  private static final int EVEN_ENOUGH = 4;

  private final SlotRange slots;
  private final TreeMap<Integer, Long> keysBySlot = new TreeMap<>();
  private int nextSlot;

  SlotCensus(SlotRange slots) {
    this.slots = slots;
    nextSlot = slots.first();
  }

  SlotRange slots() {
    return slots;
  }

  boolean isDone() {
    return nextSlot > slots.last();
  }

  /** Where the next page begins. */
  long cursor() {
    return ScanCursors.startOf(nextSlot);
  }

  /** Takes the page from {@link #cursor} up to {@code next}, which is beyond it. */
  void add(List<Bytes> keys, long next) {
    int endSlot = ScanCursors.slotOf(next);
    if (endSlot == nextSlot) {
      keysBySlot.put(nextSlot, keys.size() * ScanCursors.startOf(1) / (next - cursor()));
      nextSlot++;
    } else {
      keys.stream()
          .map(Slots::of)
          .filter(slot -> slot < endSlot)
          .forEach(slot -> keysBySlot.merge(slot, 1L, Long::sum));
      nextSlot = endSlot;
    }
  }

  /**
   * The slot to split at: the middle, or else the one nearest to the median key. Empty if the
   * smaller side would have too few keys, as beside one large hash tag, since shards never merge.
   */
  Optional<Integer> cut(long fewestKeys) {
    long total = keysBelow(slots.last() + 1);
    int best = AutoSplitter.middleOf(slots);
    long bestSmaller = Math.min(keysBelow(best), total - keysBelow(best));
    if (EVEN_ENOUGH * bestSmaller < total) {
      long below = 0;
      for (var slot : keysBySlot.entrySet()) {
        if (Math.min(below, total - below) > bestSmaller) {
          best = slot.getKey();
          bestSmaller = Math.min(below, total - below);
        }
        below += slot.getValue();
      }
    }
    return bestSmaller >= fewestKeys && slots.canSplitAt(best)
        ? Optional.of(best)
        : Optional.empty();
  }

  private long keysBelow(int slot) {
    return keysBySlot.headMap(slot).values().stream().mapToLong(Long::longValue).sum();
  }
}
