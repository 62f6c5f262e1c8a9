package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Rows as bytes in a few arrays, so that the collector has nothing to trace and growing copies
 * nothing. A row is known by its <em>place</em>, which is higher for each later one.
 *
 * <p>Each row is the length of its key, the room for its value, the length of that, and the bytes.
 */
final class RowArena {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int ROOM_AT = Integer.BYTES;
  private static final int LENGTH_AT = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int DISCARDED = -1;

  /** A place is an array's number above an offset. A longer row has an array to itself. */
  private static final int OFFSET_BITS = PagePool.BITS;

  private final PagePool supply;
  private byte[][] pages = {new byte[0]};

  /** How much of each page holds rows. */
  private int[] filled = {0};

  private int last;
  private int bytes;

  RowArena(PagePool supply) {
    this.supply = supply;
  }

  /** Nobody may use it afterwards. */
  void release() {
    for (int number = 0; number <= last; number++) {
      supply.giveBack(pages[number]);
    }
    pages = null;
  }

  /** The memory that it takes. */
  int bytes() {
    return bytes;
  }

  /** Above the place of every row so far, and of no later one. */
  int end() {
    return (last << OFFSET_BITS) + Math.min(filled[last], PagePool.BYTES);
  }

  /** The value follows the key. Returns the row's place. */
  int add(byte[] source, int keyAt, int keyLength, int valueLength) {
    // Whole words, which also leaves a number some room to grow.
    int size = (HEADER_BYTES + keyLength + valueLength + 3) & ~3;
    if (size > pages[last].length - filled[last]) {
      addPage(Math.max(size, Math.clamp(bytes, 1 << 10, PagePool.BYTES)));
    }
    byte[] page = pages[last];
    int at = filled[last];
    INT.set(page, at, keyLength);
    INT.set(page, at + ROOM_AT, size - HEADER_BYTES - keyLength);
    INT.set(page, at + LENGTH_AT, valueLength);
    System.arraycopy(source, keyAt, page, at + HEADER_BYTES, keyLength + valueLength);
    filled[last] += size;
    return last << OFFSET_BITS | at;
  }

  /** Gives a row another value, if there is room for it. */
  boolean overwrite(int row, byte[] source, int valueAt, int valueLength) {
    byte[] page = pageOf(row);
    int at = offsetOf(row);
    if (valueLength > (int) INT.get(page, at + ROOM_AT)) {
      return false;
    }
    INT.set(page, at + LENGTH_AT, valueLength);
    System.arraycopy(source, valueAt, page, keyEnd(page, at), valueLength);
    return true;
  }

  void discard(int row) {
    INT.set(pageOf(row), offsetOf(row) + LENGTH_AT, DISCARDED);
  }

  /** The rows that pass a test and have not been discarded, oldest first. */
  IntArrayList select(IntPredicate wanted) {
    var rows = new IntArrayList();
    for (int number = 0; number <= last; number++) {
      byte[] page = pages[number];
      for (int at = 0; at < filled[number]; ) {
        int row = number << OFFSET_BITS | at;
        if ((int) INT.get(page, at + LENGTH_AT) != DISCARDED && wanted.test(row)) {
          rows.add(row);
        }
        at = keyEnd(page, at) + (int) INT.get(page, at + ROOM_AT);
      }
    }
    return rows;
  }

  byte[] keyAt(int row) {
    byte[] page = pageOf(row);
    return Arrays.copyOfRange(page, offsetOf(row) + HEADER_BYTES, keyEnd(page, offsetOf(row)));
  }

  byte[] valueAt(int row) {
    byte[] page = pageOf(row);
    int from = keyEnd(page, offsetOf(row));
    return Arrays.copyOfRange(page, from, from + (int) INT.get(page, offsetOf(row) + LENGTH_AT));
  }

  /** By their keys. */
  int compare(int row, int other) {
    byte[] page = pageOf(other);
    return compare(row, page, offsetOf(other) + HEADER_BYTES, keyEnd(page, offsetOf(other)));
  }

  int compare(int row, Bytes key) {
    return compare(row, key.unwrap(), 0, key.length());
  }

  int compare(int row, byte[] key, int from, int to) {
    byte[] page = pageOf(row);
    int at = offsetOf(row);
    return Arrays.compareUnsigned(page, at + HEADER_BYTES, keyEnd(page, at), key, from, to);
  }

  private void addPage(int size) {
    if (++last == pages.length) {
      pages = Arrays.copyOf(pages, 2 * last);
      filled = Arrays.copyOf(filled, 2 * last);
    }
    pages[last] = supply.take(size);
    bytes = Math.addExact(bytes, size);
  }

  private byte[] pageOf(int row) {
    return pages[row >>> OFFSET_BITS];
  }

  private static int offsetOf(int row) {
    return row & (PagePool.BYTES - 1);
  }

  private static int keyEnd(byte[] page, int at) {
    return at + HEADER_BYTES + (int) INT.get(page, at);
  }
}
