package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;

/**
 * What is on record for a client's id.
 *
 * @param fingerprint tells this transaction from another that reuses the id
 * @param untilMillis the client's deadline for resending, or {@link #NO_DEADLINE}
 * @param declinedAt the operation that was false, or {@link #COMMITTED}
 */
public record RecordedOutcome(Bytes fingerprint, long untilMillis, int declinedAt) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final int COMMITTED = -1;

  /**
   * Whether a request with this deadline is refused once this outcome is forgotten, as forgetting
   * it expires its own deadline. A request without a deadline is promised no such thing.
   */
  public boolean covers(long deadlineMillis) {
    return deadlineMillis == NO_DEADLINE
        || (untilMillis != NO_DEADLINE && deadlineMillis <= untilMillis);
  }

  public RecordedOutcome until(long deadlineMillis) {
    return new RecordedOutcome(fingerprint, deadlineMillis, declinedAt);
  }
}
