package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.PackedChanges;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.rocksdb.WriteBatch;

/**
 * Builds a write batch in its serialized form, which is that of RocksDB's own write-ahead log and
 * so does not change. It takes one native call, and not one for each row.
 *
 * <pre>
 * batch:  sequence(8) count(4) changes
 * change: kind(1) column family(varint), then one or two of length(varint) bytes
 * </pre>
 */
final class WriteBatchBuilder implements PackedChanges.Visitor {
  private static final byte DELETE = 0x4;
  private static final byte PUT = 0x5;
  private static final byte DELETE_RANGE = 0xe;
  private static final int MOST_OVERHEAD_BYTES = 16;

  private final int family;
  private byte[] bytes;
  private int length = Long.BYTES + Integer.BYTES;
  private int count;

  WriteBatchBuilder(int family, int expectedBytes) {
    this.family = family;
    bytes = new byte[length + expectedBytes];
  }

  @Override
  public void row(byte[] source, int keyAt, int keyLength, int valueLength) {
    begin(valueLength == 0 ? DELETE : PUT, keyLength + valueLength);
    string(source, keyAt, keyLength);
    if (valueLength > 0) {
      string(source, keyAt + keyLength, valueLength);
    }
  }

  @Override
  public void deleteRange(Bytes from, Bytes to) {
    begin(DELETE_RANGE, from.length() + to.length());
    string(from.unwrap(), 0, from.length());
    string(to.unwrap(), 0, to.length());
  }

  WriteBatch build() {
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
    return new WriteBatch(Arrays.copyOf(bytes, length));
  }

  private void begin(byte kind, int contentBytes) {
    int needed = length + MOST_OVERHEAD_BYTES + contentBytes;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, needed + needed / 4);
    }
    count++;
    bytes[length++] = kind;
    varint(family);
  }

  private void string(byte[] source, int from, int size) {
    varint(size);
    System.arraycopy(source, from, bytes, length, size);
    length += size;
  }

  private void varint(int number) {
    int rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[length++] = (byte) (rest | 0x80);
    }
    bytes[length++] = (byte) rest;
  }
}
