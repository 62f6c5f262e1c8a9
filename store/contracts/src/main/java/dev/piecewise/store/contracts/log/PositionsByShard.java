package dev.piecewise.store.contracts.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One position for each of some shards, in one array, so that a lookup follows no pointer. */
public final class PositionsByShard {
  private static final int ORIGIN_INDEX = 1;
  private static final int ORIGIN_NAME = 2;
  private static final int TERM = 3;
  private static final int POSITION = 4;
  private static final int STRIDE = 5;

  /** Open addressing. An entry begins with one more than its shard, or with 0 if it is free. */
  private long[] entries = new long[STRIDE];

  private int mask;
  private int size;

  public boolean containsKey(int shard) {
    return entries[find(shard)] != 0;
  }

  /** Whether its position in that shard has the same recovery point. */
  public boolean hasOriginOf(LogDependency position) {
    int at = find(position.shard());
    return entries[at] != 0
        && entries[at + ORIGIN_INDEX] == position.originIndex()
        && entries[at + ORIGIN_NAME] == position.originName();
  }

  /** Null if there is none. */
  public LogDependency get(int shard) {
    int at = find(shard);
    return entries[at] == 0
        ? null
        : new LogDependency(
            shard,
            entries[at + ORIGIN_INDEX],
            entries[at + ORIGIN_NAME],
            entries[at + TERM],
            entries[at + POSITION]);
  }

  /**
   * Keeps the {@linkplain LogDependency#orLater later} of this position and the one that it has.
   */
  public void merge(LogDependency position) {
    LogDependency known = get(position.shard());
    put(known == null ? position : known.orLater(position));
  }

  public void put(LogDependency position) {
    int at = find(position.shard());
    if (entries[at] == 0) {
      if (4 * (size + 1) > 3 * (mask + 1)) {
        refill(values(), Math.max(3, 2 * mask + 1));
        at = find(position.shard());
      }
      size++;
    }
    entries[at] = position.shard() + 1L;
    entries[at + ORIGIN_INDEX] = position.originIndex();
    entries[at + ORIGIN_NAME] = position.originName();
    entries[at + TERM] = position.term();
    entries[at + POSITION] = position.position();
  }

  public void remove(int shard) {
    if (containsKey(shard)) {
      refill(values().stream().filter(it -> it.shard() != shard).toList(), 0);
    }
  }

  public void clear() {
    refill(List.of(), 0);
  }

  /** In the order of their shards. */
  public List<LogDependency> values() {
    var all = new ArrayList<LogDependency>(size);
    for (int at = 0; at < entries.length; at += STRIDE) {
      if (entries[at] != 0) {
        all.add(get((int) (entries[at] - 1)));
      }
    }
    all.sort(Comparator.comparingInt(LogDependency::shard));
    return all;
  }

  private int find(int shard) {
    int index = shard & mask;
    while (entries[index * STRIDE] != 0 && entries[index * STRIDE] != shard + 1L) {
      index = (index + 1) & mask;
    }
    return index * STRIDE;
  }

  private void refill(List<LogDependency> positions, int newMask) {
    mask = newMask;
    entries = new long[(mask + 1) * STRIDE];
    size = 0;
    positions.forEach(this::put);
  }
}
