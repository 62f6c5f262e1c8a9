package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.contracts.ops.Slots;

/**
 * Scans of the keys that begin with a prefix, in key order. The prefix holds a whole hash tag, so
 * they are all in one slot.
 *
 * <p>A scan's place is a hash of the last key that it passed. That is one number which means the
 * same on any node, and a shard finds the key from it, since its rows are in the order of {@link
 * ScanCursors}. A cursor that names no key which the shard remembers is answered with {@link
 * #LOST}.
 */
public final class KeyRanges {
  /** The cursor before the first key, and after the last. */
  public static final long START = 0;

  /** In place of the next cursor of any scan, if the one that was given names no place. */
  public static final long LOST = -1;

  /** Above all {@link ScanCursors}, yet exact in the doubles of a JavaScript client. */
  private static final long MARK = 1L << 52;

  private KeyRanges() {}

  public static boolean asksForFirstPage(long cursor) {
    return cursor == START || cursor == LOST;
  }

  /** Whether all keys with this prefix are in its slot. */
  public static boolean isPrefix(Bytes prefix) {
    return Slots.endOfTag(prefix) > 0;
  }

  /**
   * Whether a key goes on after its hash tag. Any other is in no range but that of its own text.
   */
  public static boolean isIndexed(Bytes key) {
    int end = Slots.endOfTag(key);
    return end > 0 && end < key.length();
  }

  public static boolean contains(Bytes prefix, Bytes key) {
    return key.length() >= prefix.length() && key.slice(0, prefix.length()).equals(prefix);
  }

  public static long cursorAfter(Bytes key) {
    long moreBits =
        Bytes.wrap(Sha256.of(key.unwrap(), key.length())).longAt(Long.BYTES) << Integer.SIZE;
    return MARK | (moreBits & (MARK - 1)) | Integer.toUnsignedLong((int) ScanCursors.of(key));
  }

  /**
   * Whether it may end the page of a range. None of the {@link ScanCursors} that end a page does.
   */
  public static boolean isCursor(long cursor) {
    return asksForFirstPage(cursor) || cursor >= MARK;
  }

  /** Where the key that a cursor names is, among the {@link ScanCursors}. */
  public static long scanCursorOf(Bytes prefix, long cursor) {
    return ScanCursors.startOf(Slots.of(prefix)) | Integer.toUnsignedLong((int) cursor);
  }
}
