package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.util.Arrays;

/**
 * A sorted run of a {@link LogIndex}'s rows, packed into a few arrays. A node indexes a million
 * rows that each live for many seconds, and as objects they would be most of the collector's work.
 */
final class LogIndexLeaf {
  static final int MAX_ROWS = 128;

  private static final int KEY_END = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int CHECKSUM = 3;
  private static final int NUMBERS = 4;

  private byte[] keys = {};
  private int[] numbers = {};
  private LogBlock[] blocks = {};
  private int size;

  int size() {
    return size;
  }

  /** The first row whose key is not below this one, or {@link #size} if there is none. */
  int ceiling(Bytes key) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean endsBefore(Bytes key) {
    return size > 0 && compare(size - 1, key) < 0;
  }

  boolean hasKeyAt(int row, Bytes key) {
    return row < size && compare(row, key) == 0;
  }

  Bytes key(int row) {
    return Bytes.wrap(Arrays.copyOfRange(keys, keyStart(row), keyStart(row + 1)));
  }

  ValueLocation location(int row) {
    int at = row * NUMBERS;
    return new ValueLocation(
        blocks[row], numbers[at + OFFSET], numbers[at + LENGTH], numbers[at + CHECKSUM]);
  }

  boolean isIn(int row, Segment segment) {
    return blocks[row].isIn(segment);
  }

  /** The keys and values of some rows together. */
  long bytes(int from, int to) {
    long bytes = (long) keyStart(to) - keyStart(from);
    for (int row = from; row < to; row++) {
      bytes += numbers[row * NUMBERS + LENGTH];
    }
    return bytes;
  }

  void set(int row, ValueLocation valueLocation) {
    blocks[row] = valueLocation.block();
    numbers[row * NUMBERS + OFFSET] = valueLocation.offset();
    numbers[row * NUMBERS + LENGTH] = valueLocation.length();
    numbers[row * NUMBERS + CHECKSUM] = valueLocation.checksum();
  }

  void insert(int row, Bytes key, ValueLocation valueLocation) {
    int start = keyStart(row);
    if (size == blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * size + 1);
      numbers = Arrays.copyOf(numbers, blocks.length * NUMBERS);
    }
    if (keyStart(size) + key.length() > keys.length) {
      keys = Arrays.copyOf(keys, 2 * keyStart(size) + key.length());
    }
    shift(row, row + 1, start + key.length());
    System.arraycopy(key.unwrap(), 0, keys, start, key.length());
    numbers[row * NUMBERS + KEY_END] = start + key.length();
    set(row, valueLocation);
  }

  void remove(int from, int to) {
    shift(to, from, keyStart(from));
    Arrays.fill(blocks, size, size + to - from, null);
  }

  LogIndexLeaf emptyWithSameRoom() {
    var next = new LogIndexLeaf();
    next.keys = new byte[keyStart(size)];
    next.numbers = new int[size * NUMBERS];
    next.blocks = new LogBlock[size];
    return next;
  }

  /** Moves the rows below one to a new leaf, with no room to spare, and returns it. */
  LogIndexLeaf splitOffBelow(int row) {
    var lower = new LogIndexLeaf();
    lower.size = row;
    lower.keys = Arrays.copyOf(keys, keyStart(lower.size));
    lower.numbers = Arrays.copyOf(numbers, lower.size * NUMBERS);
    lower.blocks = Arrays.copyOf(blocks, lower.size);
    remove(0, lower.size);
    return lower;
  }

  /** Moves a row and all after it to another row, with their keys starting at another byte. */
  private void shift(int row, int toRow, int toByte) {
    int count = size - row;
    if (count == 0) {
      size = toRow;
      return;
    }
    int fromByte = keyStart(row);
    System.arraycopy(keys, fromByte, keys, toByte, keyStart(size) - fromByte);
    System.arraycopy(blocks, row, blocks, toRow, count);
    System.arraycopy(numbers, row * NUMBERS, numbers, toRow * NUMBERS, count * NUMBERS);
    size = toRow + count;
    for (int moved = toRow; moved < size; moved++) {
      numbers[moved * NUMBERS + KEY_END] += toByte - fromByte;
    }
  }

  private int keyStart(int row) {
    return row == 0 ? 0 : numbers[(row - 1) * NUMBERS + KEY_END];
  }

  private int compare(int row, Bytes key) {
    return Arrays.compareUnsigned(
        keys, keyStart(row), keyStart(row + 1), key.unwrap(), 0, key.length());
  }
}
