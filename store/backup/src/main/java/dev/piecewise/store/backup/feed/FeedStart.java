package dev.piecewise.store.backup.feed;

import java.time.Instant;
import java.util.Optional;

/**
 * From when a feed without a cursor is complete. The shards' logs reach back unequally, and the
 * transactions from before the shortest begins are left out, since they would have gaps.
 *
 * <p>Only clocks can tell which those are. So they are a prefix of the feed's order, they had all
 * committed when the reader came, and a cursor leads to them. If the clocks are seen to disagree,
 * no more is left out.
 */
public final class FeedStart {
  private long completeAfterMillis = Long.MIN_VALUE;
  private boolean trustsClocks = true;
  private boolean isReached;
  private long leftOut;

  /** Null until the logs' first batches have been passed. */
  private FeedCursor earliest;

  /** The feed has every transaction that was sent later. Empty if the clocks cannot tell. */
  public Optional<Instant> completeAfter() {
    return trustsClocks ? Optional.of(Instant.ofEpochMilli(completeAfterMillis)) : Optional.empty();
  }

  /** How many transactions lie between {@link #earliest} and the first entry. */
  public long leftOut() {
    return leftOut;
  }

  public FeedCursor earliest() {
    return earliest;
  }

  public void distrustClocks() {
    trustsClocks = false;
  }

  /** A batch of this time cannot be told, since what comes before it is not kept. */
  void passedUntold(long millis) {
    completeAfterMillis = Math.max(completeAfterMillis, millis);
  }

  void foundEarliest(FeedCursor cursor) {
    earliest = cursor;
  }

  /**
   * Whether to tell the next transaction.
   *
   * @param isNew whether it has committed since its shard first answered
   */
  boolean admits(long millis, boolean isNew) {
    isReached |= isNew || !trustsClocks || millis >= completeAfterMillis;
    leftOut += isReached ? 0 : 1;
    return isReached;
  }
}
