package dev.piecewise.store.contracts.shard;

import dev.piecewise.store.contracts.ops.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A rising watermark for each slot, from 0. Neighbours with equal marks share one entry. */
public final class SlotWatermarks {
  /** The mark of the slots from each key up to the next. */
  private final NavigableMap<Integer, Long> runs = new TreeMap<>(Map.of(0, 0L));

  public long at(int slot) {
    return runs.floorEntry(slot).getValue();
  }

  public void raise(SlotRange slots, long mark) {
    int next = slots.last() + 1;
    if (next < Slots.COUNT) {
      runs.put(next, at(next));
    }
    runs.put(slots.first(), at(slots.first()));
    runs.subMap(slots.first(), next).replaceAll((_, old) -> Math.max(old, mark));
    for (int first : List.copyOf(runs.subMap(slots.first(), true, next, true).keySet())) {
      if (first > 0 && at(first - 1) == at(first)) {
        runs.remove(first);
      }
    }
  }

  public long leastIn(SlotRange slots) {
    return Collections.min(runs.subMap(runs.floorKey(slots.first()), slots.last() + 1).values());
  }

  /** The slots whose marks are below this one. */
  public List<SlotRange> below(long mark) {
    var spans = new ArrayList<SlotRange>();
    runs.forEach(
        (first, own) -> {
          if (own < mark) {
            int next = Objects.requireNonNullElse(runs.higherKey(first), Slots.COUNT);
            spans.add(new SlotRange(first, next - 1));
          }
        });
    return spans;
  }

  /** The least mark of all the other slots, or {@code Long.MAX_VALUE} if there are none. */
  public long leastOutside(SlotRange slots) {
    return SlotRange.ALL.without(slots).stream()
        .mapToLong(this::leastIn)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
