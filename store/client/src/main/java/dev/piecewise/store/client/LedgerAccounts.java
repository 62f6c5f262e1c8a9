package dev.piecewise.store.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;

/**
 * The sample ledger's accounts, by number. A node can be founded with them, and clients use them.
 */
public final class LedgerAccounts {
  /** As many as a key has digits for. */
  public static final long MOST = 100_000_000_000L;

  private static final int MOST_OPENING_BALANCE = 2_000;
  private static final byte[] FIRST_KEY = "acct:00000000000".getBytes(US_ASCII);

  private LedgerAccounts() {}

  /** Sixteen bytes, as a journal key is. */
  public static byte[] key(long account) {
    byte[] key = FIRST_KEY.clone();
    int at = key.length;
    for (long left = account; left > 0; left /= 10) {
      key[--at] = (byte) ('0' + left % 10);
    }
    return key;
  }

  /** What an account holds in a cluster that was founded with it. */
  public static long foundingBalance(long account) {
    return openingBalance(0, account);
  }

  public static long openingBalance(long seed, long account) {
    return new SplittableRandom(seed + account).nextInt(MOST_OPENING_BALANCE + 1);
  }
}
