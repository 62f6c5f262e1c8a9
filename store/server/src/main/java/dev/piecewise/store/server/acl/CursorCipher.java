package dev.piecewise.store.server.acl;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.server.resp.RespReply;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;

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

  /** Marks the end of a page that has passed no aligned place. A double holds even numbers here. */
  private static final long EXACT = 1L << 53;

  private static final RespReply PAGE_TOO_SHORT =
      RespReply.error("until the cluster's upgrade is finished, this page needs a larger COUNT");

  private final ClusterSecret secret;
  private final BooleanSupplier allNodesReadExact;

  /** Makes 0, which begins and ends a scan, stand for itself. */
  private final long imageOfZero;

  CursorCipher(ClusterSecret secret, BooleanSupplier allNodesReadExact) {
    this.secret = secret;
    this.allNodesReadExact = allNodesReadExact;
    imageOfZero = permute(0, false);
  }

  /**
   * Stands for a place after {@code from}, and up to {@code next}. Nearly always that is an aligned
   * one, by which {@link #reveal} knows that the secret is still the same. It never looks like a
   * plain cursor, since the user's rights may change too.
   */
  long hide(long from, long next) {
    if (!looksPlain(next)) {
      return encipher(next);
    }
    for (long place = next - next % ALIGNMENT; place > from; place -= ALIGNMENT) {
      long hidden = encipher(place);
      if (!looksPlain(hidden)) {
        return hidden;
      }
    }
    return EXACT + 2 * encipher(next);
  }

  long reveal(long hidden) {
    if (Long.compareUnsigned(hidden, EXACT) >= 0) {
      long place = decipher((hidden - EXACT) / 2);
      return looksPlain(place) ? place : KeyRanges.LOST;
    }
    long place = decipher(hidden);
    return looksPlain(hidden) || (looksPlain(place) && place % ALIGNMENT != 0)
        ? KeyRanges.LOST
        : place;
  }

  /** Hides the cursor of a SCAN's reply, and leaves out the keys that will come again after it. */
  RespReply hideIn(RespReply reply, long from) {
    if (!(reply instanceof RespReply.Array(List<RespReply> page)
        && page.getFirst() instanceof RespReply.Bulk(Bytes cursor)
        && page.getLast() instanceof RespReply.Array(List<RespReply> keys))) {
      return reply;
    }
    long hidden = hide(from, Long.parseUnsignedLong(cursor.utf8()));
    if (hidden >= EXACT && !allNodesReadExact.getAsBoolean()) {
      // A node of 0.1.0 would take this cursor for the scan's end.
      return PAGE_TOO_SHORT;
    }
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
      long mask = ByteBuffer.wrap(secret.sign(text.getBytes(US_ASCII))).getLong() & HALF;
      value ^= mask << (HALF_BITS - kept);
    }
    return value;
  }
}
