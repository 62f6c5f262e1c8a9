package dev.piecewise.store.backup.feed;

/** Compares the clocks of the shards' leaders, by way of the reader's own elapsed time. */
public final class LeaderClocks {
  private static final long SLACK_MILLIS = 250;

  /** Some clock is at least so far ahead of the reader's time, and some at most so far. */
  private long greatestOffset = Long.MIN_VALUE / 2;

  private long leastOffset = Long.MAX_VALUE / 2;

  /** A clock showed {@code millis} at some moment between the other two times. */
  public synchronized void hear(long millis, long askedAt, long heardAt) {
    greatestOffset = Math.max(greatestOffset, millis - heardAt);
    leastOffset = Math.min(leastOffset, millis - askedAt);
  }

  /** A slow answer never makes it so. */
  public synchronized boolean disagree() {
    return greatestOffset - leastOffset > SLACK_MILLIS;
  }
}
