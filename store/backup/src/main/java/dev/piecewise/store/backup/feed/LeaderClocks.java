package dev.piecewise.store.backup.feed;

/** Compares the clocks of the shards' leaders, by way of the reader's own elapsed time. */
public final class LeaderClocks {
  /** Some clock is at least so far ahead of the reader's time, and some at most so far. */
  private long greatestOffset = Long.MIN_VALUE / 2;

  private long leastOffset = Long.MAX_VALUE / 2;

  /** A clock showed {@code millis} at some moment between the other two times. */
  public synchronized void hear(long millis, long askedAt, long heardAt) {
    greatestOffset = Math.max(greatestOffset, millis - heardAt);
    leastOffset = Math.min(leastOffset, millis - askedAt);
  }

  /** Two of them differ by at least so much. A slow answer never raises it. */
  public synchronized long skewMillis() {
    return Math.max(0, greatestOffset - leastOffset);
  }
}
