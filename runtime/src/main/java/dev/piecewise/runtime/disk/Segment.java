package dev.piecewise.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * One file of the shared log: a page of header, and then blocks.
 *
 * <p>A <em>block</em> is what one sync made durable. It starts on a page boundary, so a torn write
 * cannot harm an earlier one. Its stamp mixes its position with the segment's random salt, so
 * neither what a reused file held before nor a client's bytes can pass for a block.
 *
 * <pre>
 * header: checksum(4) version(4) sequence(8) salt(8) end of the previous segment(8)
 * block:  stamp(8) checksum(4) payload length(4) oldest segment needed(8) payload, padding
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a whole array.
final class Segment {
  static final int PAGE_BYTES = 4096;
  static final int BLOCK_HEADER_BYTES = 24;

  private static final int FORMAT_VERSION = 2;
  private static final int HEADER_BYTES = 32;
  private static final int CHECKSUM_AT = 8;
  private static final int LENGTH_AT = 12;
  private static final int OLDEST_AT = 16;
  private static final SecureRandom salts = new SecureRandom();

  /** A block that was read back whole. Its bytes include its header. */
  record Stored(long oldestNeeded, ByteBuffer bytes) {}

  private final FileChannel file;
  private final long sequence;
  private final long salt;
  private final long previousEnd;

  /** Where the next block goes. */
  private volatile long end = PAGE_BYTES;

  /** Where the last block that was read back begins. */
  private long lastRead = PAGE_BYTES;

  private Segment(FileChannel file, long sequence, long salt, long previousEnd) {
    this.file = file;
    this.sequence = sequence;
    this.salt = salt;
    this.previousEnd = previousEnd;
  }

  /** Makes a new or used file into an empty segment, durably. */
  static Segment format(Path path, long sequence, long previousEnd) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    var segment = new Segment(file, sequence, salts.nextLong(), previousEnd);
    try {
      segment.write(segment.header(), 0);
      segment.force();
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return segment;
  }

  private ByteBuffer header() {
    ByteBuffer header = ByteBuffer.allocate(PAGE_BYTES).position(Integer.BYTES);
    header.putInt(FORMAT_VERSION).putLong(sequence).putLong(salt).putLong(previousEnd);
    return header.putInt(0, checksum(header.array(), Integer.BYTES, HEADER_BYTES)).clear();
  }

  static Segment open(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, READ, WRITE);
    ByteBuffer header = read(file, 0, HEADER_BYTES);
    if (header == null
        || header.getInt() != checksum(header.array(), Integer.BYTES, HEADER_BYTES)) {
      file.close();
      throw new DamagedDisk(path + " has a damaged header");
    }
    int version = header.getInt();
    if (version != FORMAT_VERSION) {
      file.close();
      throw new IOException(
          path
              + " is in log format "
              + version
              + ", and this version reads only "
              + FORMAT_VERSION);
    }
    return new Segment(file, header.getLong(), header.getLong(), header.getLong());
  }

  long sequence() {
    return sequence;
  }

  long previousEnd() {
    return previousEnd;
  }

  long end() {
    return end;
  }

  /** Reads the block at {@link #end} and moves past it. Null if no whole block is there. */
  Stored readNext() throws IOException {
    long start = end;
    ByteBuffer header = read(file, start, BLOCK_HEADER_BYTES);
    if (header == null || header.getLong(0) != stampAt(start)) {
      return null;
    }
    long length = (long) BLOCK_HEADER_BYTES + header.getInt(LENGTH_AT);
    if (length < BLOCK_HEADER_BYTES || length > Math.min(Block.MAX_BYTES, file.size() - start)) {
      return null;
    }
    ByteBuffer block = read(start, (int) length);
    if (block.getInt(CHECKSUM_AT) != checksum(block.array(), LENGTH_AT, (int) length)) {
      return null;
    }
    lastRead = start;
    end = start + padded((int) length);
    return new Stored(block.getLong(OLDEST_AT), block);
  }

  /**
   * Makes the last block that was read durable. It may be only in the page cache, and if its sync
   * failed, the kernel takes those pages for saved until they are written again.
   */
  void secureLastBlock() throws IOException {
    write(read(lastRead, (int) Math.max(0, Math.min(end, file.size()) - lastRead)), lastRead);
    force();
  }

  /** Whether a stream of this file has its header, and whole blocks up to a past {@link #end}. */
  boolean isWholeIn(InputStream bytes, long limit) throws IOException {
    byte[] page = new byte[PAGE_BYTES];
    if (bytes.readNBytes(page, 0, PAGE_BYTES) < HEADER_BYTES
        || !Arrays.equals(page, 0, HEADER_BYTES, header().array(), 0, HEADER_BYTES)) {
      return false;
    }
    ByteBuffer header = ByteBuffer.wrap(page);
    for (long position = PAGE_BYTES; position < limit; position += PAGE_BYTES) {
      bytes.readNBytes(page, 0, PAGE_BYTES);
      int expected = header.getInt(CHECKSUM_AT);
      long left = (long) BLOCK_HEADER_BYTES + header.getInt(LENGTH_AT);
      if (header.getLong(0) != stampAt(position)
          || left < BLOCK_HEADER_BYTES
          || left > limit - position) {
        return false;
      }
      var checksum = new CRC32C();
      checksum.update(page, LENGTH_AT, (int) Math.min(left, PAGE_BYTES) - LENGTH_AT);
      for (left -= PAGE_BYTES; left > 0; left -= PAGE_BYTES, position += PAGE_BYTES) {
        checksum.update(page, 0, (int) Math.min(left, bytes.readNBytes(page, 0, PAGE_BYTES)));
      }
      if ((int) checksum.getValue() != expected) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a block was begun beyond {@link #end}. No block is begun until the one before it is
   * synced, so this is what tells damage from a torn tail.
   */
  boolean hasLaterBlock() throws IOException {
    long size = file.size();
    for (long page = end + PAGE_BYTES; page + Long.BYTES <= size; page += PAGE_BYTES) {
      if (read(page, Long.BYTES).getLong() == stampAt(page)) {
        return true;
      }
    }
    return false;
  }

  /** Fills in the header of a block, whose array has room for padding, and writes it. */
  void append(byte[] block, int length, long oldestNeeded) throws IOException {
    long start = end;
    ByteBuffer bytes = ByteBuffer.wrap(block, 0, padded(length));
    bytes.putLong(0, stampAt(start));
    bytes.putInt(LENGTH_AT, length - BLOCK_HEADER_BYTES).putLong(OLDEST_AT, oldestNeeded);
    bytes.putInt(CHECKSUM_AT, checksum(block, LENGTH_AT, length));
    write(bytes, start);
    end = start + padded(length);
  }

  void force() throws IOException {
    file.force(false);
  }

  ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer bytes = read(file, position, length);
    if (bytes == null) {
      throw new DamagedDisk("log segment " + sequence + " has been cut short");
    }
    return bytes;
  }

  void close() throws IOException {
    file.close();
  }

  static int padded(int length) {
    return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES;
  }

  static int checksum(byte[] bytes, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }

  private long stampAt(long position) {
    return salt ^ position;
  }

  private void write(ByteBuffer bytes, long position) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, position + bytes.position());
    }
  }

  /** Null if the file ends too soon. */
  private static ByteBuffer read(FileChannel file, long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, position + bytes.position()) < 0) {
        return null;
      }
    }
    return bytes.flip();
  }
}
