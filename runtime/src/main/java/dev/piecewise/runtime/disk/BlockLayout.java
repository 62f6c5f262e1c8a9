package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.util.Arrays;

/**
 * Where the writes of a compressed block are stored. The index knows only where they lay before
 * they were compressed, which is their <em>plain</em> place.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a whole array.
final class BlockLayout {
  /** For each write: its changes' plain place, their stored place, their compressed length or 0. */
  private static final int FIELDS = 3;

  /**
   * The write that a thread expanded last. A log is read in order, and a write has many entries.
   */
  private static final class LastRead {
    final byte[] changes = new byte[LogCompressor.MOST_BYTES];
    BlockLayout layout;
    int write;
    int length;
  }

  private static final ThreadLocal<LastRead> lastRead = ThreadLocal.withInitial(LastRead::new);

  private int[] writes = new int[FIELDS];
  private int size;

  void add(int plainAt, int storedAt, int compressedLength) {
    if (size == writes.length) {
      writes = Arrays.copyOf(writes, 2 * size);
    }
    writes[size++] = plainAt;
    writes[size++] = storedAt;
    writes[size++] = compressedLength;
  }

  /** Gives a copy with no room to spare, and is then empty. */
  BlockLayout finish() {
    var finished = new BlockLayout();
    finished.writes = Arrays.copyOf(writes, size);
    finished.size = size;
    size = 0;
    return finished;
  }

  /** Reads plain bytes of one write's changes, in the block that begins at a position. */
  byte[] read(Segment segment, long position, int plainAt, int count) throws IOException {
    int write = writeAt(plainAt);
    int from = plainAt - writes[write];
    long storedAt = position + writes[write + 1];
    int compressedLength = writes[write + 2];
    if (compressedLength == 0) {
      return segment.read(storedAt + from, count).array();
    }
    LastRead last = lastRead.get();
    if (last.layout != this || last.write != write) {
      last.layout = null;
      byte[] compressed = segment.read(storedAt, compressedLength).array();
      last.length =
          LogCompressor.expand(compressed, 0, compressedLength, segment.dictionary(), last.changes);
      last.layout = this;
      last.write = write;
    }
    if (from + count > last.length) {
      throw new DamagedDisk("a write in the log has changed since it was written");
    }
    return Arrays.copyOfRange(last.changes, from, from + count);
  }

  private int writeAt(int plainAt) {
    int low = 0;
    int high = size / FIELDS;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (writes[middle * FIELDS] <= plainAt) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low * FIELDS;
  }
}
