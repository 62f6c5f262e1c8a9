package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * The writes that share one sync, first in memory and then in a segment. Rows point into it, so
 * they need no updating when it is written.
 */
final class LogBlock {
  /** A node sheds load long before this much is waiting. */
  static final int MAX_BYTES = 1 << 30;

  /** Null once it is in a segment. */
  private byte[] buffer;

  private int length = Segment.BLOCK_HEADER_BYTES;
  private volatile Segment segment;
  private long position;

  /** Null unless it is stored compressed. */
  private BlockLayout layout;

  /** The buffer is a whole number of pages. */
  LogBlock(byte[] buffer) {
    this.buffer = buffer;
  }

  static LogBlock storedAt(Segment segment, long position) {
    return storedAt(segment, position, null);
  }

  static LogBlock storedAt(Segment segment, long position, BlockLayout layout) {
    var logBlock = new LogBlock(null);
    logBlock.position = position;
    logBlock.layout = layout;
    logBlock.segment = segment;
    return logBlock;
  }

  /** Returns where the bytes went. */
  synchronized int append(byte[] bytes, int from, int count) {
    if (count > MAX_BYTES - length) {
      throw new IllegalStateException("the disk has stopped taking the shared log's writes");
    }
    if (length + count > buffer.length) {
      int doubled = (int) Math.min(MAX_BYTES, 2L * (length + count));
      buffer = Arrays.copyOf(buffer, Segment.padded(doubled));
    }
    System.arraycopy(bytes, from, buffer, length, count);
    length += count;
    return length - count;
  }

  int payloadBytes() {
    return length - Segment.BLOCK_HEADER_BYTES;
  }

  /** Nothing more may be appended. Returns the buffer, for another block to use. */
  byte[] writeTo(Segment target, long oldestNeeded) throws IOException {
    long start = target.end();
    byte[] written = buffer;
    BlockLayout stored = target.append(written, length, oldestNeeded);
    synchronized (this) {
      position = start;
      layout = stored;
      segment = target;
      buffer = null;
    }
    return written;
  }

  boolean isIn(Segment other) {
    return segment == other;
  }

  byte[] read(int offset, int count) {
    synchronized (this) {
      if (buffer != null) {
        return Arrays.copyOfRange(buffer, offset, offset + count);
      }
    }
    try {
      return layout == null
          ? segment.read(position + offset, count).array()
          : layout.read(segment, position, offset, count);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
