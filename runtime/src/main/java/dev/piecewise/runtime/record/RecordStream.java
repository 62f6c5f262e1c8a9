package dev.piecewise.runtime.record;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A stream of records, each a length, a checksum, a stamp, a kind, a number and a payload. */
final class RecordStream implements Closeable {
  static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES + 1;

  /** No ring holds a larger one. */
  private static final int MOST_PAYLOAD_BYTES = RecordRingBuffer.BYTES;

  private static final RecordKind[] KINDS = RecordKind.values();

  long stamp;
  RecordKind recordKind;
  int number;

  /** The payload lies in this array, until the next record is read. */
  byte[] bytes = new byte[64 << 10];

  int offset;
  int length;

  private final InputStream in;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer unread = ByteBuffer.wrap(bytes).limit(0);

  RecordStream(InputStream in) {
    this.in = in;
  }

  /** The slow part of a checksum, which a writer works out before it takes a lock. */
  static int sumOf(byte[] payload, int length) {
    var checksum = new CRC32C();
    checksum.update(payload, 0, length);
    return (int) checksum.getValue();
  }

  static void putHeader(
      ByteBuffer to, long stamp, RecordKind recordKind, int number, int length, int sum) {
    to.clear().putInt(length).putInt(sum ^ mix(stamp, recordKind.ordinal(), number));
    to.putLong(stamp).put((byte) recordKind.ordinal()).putInt(number);
  }

  private static int mix(long stamp, int kind, int number) {
    long golden = 0x9E3779B97F4A7C15L;
    return Long.hashCode((((stamp + 1) * golden + kind) * golden + number) * golden);
  }

  /** Reads the next record into the fields. False at the end. Every thread reads every record. */
  boolean next() throws IOException {
    if (!fill(HEADER_BYTES)) {
      if (unread.hasRemaining()) {
        throw new IOException("a record is torn");
      }
      return false;
    }
    length = unread.getInt();
    int sum = unread.getInt();
    stamp = unread.getLong();
    int ordinal = unread.get();
    number = unread.getInt();
    if (length < 0 || length > MOST_PAYLOAD_BYTES || !fill(length)) {
      throw new IOException("a record is torn");
    }
    offset = unread.position();
    unread.position(offset + length);
    checksum.reset();
    checksum.update(bytes, offset, length);
    if (((int) checksum.getValue() ^ mix(stamp, ordinal, number)) != sum
        || ordinal < 0
        || ordinal >= KINDS.length) {
      throw new IOException("a record fails its checksum");
    }
    recordKind = KINDS[ordinal];
    return true;
  }

  /** Returns whether so many bytes are there to be read. */
  private boolean fill(int wanted) throws IOException {
    if (unread.remaining() >= wanted) {
      return true;
    }
    if (bytes.length < wanted) {
      bytes = new byte[wanted];
      unread = ByteBuffer.wrap(bytes).put(unread);
    } else {
      unread.compact();
    }
    while (unread.position() < wanted) {
      int read = in.read(bytes, unread.position(), unread.remaining());
      if (read < 0) {
        break;
      }
      unread.position(unread.position() + read);
    }
    return unread.flip().remaining() >= wanted;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
