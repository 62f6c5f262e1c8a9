package dev.piecewise.store.backup.feed;

import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Where a feed without a cursor begins, and from when it is complete. The shards' logs reach back
 * unequally, and the transactions from before the shortest begins are left out, since they would
 * have gaps.
 *
 * <p>Only clocks can tell which those are. So they are a prefix of the feed's order, and a cursor
 * leads to them. What the clocks' differences could explain is not left out, and nothing is if they
 * differ by much. {@link #completeFor} rests on no clock, and so holds even if they mislead.
 */
public final class FeedStart {
  private static final long MOST_SKEW_MILLIS = 250;

  /** By each log's first slot: its {@linkplain ChangeBatch#tick count} at its last answer. */
  private final SortedMap<Integer, Integer> ticks = new TreeMap<>();

  /** Likewise, that of its last batch of which something was not told. */
  private final SortedMap<Integer, Integer> untoldTicks = new TreeMap<>();

  /** Where the shortest log begins, by the clock of its leader then. */
  private long beginsAtMillis = Long.MIN_VALUE / 2;

  /** The latest that any leader's clock has shown. */
  private long nowMillis = Long.MIN_VALUE / 2;

  private long skewMillis;
  private boolean isReached;
  private long leftOut;

  /** Null until the logs' first batches have been passed. */
  private FeedCursor earliest;

  /**
   * Whatever the feed lacks was sent at least so long ago. A batch may be from the very end of its
   * tick, so only the whole ticks since then count.
   */
  public Duration completeFor() {
    int since =
        untoldTicks.entrySet().stream()
            .mapToInt(it -> ticks.get(it.getKey()) - it.getValue())
            .min()
            .orElse(0);
    return Backup.LEASE_TICK.multipliedBy(Math.max(0, since - 1));
  }

  /** A log that begins in the future had a clock that was ahead. */
  public boolean trustsClocks() {
    return skewMillis <= MOST_SKEW_MILLIS && beginsAtMillis <= nowMillis + MOST_SKEW_MILLIS;
  }

  /** How many transactions lie between {@link #earliest} and the first entry. */
  public long leftOut() {
    return leftOut;
  }

  public FeedCursor earliest() {
    return earliest;
  }

  public void noteSkew(LeaderClocks clocks) {
    skewMillis = clocks.skewMillis();
  }

  void noteAnswer(int firstSlot, Backup.FeedChanges answer) {
    nowMillis = Math.max(nowMillis, answer.clockMillis());
    ticks.put(firstSlot, answer.tick());
  }

  /** A batch of this time cannot be told, since what comes before it is not kept. */
  void passedUntold(int firstSlot, int tick, long millis) {
    untoldTicks.put(firstSlot, tick);
    beginsAtMillis = Math.max(beginsAtMillis, millis);
  }

  void foundEarliest(FeedCursor cursor) {
    earliest = cursor;
  }

  /** Whether to tell the next transaction. */
  boolean admits(int firstSlot, int tick, long millis) {
    isReached |= !trustsClocks() || millis >= beginsAtMillis - skewMillis;
    if (!isReached) {
      untoldTicks.put(firstSlot, tick);
      leftOut++;
    }
    return isReached;
  }
}
