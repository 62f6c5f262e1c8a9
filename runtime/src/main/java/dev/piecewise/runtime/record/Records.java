package dev.piecewise.runtime.record;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A stream of records, each a length, a checksum, a stamp, a kind, a number and a payload. */
final class Records implements Closeable {
  static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES + 1;

  /** No ring holds a larger one. */
  private static final int MOST_PAYLOAD_BYTES = Ring.BYTES;

  private static final Kind[] KINDS = Kind.values();

  long stamp;
  Kind kind;
  int number;
  byte[] payload = new byte[1024];
  int length;

  private final InputStream in;
  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);

  Records(InputStream in) {
    this.in = new BufferedInputStream(in, 64 << 10);
  }

  /** The slow part of a checksum, which a writer works out before it takes a lock. */
  static int sumOf(byte[] payload, int length) {
    var checksum = new CRC32C();
    checksum.update(payload, 0, length);
    return (int) checksum.getValue();
  }

  static void putHeader(ByteBuffer to, long stamp, Kind kind, int number, int length, int sum) {
    to.clear().putInt(length).putInt(sum ^ mix(stamp, kind.ordinal(), number));
    to.putLong(stamp).put((byte) kind.ordinal()).putInt(number);
  }

  private static int mix(long stamp, int kind, int number) {
    long golden = 0x9E3779B97F4A7C15L;
    return Long.hashCode((((stamp + 1) * golden + kind) * golden + number) * golden);
  }

  /** Reads the next record into the fields. False at the end. */
  boolean next() throws IOException {
    int read = in.readNBytes(header.array(), 0, HEADER_BYTES);
    if (read == 0) {
      return false;
    }
    length = header.clear().getInt();
    int sum = header.getInt();
    stamp = header.getLong();
    int ordinal = header.get();
    number = header.getInt();
    if (read < HEADER_BYTES || length < 0 || length > MOST_PAYLOAD_BYTES) {
      throw new IOException("a record is torn");
    }
    if (payload.length < length) {
      payload = new byte[length];
    }
    if (in.readNBytes(payload, 0, length) < length
        || (sumOf(payload, length) ^ mix(stamp, ordinal, number)) != sum
        || ordinal < 0
        || ordinal >= KINDS.length) {
      throw new IOException("a record fails its checksum");
    }
    kind = KINDS[ordinal];
    return true;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
