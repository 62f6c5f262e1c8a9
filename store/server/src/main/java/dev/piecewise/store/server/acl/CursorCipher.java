package dev.piecewise.store.server.acl;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import java.nio.ByteBuffer;

/**
 * A SCAN's cursor is the hash of the next key, from which a short key could be guessed. So a user
 * who may not read every key gets it through a Feistel network, which is the same on every node.
 */
final class CursorCipher {
  /** Both halves fit a double, which is how some clients keep a cursor. */
  private static final int HALF_BITS = 26;

  private static final long HALF = (1L << HALF_BITS) - 1;
  private static final int ROUNDS = 6;

  private final ClusterSecret secret;

  /** Makes 0, which begins and ends a scan, stand for itself. */
  private final long imageOfZero;

  CursorCipher(ClusterSecret secret) {
    this.secret = secret;
    imageOfZero = permute(0, false);
  }

  /**
   * Never gives what could be a plain cursor, since the user's rights may change before it is used.
   * One place in 64 would, and the place just before it serves as well.
   */
  long hide(long cursor) {
    long hidden = permute(cursor, false) ^ imageOfZero;
    return looksPlain(hidden) ? hide(cursor - 1) : hidden;
  }

  long reveal(long hidden) {
    return looksPlain(hidden) ? KeyRanges.LOST : permute(hidden ^ imageOfZero, true);
  }

  private static boolean looksPlain(long cursor) {
    return cursor > 0 && cursor < ScanCursors.END;
  }

  private long permute(long input, boolean backwards) {
    long value = input;
    for (int step = 0; step < ROUNDS; step++) {
      int round = backwards ? ROUNDS - 1 - step : step;
      int kept = round % 2 * HALF_BITS;
      String text = "cursor " + round + " " + ((value >>> kept) & HALF);
      long mask = ByteBuffer.wrap(secret.sign(text.getBytes(US_ASCII))).getLong() & HALF;
      value ^= mask << (HALF_BITS - kept);
    }
    return value;
  }
}
