package dev.piecewise.store.contracts.placement;

import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.List;

/**
 * The slots to which clients may add no data, since their shards' disks are nearly full. It is
 * advice: a write is refused for it before anything is tried, or not at all.
 */
public record FullSlots(List<SlotRange> ranges) {
  public static final FullSlots NONE = new FullSlots(List.of());

  public FullSlots {
    ranges = List.copyOf(ranges);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(int slot) {
    for (SlotRange range : ranges) {
      if (range.contains(slot)) {
        return true;
      }
    }
    return false;
  }
}
