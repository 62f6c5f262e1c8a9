package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;

/**
 * The ids of transactions. A <em>dated</em> id ends in {@code @} and 13 digits, which are its
 * deadline in Unix milliseconds. Only such an id is ever forgotten: a shard that has forgotten it
 * can still refuse every resend, since each names the same deadline.
 */
public final class TransactionIds {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int DIGITS = 13;

  private TransactionIds() {}

  /** {@link #NO_DEADLINE} unless the id is dated. */
  public static long deadlineOf(Bytes id) {
    int first = id.length() - DIGITS;
    if (first < 1 || id.at(first - 1) != '@') {
      return NO_DEADLINE;
    }
    long millis = 0;
    for (int at = first; at < id.length(); at++) {
      int digit = id.at(at) - '0';
      if (digit < 0 || digit > 9) {
        return NO_DEADLINE;
      }
      millis = 10 * millis + digit;
    }
    return millis;
  }

  public static boolean isDated(Bytes id) {
    return deadlineOf(id) != NO_DEADLINE;
  }

  public static Bytes dated(String name, long deadlineMillis) {
    String digits = Long.toString(deadlineMillis);
    return Bytes.of(name + "@" + "0".repeat(DIGITS - digits.length()) + digits);
  }
}
