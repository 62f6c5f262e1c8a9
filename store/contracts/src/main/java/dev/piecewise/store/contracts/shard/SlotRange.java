package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.ArrayList;
import java.util.List;

/** The slots from {@code first} to {@code last}, both included. There is at least one. */
public record SlotRange(int first, int last) {
  public static final SlotRange ALL = new SlotRange(0, Slots.COUNT - 1);

  public SlotRange {
    Require.that(0 <= first && first <= last && last < Slots.COUNT, "a span is of real slots");
  }

  public boolean contains(int slot) {
    return first <= slot && slot <= last;
  }

  public boolean overlaps(SlotRange other) {
    return first <= other.last && other.first <= last;
  }

  /** Whether cutting just before this slot leaves some on either side. */
  public boolean canSplitAt(int slot) {
    return first < slot && slot <= last;
  }

  public SlotRange below(int slot) {
    return new SlotRange(first, slot - 1);
  }

  public SlotRange from(int slot) {
    return new SlotRange(slot, last);
  }

  /** What is left on either side of another span. */
  public List<SlotRange> without(SlotRange other) {
    var rest = new ArrayList<SlotRange>(2);
    if (first < other.first) {
      rest.add(new SlotRange(first, Math.min(last, other.first - 1)));
    }
    if (last > other.last) {
      rest.add(new SlotRange(Math.max(first, other.last + 1), last));
    }
    return rest;
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
