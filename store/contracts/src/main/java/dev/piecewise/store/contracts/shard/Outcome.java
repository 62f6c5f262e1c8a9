package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;

/**
 * What is on record for a client's id.
 *
 * @param fingerprint tells this transaction from another that reuses the id
 * @param untilMillis the client's deadline for resending, or {@link #NO_DEADLINE}
 * @param declinedAt the operation that was false, or {@link #COMMITTED}
 */
public record Outcome(Bytes fingerprint, long untilMillis, int declinedAt) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;
  public static final int COMMITTED = -1;
}
