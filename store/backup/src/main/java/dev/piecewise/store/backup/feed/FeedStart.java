package dev.piecewise.store.backup.feed;

import java.time.Instant;
import java.util.Optional;

/**
 * From when a feed without a cursor is complete. The shards' logs reach back unequally, and the
 * transactions from before the shortest begins are left out, since they would have gaps.
 *
 * <p>Only clocks can tell which those are. So they are a prefix of the feed's order, and a cursor
 * leads to them. What the clocks' differences could explain is not left out, and nothing is if they
 * differ by much.
 */
public final class FeedStart {
  private static final long MOST_SKEW_MILLIS = 250;

  private long completeAfterMillis = Long.MIN_VALUE / 2;

  /** The latest that any leader's clock has shown. */
  private long nowMillis = Long.MIN_VALUE / 2;

  private long skewMillis;
  private long marginMillis = MOST_SKEW_MILLIS;
  private boolean isReached;
  private long leftOut;

  /** Null until the logs' first batches have been passed. */
  private FeedCursor earliest;

  /**
   * The feed has every transaction that was sent later, even if slow answers hide some skew. Empty
   * if the clocks cannot tell.
   */
  public Optional<Instant> completeAfter() {
    return trustsClocks()
        ? Optional.of(Instant.ofEpochMilli(completeAfterMillis + marginMillis))
        : Optional.empty();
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
    marginMillis = Math.max(MOST_SKEW_MILLIS, clocks.mostSkewMillis());
  }

  void noteClock(long millis) {
    nowMillis = Math.max(nowMillis, millis);
  }

  /** A batch of this time cannot be told, since what comes before it is not kept. */
  void passedUntold(long millis) {
    completeAfterMillis = Math.max(completeAfterMillis, millis);
  }

  void foundEarliest(FeedCursor cursor) {
    earliest = cursor;
  }

  /** Whether to tell the next transaction. */
  boolean admits(long millis) {
    isReached |= !trustsClocks() || millis >= completeAfterMillis - skewMillis;
    leftOut += isReached ? 0 : 1;
    return isReached;
  }

  /** A log that begins in the future had a clock that was ahead. */
  private boolean trustsClocks() {
    return skewMillis <= MOST_SKEW_MILLIS && completeAfterMillis <= nowMillis + MOST_SKEW_MILLIS;
  }
}
