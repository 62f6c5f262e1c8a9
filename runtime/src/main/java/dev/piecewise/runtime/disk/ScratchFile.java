package dev.piecewise.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Rows that wait on disk for the process that wrote them. A row's checksum covers its place too,
 * and the file's length is kept in memory, so rows that are lost or out of place show as a flipped
 * bit does. That, and any failure of the disk, is an {@link UncheckedIOException}.
 *
 * <pre>
 * checksum(4) keyLength(4) valueLength(4) key value
 * </pre>
 */
public final class ScratchFile {
  private static final int KEY_LENGTH_AT = Integer.BYTES;
  private static final int VALUE_LENGTH_AT = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final ValueLayout.OfInt LENGTH =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** A row that has matched its checksum, and the place of the one after it. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Row(byte[] key, byte[] value, long next) {}

  private final Path path;
  private long size;
  private long rows;
  private int longestRow;

  /** The file is made when the first row is appended. */
  public ScratchFile(Path path) {
    this.path = path;
  }

  static int bytesOf(int keyLength, int valueLength) {
    return HEADER_BYTES + keyLength + valueLength;
  }

  /** Adds a row to a buffer for {@link #append(ByteBuffer)}. */
  static ByteBuffer put(ByteBuffer buffer, byte[] key, byte[] value, int valueLength) {
    return buffer
        .putInt(0)
        .putInt(key.length)
        .putInt(valueLength)
        .put(key)
        .put(value, 0, valueLength);
  }

  /** Appends a row without a key. */
  public void append(byte[] value, int length) {
    append(put(ByteBuffer.allocate(bytesOf(0, length)), new byte[0], value, length));
  }

  /** Appends the rows before the buffer's position. Thread-safe. */
  synchronized void append(ByteBuffer buffer) {
    buffer.flip();
    for (int at = 0; at < buffer.limit(); rows++) {
      int length = bytesOf(buffer.getInt(at + KEY_LENGTH_AT), buffer.getInt(at + VALUE_LENGTH_AT));
      buffer.putInt(at, checksum(size + at, buffer.array(), buffer.arrayOffset() + at, length));
      longestRow = Math.max(longestRow, length);
      at += length;
    }
    try (var file = FileChannel.open(path, CREATE, WRITE)) {
      while (buffer.hasRemaining()) {
        size += file.write(buffer, size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The bytes that have been appended. */
  public long size() {
    return size;
  }

  long rows() {
    return rows;
  }

  public Row read(long place) {
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      require(file.length() == size);
      file.seek(place + KEY_LENGTH_AT);
      var row = new byte[lengthOf(place, file.readInt(), file.readInt())];
      file.seek(place);
      file.readFully(row);
      return verified(place, row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For reads in any order, while the arena is open. */
  Mapped map(Arena arena) throws IOException {
    try (var file = FileChannel.open(path)) {
      require(file.size() == size);
      return new Mapped(file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena));
    }
  }

  /** Its bytes may change at any time, so only what {@link #read} has copied can be believed. */
  final class Mapped {
    private final MemorySegment bytes;

    private Mapped(MemorySegment bytes) {
      this.bytes = bytes;
    }

    Row read(long place) {
      int length = lengthOf(place, intAt(place + KEY_LENGTH_AT), intAt(place + VALUE_LENGTH_AT));
      return verified(place, copy(place, length));
    }

    byte[] unverifiedKey(long place) {
      int keyLength = intAt(place + KEY_LENGTH_AT);
      return copy(place + HEADER_BYTES, lengthOf(place, keyLength, 0) - HEADER_BYTES);
    }

    private int intAt(long at) {
      require(at + Integer.BYTES <= size);
      return bytes.get(LENGTH, at);
    }

    private byte[] copy(long at, int length) {
      var copy = new byte[length];
      MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, at, copy, 0, length);
      return copy;
    }
  }

  public void delete() {
    try {
      Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A damaged length must not size an array. */
  private int lengthOf(long place, int keyLength, int valueLength) {
    long length = (long) HEADER_BYTES + keyLength + valueLength;
    require(keyLength >= 0 && valueLength >= 0 && length <= Math.min(longestRow, size - place));
    return (int) length;
  }

  private Row verified(long place, byte[] row) {
    var header = ByteBuffer.wrap(row);
    require(header.getInt(0) == checksum(place, row, 0, row.length));
    int valueAt = HEADER_BYTES + header.getInt(KEY_LENGTH_AT);
    return new Row(
        Arrays.copyOfRange(row, HEADER_BYTES, valueAt),
        Arrays.copyOfRange(row, valueAt, row.length),
        place + row.length);
  }

  /** Reports damage unless something holds that did of the rows as they were appended. */
  void require(boolean holds) {
    if (!holds) {
      String reason = path + " has changed since it was written, so its disk may be failing";
      throw new UncheckedIOException(reason, new IOException(reason));
    }
  }

  private static int checksum(long place, byte[] bytes, int rowAt, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, rowAt + KEY_LENGTH_AT, length - KEY_LENGTH_AT);
    return (int) checksum.getValue() ^ Long.hashCode(place);
  }
}
