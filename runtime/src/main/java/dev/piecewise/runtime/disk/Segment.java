package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * One file of the shared log: a page of header, and then blocks.
 *
 * <p>A <em>block</em> is what one sync made durable. It starts on a page boundary, so a torn write
 * cannot harm an earlier one. Its stamp mixes its position with the segment's random salt, so
 * neither what a reused file held before nor a client's bytes can pass for a block.
 *
 * <p>The header is there twice, and a block ends with a {@link BlockFooter}. Only a header of
 * version 4 has a dictionary, with which a {@link LogCompressor} has compressed the writes.
 *
 * <pre>
 * header: checksum(4) version(4) sequence(8) salt(8) end of the previous segment(8)
 *         claim length(4) claim, dictionary length(4) dictionary, checksum of the whole header(4)
 * block:  stamp(8) checksum(4) payload length(4) oldest segment needed(8) block length(4)
 *         payload, padding, label
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a whole array.
final class Segment {
  static final int PAGE_BYTES = 4096;
  static final int BLOCK_HEADER_BYTES = 28;

  private static final int PLAIN_VERSION = 3;
  private static final int COMPRESSED_VERSION = 4;
  private static final int HEADER_BYTES = 32;
  private static final int SECOND_HEADER_AT = PAGE_BYTES / 2;
  private static final int CHECKSUM_AT = 8;
  private static final int LENGTH_AT = 12;
  private static final int OLDEST_AT = 16;
  private static final int SIZE_AT = 24;
  private static final SecureRandom salts = new SecureRandom();

  /**
   * What could be read of a block.
   *
   * @param intact views of an array that begins with the block; each holds whole writes
   * @param lost the owners that have a damaged write in it, of whom nothing is among the intact
   */
  record Stored(
      long start, long end, long oldestNeeded, List<ByteBuffer> intact, Set<String> lost) {}

  private final Path path;
  private final FileChannel file;
  private final long sequence;
  private final long salt;
  private final long previousEnd;
  private final String claim;

  /** Empty if nothing in it is compressed. */
  private final byte[] dictionary;

  /** Null if it is only read, or if its log does not compress. */
  private LogCompressor compressor;

  /** How much longer its blocks would be, had they not been compressed. */
  private final AtomicLong savedBytes = new AtomicLong();

  /** Where the next block goes. */
  private volatile long end = PAGE_BYTES;

  /** Where the last block that was read back begins. */
  private long lastRead = PAGE_BYTES;

  private final BlockFooter.Builder footers = new BlockFooter.Builder();

  private Segment(
      Path path,
      FileChannel file,
      long sequence,
      long salt,
      long previousEnd,
      String claim,
      byte[] dictionary) {
    this.path = path;
    this.file = file;
    this.sequence = sequence;
    this.salt = salt;
    this.previousEnd = previousEnd;
    this.claim = claim;
    this.dictionary = dictionary;
  }

  /**
   * Makes a new or used file into an empty segment, durably. It is to be moved to a path.
   *
   * @param compressor null for none. No earlier segment may be appended to after this
   */
  static Segment format(
      Path spare,
      Path path,
      long sequence,
      long previousEnd,
      String claim,
      LogCompressor compressor)
      throws IOException {
    int room = SECOND_HEADER_AT - HEADER_BYTES - 3 * Integer.BYTES - claim.getBytes(UTF_8).length;
    byte[] dictionary = compressor == null ? new byte[0] : compressor.nextDictionary(room);
    FileChannel file = FileChannel.open(spare, CREATE, READ, WRITE);
    var segment =
        new Segment(path, file, sequence, salts.nextLong(), previousEnd, claim, dictionary);
    segment.compressor = compressor;
    try {
      segment.write(ByteBuffer.wrap(segment.headerPage()), 0);
      segment.force();
    } catch (IOException e) {
      file.close();
      throw e;
    }
    return segment;
  }

  private byte[] headerPage() {
    byte[] page = new byte[PAGE_BYTES];
    byte[] claimBytes = claim.getBytes(UTF_8);
    ByteBuffer header = ByteBuffer.wrap(page, 0, SECOND_HEADER_AT).position(Integer.BYTES);
    header.putInt(hasDictionary() ? COMPRESSED_VERSION : PLAIN_VERSION);
    header.putLong(sequence).putLong(salt).putLong(previousEnd);
    header.putInt(0, checksum(page, Integer.BYTES, HEADER_BYTES));
    header.putInt(claimBytes.length).put(claimBytes);
    if (hasDictionary()) {
      header.putInt(dictionary.length).put(dictionary);
    }
    header.putInt(checksum(page, Integer.BYTES, header.position()));
    System.arraycopy(page, 0, page, SECOND_HEADER_AT, SECOND_HEADER_AT);
    return page;
  }

  /** One good copy of the header is enough. */
  static Segment open(Path path) throws IOException {
    FileChannel file = FileChannel.open(path, READ, WRITE);
    try {
      for (int at : new int[] {0, SECOND_HEADER_AT}) {
        Segment segment = parse(path, file, read(path, file, at, SECOND_HEADER_AT));
        if (segment != null) {
          return segment;
        }
      }
      throw new DamagedDisk(path + " has a damaged header");
    } catch (IOException | DamagedDisk e) {
      file.close();
      throw e;
    }
  }

  private static Segment parse(Path path, FileChannel file, ByteBuffer header) throws IOException {
    if (header == null
        || header.getInt() != checksum(header.array(), Integer.BYTES, HEADER_BYTES)) {
      return null;
    }
    int version = header.getInt();
    if (version != PLAIN_VERSION && version != COMPRESSED_VERSION) {
      throw new IOException(
          "%s is in log format %d, and this version reads only %d and %d"
              .formatted(path, version, PLAIN_VERSION, COMPRESSED_VERSION));
    }
    long sequence = header.getLong();
    long salt = header.getLong();
    long previousEnd = header.getLong();
    byte[] claim = nextString(header);
    byte[] dictionary = version == PLAIN_VERSION ? new byte[0] : nextString(header);
    if (claim == null
        || dictionary == null
        || checksum(header.array(), Integer.BYTES, header.position()) != header.getInt()) {
      return null;
    }
    return new Segment(
        path, file, sequence, salt, previousEnd, new String(claim, UTF_8), dictionary);
  }

  /** Null, and nothing is taken, unless it leaves room for four more bytes. */
  private static byte[] nextString(ByteBuffer header) {
    int length = header.getInt(header.position());
    if (length < 0 || length > header.remaining() - 2 * Integer.BYTES) {
      return null;
    }
    byte[] bytes = new byte[header.getInt()];
    header.get(bytes);
    return bytes;
  }

  boolean hasBothHeaders() throws IOException {
    ByteBuffer page = read(path, file, 0, PAGE_BYTES);
    return page != null && Arrays.equals(page.array(), headerPage());
  }

  String claim() {
    return claim;
  }

  boolean hasDictionary() {
    return dictionary.length > 0;
  }

  byte[] dictionary() {
    return dictionary;
  }

  long savedBytes() {
    return savedBytes.get();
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

  /** The block at {@link #end}. Null if no whole block is there. */
  Stored readWhole() throws IOException {
    byte[] block = wholeBlockAt(end);
    return block == null ? null : withWholePayload(block);
  }

  private byte[] wholeBlockAt(long start) throws IOException {
    int size = sizeOf(read(path, file, start, BLOCK_HEADER_BYTES), start);
    if (size == 0 || size > file.size() - start) {
      return null;
    }
    byte[] block = read(start, size).array();
    return isWhole(block, start) ? block : null;
  }

  /** The length that a block's header gives, or 0 if it cannot be the header of a block there. */
  private int sizeOf(ByteBuffer header, long start) {
    if (header == null || header.getLong(0) != stampAt(start)) {
      return 0;
    }
    int size = header.getInt(SIZE_AT);
    int payload = header.getInt(LENGTH_AT);
    return size % PAGE_BYTES == 0 && payload >= 0 && (long) BLOCK_HEADER_BYTES + payload < size
        ? size
        : 0;
  }

  private boolean isWhole(byte[] block, long start) {
    return hasWholePayload(block) && BlockFooter.isWholeIn(block, stampAt(start));
  }

  private static boolean hasWholePayload(byte[] block) {
    ByteBuffer header = ByteBuffer.wrap(block);
    return header.getInt(CHECKSUM_AT)
        == checksum(block, LENGTH_AT, BLOCK_HEADER_BYTES + header.getInt(LENGTH_AT));
  }

  private Stored withWholePayload(byte[] block) {
    ByteBuffer header = ByteBuffer.wrap(block);
    return new Stored(
        end,
        end + header.getInt(SIZE_AT),
        header.getLong(OLDEST_AT),
        List.of(ByteBuffer.wrap(block, BLOCK_HEADER_BYTES, header.getInt(LENGTH_AT))),
        Set.of());
  }

  /**
   * What is left of the block at {@link #end}, which is not whole: by its header, or else by its
   * label, or else by the label of the next block. Null if none of them can say.
   */
  Stored readDamaged() throws IOException {
    long fileSize = file.size();
    ByteBuffer header = read(path, file, end, BLOCK_HEADER_BYTES);
    if (sizeOf(header, end) > 0) {
      int length = BLOCK_HEADER_BYTES + header.getInt(LENGTH_AT);
      byte[] block = length <= fileSize - end ? read(end, length).array() : null;
      if (block != null && hasWholePayload(block)) {
        return withWholePayload(block);
      }
    }
    for (long page = end + PAGE_BYTES; page <= fileSize; page += PAGE_BYTES) {
      if (read(page - Long.BYTES, Long.BYTES).getLong() == ~stampAt(end)) {
        byte[] block = read(end, Math.toIntExact(page - end)).array();
        BlockFooter blockFooter = BlockFooter.in(block, stampAt(end));
        if (blockFooter != null) {
          return byLabel(block, blockFooter);
        }
      }
      byte[] next = wholeBlockAt(page);
      if (next != null) {
        BlockFooter blockFooter = BlockFooter.in(next, stampAt(page));
        return blockFooter.previousStart() == end
            ? new Stored(end, page, 0, List.of(), blockFooter.previousOwners())
            : null;
      }
    }
    return null;
  }

  private Stored byLabel(byte[] block, BlockFooter blockFooter) {
    var lost = new HashSet<String>();
    int at = BLOCK_HEADER_BYTES;
    for (BlockFooter.Write write : blockFooter.writes()) {
      if (checksum(block, at, at + write.length()) != write.checksum()) {
        lost.add(write.owner());
      }
      at += write.length();
    }
    var intact = new ArrayList<ByteBuffer>();
    at = BLOCK_HEADER_BYTES;
    for (BlockFooter.Write write : blockFooter.writes()) {
      if (!lost.contains(write.owner())) {
        intact.add(ByteBuffer.wrap(block, at, write.length()));
      }
      at += write.length();
    }
    return new Stored(end, end + block.length, blockFooter.oldestNeeded(), intact, lost);
  }

  /** A block's intact writes as they were appended. */
  List<ByteBuffer> plainWritesOf(Stored block) {
    return hasDictionary()
        ? List.of(LogCompressor.expand(block.intact(), dictionary).payload())
        : block.intact();
  }

  /** Hands over a block's intact writes as they were appended, and moves {@link #end} past it. */
  void replay(Stored block, BiConsumer<LogBlock, ByteBuffer> replay) {
    if (hasDictionary()) {
      LogCompressor.Form plain = LogCompressor.expand(block.intact(), dictionary);
      replay.accept(LogBlock.storedAt(this, block.start(), plain.layout()), plain.payload());
      savedBytes.addAndGet(
          plain.payload().remaining() - block.intact().stream().mapToLong(Buffer::remaining).sum());
    } else {
      LogBlock logBlock = LogBlock.storedAt(this, block.start());
      block.intact().forEach(writes -> replay.accept(logBlock, writes));
    }
    lastRead = block.start();
    end = block.end();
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
    if (!Arrays.equals(bytes.readNBytes(PAGE_BYTES), headerPage())) {
      return false;
    }
    for (long position = PAGE_BYTES; position < limit; ) {
      byte[] header = Arrays.copyOf(bytes.readNBytes(BLOCK_HEADER_BYTES), BLOCK_HEADER_BYTES);
      int size = sizeOf(ByteBuffer.wrap(header), position);
      if (size == 0 || size > limit - position) {
        return false;
      }
      byte[] block = Arrays.copyOf(header, size);
      bytes.readNBytes(block, BLOCK_HEADER_BYTES, size - BLOCK_HEADER_BYTES);
      if (!isWhole(block, position)) {
        return false;
      }
      position += size;
    }
    return true;
  }

  /** Whether a block was begun at {@link #end}, as far as its first bytes show. */
  boolean hasBegunBlock() throws IOException {
    ByteBuffer stamp = read(path, file, end, Long.BYTES);
    return stamp != null && stamp.getLong() == stampAt(end);
  }

  /**
   * Whether a block was begun beyond {@link #end}. No block is begun until the one before it is
   * synced, so this is what tells damage from a torn tail. Either end of that block will do, since
   * it may be torn itself.
   */
  boolean hasLaterBlock() throws IOException {
    long size = file.size();
    for (long page = end + PAGE_BYTES; page + Long.BYTES <= size; page += PAGE_BYTES) {
      if (read(page, Long.BYTES).getLong() == stampAt(page) || endsLaterBlock(page)) {
        return true;
      }
    }
    return false;
  }

  private boolean endsLaterBlock(long page) throws IOException {
    ByteBuffer trailer = read(path, file, page + PAGE_BYTES - Long.BYTES, Long.BYTES);
    long start = trailer == null ? 0 : ~trailer.getLong() ^ salt;
    return start > end && start <= page && start % PAGE_BYTES == 0;
  }

  /** Writes a block. Only the array's payload is kept. Returns null unless it was compressed. */
  BlockLayout append(byte[] buffer, int length, long oldestNeeded) throws IOException {
    LogCompressor.Form stored =
        compressor == null
            ? new LogCompressor.Form(buffer, length, null)
            : compressor.compress(buffer, length);
    store(stored.bytes(), stored.length(), oldestNeeded);
    savedBytes.addAndGet(length - stored.length());
    return stored.layout();
  }

  /** Gives a block its header and label, and writes it. */
  private void store(byte[] buffer, int length, long oldestNeeded) throws IOException {
    long start = end;
    LogRecordFormat.forEachWrite(
        buffer,
        BLOCK_HEADER_BYTES,
        length,
        (from, ownerAt, ownerLength, _, to) ->
            footers.add(buffer, ownerAt, ownerLength, to - from, checksum(buffer, from, to)));
    byte[] label = footers.finish(start, oldestNeeded, stampAt(start));
    int size = padded(length + label.length);
    byte[] block = size <= buffer.length ? buffer : Arrays.copyOf(buffer, size);
    Arrays.fill(block, length, size - label.length, (byte) 0);
    ByteBuffer bytes = ByteBuffer.wrap(block, 0, size).put(size - label.length, label);
    bytes.putLong(0, stampAt(start)).putInt(SIZE_AT, size);
    bytes.putInt(LENGTH_AT, length - BLOCK_HEADER_BYTES).putLong(OLDEST_AT, oldestNeeded);
    bytes.putInt(CHECKSUM_AT, checksum(block, LENGTH_AT, length));
    write(bytes, start);
    end = start + size;
  }

  void force() throws IOException {
    file.force(false);
  }

  ByteBuffer read(long position, int length) throws IOException {
    ByteBuffer bytes = read(path, file, position, length);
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

  /** Names the block at a position. No other block of any log has that name, but by chance. */
  long stampAt(long position) {
    return salt ^ position;
  }

  private void write(ByteBuffer bytes, long position) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, position + bytes.position());
    }
  }

  /** Null if the file ends too soon. */
  private static ByteBuffer read(Path path, FileChannel file, long position, int length)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, position + bytes.position()) < 0) {
          return null;
        }
      }
    } catch (IOException e) {
      throw BadSectors.naming(path, e);
    }
    return bytes.flip();
  }
}
