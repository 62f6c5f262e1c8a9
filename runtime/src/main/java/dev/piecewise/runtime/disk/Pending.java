package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.PackedChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Changes that RocksDB has yet to get, as bytes in the order they were made. Adding one only
 * appends, so a replica that never reads pays for no index, and the collector sees one array.
 *
 * <p>One thread adds and looks up. Once it adds no more, another may call {@link #ranges} and
 * {@link #forEachSurvivor}.
 */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is a whole array.
final class Pending implements PackedChanges.Visitor {
  /** The value of a deleted row. No value encodes to nothing. */
  private static final byte[] DELETED = new byte[0];

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int FIRST_SLOTS = 1024;

  /** A deleted range, which hides the rows that were added before {@code offset}. */
  record Range(Bytes from, Bytes to, int offset) {
    boolean covers(Bytes key) {
      return from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    }
  }

  /** Each row is the lengths of its key and value, and then those. */
  private ByteBuffer rows;

  private final List<Range> ranges = new ArrayList<>();

  /** Open addressing: a key's hash above one more than the offset of its latest row, or 0. */
  private long[] slots = {};

  private int keys;
  private int indexedBytes;

  Pending(int expectedBytes) {
    rows = ByteBuffer.allocate(expectedBytes);
  }

  int bytes() {
    return rows.position();
  }

  boolean isEmpty() {
    return bytes() == 0 && ranges.isEmpty();
  }

  @Override
  public void row(byte[] bytes, int keyAt, int keyLength, int valueLength) {
    int needed = Math.addExact(bytes(), HEADER_BYTES + keyLength + valueLength);
    if (needed > rows.capacity()) {
      rows = ByteBuffer.allocate(Math.max(needed, rows.capacity() / 2 * 3)).put(rows.flip());
    }
    rows.putInt(keyLength).putInt(valueLength).put(bytes, keyAt, keyLength + valueLength);
  }

  @Override
  public void deleteRange(Bytes from, Bytes to) {
    if (from.compareTo(to) < 0) {
      ranges.add(new Range(from, to, bytes()));
    }
  }

  List<Range> ranges() {
    return ranges;
  }

  /** The key's value, or {@link #DELETED}, or null if nothing here touches it. */
  byte[] find(Bytes key) {
    catchUpIndex();
    int hash = hash(key.unwrap(), 0, key.length());
    int row = keys == 0 ? -1 : (int) slots[slotFor(hash, key.unwrap(), 0, key.length())] - 1;
    if (isHidden(key, row)) {
      return DELETED;
    }
    return row < 0 ? null : valueAt(row);
  }

  /** Gives every row within a range, oldest first. It ignores deleted ranges. */
  void forEachWithin(Bytes from, Bytes to, BiConsumer<Bytes, byte[]> action) {
    for (int row = 0; row < bytes(); row = next(row)) {
      if (compare(row, from) >= 0 && compare(row, to) < 0) {
        action.accept(keyAt(row), valueAt(row));
      }
    }
  }

  /** Gives the latest row of each key, in key order, unless a later range has deleted it. */
  void forEachSurvivor(BiConsumer<Bytes, byte[]> action) {
    var sorted = new ArrayList<Integer>();
    for (int row = 0; row < bytes(); row = next(row)) {
      sorted.add(row);
    }
    // The sort is stable, so the last of equal keys is the latest.
    sorted.sort(this::compare);
    for (int i = 0; i < sorted.size(); i++) {
      int row = sorted.get(i);
      if (i + 1 == sorted.size() || compare(row, sorted.get(i + 1)) != 0) {
        Bytes key = keyAt(row);
        if (!isHidden(key, row)) {
          action.accept(key, valueAt(row));
        }
      }
    }
  }

  private boolean isHidden(Bytes key, int row) {
    for (int i = ranges.size() - 1; i >= 0 && ranges.get(i).offset() > row; i--) {
      if (ranges.get(i).covers(key)) {
        return true;
      }
    }
    return false;
  }

  private void catchUpIndex() {
    for (; indexedBytes < bytes(); indexedBytes = next(indexedBytes)) {
      if (2 * keys >= slots.length) {
        growIndex();
      }
      int from = indexedBytes + HEADER_BYTES;
      int hash = hash(rows.array(), from, keyEnd(indexedBytes));
      int slot = slotFor(hash, rows.array(), from, keyEnd(indexedBytes));
      keys += slots[slot] == 0 ? 1 : 0;
      slots[slot] = (long) hash << Integer.SIZE | (indexedBytes + 1);
    }
  }

  private void growIndex() {
    long[] old = slots;
    slots = new long[Math.max(FIRST_SLOTS, 2 * old.length)];
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  /** The slot that holds a key, or the empty one where it belongs. */
  private int slotFor(int hash, byte[] key, int from, int to) {
    for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      long entry = slots[slot];
      int row = (int) entry - 1;
      if (entry == 0
          || ((int) (entry >> Integer.SIZE) == hash
              && Arrays.equals(rows.array(), row + HEADER_BYTES, keyEnd(row), key, from, to))) {
        return slot;
      }
    }
  }

  private static int hash(byte[] key, int from, int to) {
    int hash = Segment.checksum(key, from, to) * 0x9e3779b9;
    return hash ^ (hash >>> 16);
  }

  private int compare(int row, int other) {
    byte[] all = rows.array();
    return Arrays.compareUnsigned(
        all, row + HEADER_BYTES, keyEnd(row), all, other + HEADER_BYTES, keyEnd(other));
  }

  private int compare(int row, Bytes key) {
    return Arrays.compareUnsigned(
        rows.array(), row + HEADER_BYTES, keyEnd(row), key.unwrap(), 0, key.length());
  }

  private Bytes keyAt(int row) {
    return Bytes.wrap(Arrays.copyOfRange(rows.array(), row + HEADER_BYTES, keyEnd(row)));
  }

  private byte[] valueAt(int row) {
    return Arrays.copyOfRange(rows.array(), keyEnd(row), next(row));
  }

  private int keyEnd(int row) {
    return row + HEADER_BYTES + rows.getInt(row);
  }

  private int next(int row) {
    return keyEnd(row) + rows.getInt(row + Integer.BYTES);
  }
}
