package dev.piecewise.store.frontend.acl;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.frontend.resp.RespReply;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A SCAN's cursor is the hash of the next key, from which a short key could be guessed. So a user
 * who may not read every key gets it through a Feistel network, which is the same on every node.
 */
final class CursorCipher {
  /** Both halves fit a double, which is how some clients keep a cursor. */
  private static final int HALF_BITS = 26;

  private static final long HALF = (1L << HALF_BITS) - 1;
  private static final int ROUNDS = 6;

  private static final long ALIGNMENT = 1 << 12;

  /**
   * A place is the mantissa of a double. The exponent tells an aligned place from an exact one, and
   * both from a plain cursor.
   */
  private static final long LEADING_BIT = 1L << (2 * HALF_BITS);

  private static final int ALIGNED_SHIFT = 1;
  private static final int EXACT_SHIFT = 2;

  private final ClusterSecret key;

  /** Makes 0, which begins and ends a scan, stand for itself. */
  private final long imageOfZero;

  /** Takes the {@link CursorKey}. */
  CursorCipher(ClusterSecret key) {
    this.key = key;
    imageOfZero = permute(0, false);
  }

  /**
   * Stands for a place after {@code from}, and up to {@code next}. That is nearly always an aligned
   * one, by which {@link #reveal} tells it from most of another cluster. It never looks like a
   * plain cursor, since the user's rights may change too.
   */
  long hide(long from, long next) {
    if (!looksPlain(next)) {
      return encipher(next);
    }
    long aligned = next - next % ALIGNMENT;
    return aligned > from
        ? (LEADING_BIT | encipher(aligned)) << ALIGNED_SHIFT
        : (LEADING_BIT | encipher(next)) << EXACT_SHIFT;
  }

  long reveal(long hidden) {
    int shift = shiftOf(hidden);
    if (shift == 0 || hidden == 0) {
      // That of a range, which its shard checks.
      return decipher(hidden);
    } else if (shift < 0 || shift > EXACT_SHIFT) {
      return KeyRanges.LOST;
    }
    // JavaScript prints the fewest digits that give the same double.
    long place = decipher(((long) (double) hidden >> shift) ^ LEADING_BIT);
    return looksPlain(place) && (shift == EXACT_SHIFT || place % ALIGNMENT == 0)
        ? place
        : KeyRanges.LOST;
  }

  private static int shiftOf(long cursor) {
    return Long.numberOfLeadingZeros(LEADING_BIT) - Long.numberOfLeadingZeros(cursor);
  }

  /** Hides the cursor of a SCAN's reply, and leaves out the keys that will come again after it. */
  RespReply hideIn(RespReply reply, long from) {
    if (!(reply instanceof RespReply.Array(List<RespReply> page)
        && page.getFirst() instanceof RespReply.Bulk(Bytes cursor)
        && page.getLast() instanceof RespReply.Array(List<RespReply> keys))) {
      return reply;
    }
    long hidden = hide(from, Long.parseUnsignedLong(cursor.utf8()));

    long place = reveal(hidden);
    int kept = keys.size();
    while (looksPlain(place)
        && kept > 0
        && ScanCursors.of(((RespReply.Bulk) keys.get(kept - 1)).bytes()) >= place) {
      kept--;
    }
    return RespReply.array(
        RespReply.bulk(Long.toUnsignedString(hidden)), new RespReply.Array(keys.subList(0, kept)));
  }

  private long encipher(long place) {
    return permute(place, false) ^ imageOfZero;
  }

  private long decipher(long hidden) {
    return permute(hidden ^ imageOfZero, true);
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
      long mask = ByteBuffer.wrap(key.sign(text.getBytes(US_ASCII))).getLong() & HALF;
      value ^= mask << (HALF_BITS - kept);
    }
    return value;
  }
}
