package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Sha256;
import dev.piecewise.store.contracts.ops.Slots;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Scans of the keys that begin with a prefix, in key order. The prefix holds a whole hash tag, so
 * they are all in one slot.
 *
 * <p>A scan's place is a hash of the last key that it passed. That is one number which means the
 * same on any node, and a shard finds the key from it, since its rows are in the order of {@link
 * ScanCursors}. Two keys can have one hash, so each has several, and a page ends with one that no
 * other key of the range has. A cursor is answered with {@link #LOST} unless it names just one key
 * that the shard remembers.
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

  /** The cursors that name a key, the preferred one first. All lead to its {@link ScanCursors}. */
  public static List<Long> cursorsAfter(Bytes key) {
    Bytes hash = Bytes.wrap(Sha256.of(key.unwrap(), key.length()));
    long place = Integer.toUnsignedLong((int) ScanCursors.of(key));
    return IntStream.of(8, 12, 16, 20, 24)
        .mapToObj(offset -> MARK | ((hash.longAt(offset) << Integer.SIZE) & (MARK - 1)) | place)
        .toList();
  }

  /** The cursor after a key, unless another key has it too. */
  public static long cursorAfter(Bytes key) {
    return cursorsAfter(key).getFirst();
  }

  /** The first of a key's cursors that names none of the others, or else {@link #LOST}. */
  public static long cursorAfter(Bytes key, List<Bytes> among) {
    return cursorsAfter(key).stream()
        .filter(cursor -> namedBy(cursor, among).stream().allMatch(key::equals))
        .findFirst()
        .orElse(LOST);
  }

  public static List<Bytes> namedBy(long cursor, List<Bytes> among) {
    return among.stream().filter(key -> cursorsAfter(key).contains(cursor)).toList();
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
