package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends a block of the shared log, and says whose writes are where in it. It is needed only when the
 * block's own header or checksum fails, so one flipped bit never hides whom it has harmed. In case
 * a whole page is lost, it also names the owners of the block before.
 *
 * <pre>
 * label: contents, their length(4), checksum(4), the complement of the block's stamp(8)
 * </pre>
 *
 * @param writes in their order, which together make up the payload
 * @param previousStart where the block before begins in the same segment, or 0
 */
record BlockFooter(
    long oldestNeeded, List<Write> writes, long previousStart, Set<String> previousOwners) {
  record Write(String owner, int length, int checksum) {}

  private static final int TRAILER_BYTES = 16;

  /** Makes the footers of one segment's blocks, in their order. */
  @SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a whole array.
  static final class Builder {
    private ByteBuffer writes = ByteBuffer.allocate(0);
    private ByteBuffer owners = ByteBuffer.allocate(0);
    private int count;
    private long previousStart;
    private int previousCount;
    private byte[] previousOwners = {};

    /** Notes the block's next write. */
    void add(byte[] block, int ownerAt, int ownerLength, int length, int checksum) {
      int bytes = Short.BYTES + ownerLength + 2 * Integer.BYTES;
      owners =
          withRoom(owners, bytes).putShort((short) ownerLength).put(block, ownerAt, ownerLength);
      writes =
          withRoom(writes, bytes).putShort((short) ownerLength).put(block, ownerAt, ownerLength);
      writes.putInt(length).putInt(checksum);
      count++;
    }

    byte[] finish(long start, long oldestNeeded, long stamp) {
      int size = 2 * (Long.BYTES + Integer.BYTES) + writes.position() + previousOwners.length;
      ByteBuffer footer = ByteBuffer.allocate(size + TRAILER_BYTES);
      footer.putLong(oldestNeeded).putInt(count).put(writes.flip());
      footer.putLong(previousStart).putInt(previousCount).put(previousOwners).putInt(size);
      footer.putInt(Segment.checksum(footer.array(), 0, footer.position())).putLong(~stamp);
      previousStart = start;
      previousCount = count;
      previousOwners = Arrays.copyOf(owners.array(), owners.position());
      count = 0;
      writes.clear();
      owners.clear();
      return footer.array();
    }

    private static ByteBuffer withRoom(ByteBuffer buffer, int bytes) {
      return bytes <= buffer.remaining()
          ? buffer
          : ByteBuffer.allocate(2 * (buffer.position() + bytes)).put(buffer.flip());
    }
  }

  /** Whether a block, of at least a page, ends with a label that is as it was written. */
  static boolean isWholeIn(byte[] block, long stamp) {
    int end = block.length - TRAILER_BYTES;
    ByteBuffer trailer = ByteBuffer.wrap(block).position(end);
    int length = trailer.getInt();
    return length >= 0
        && length <= end
        && trailer.getInt() == Segment.checksum(block, end - length, end + Integer.BYTES)
        && trailer.getLong() == ~stamp;
  }

  /** Null unless it is whole. */
  static BlockFooter in(byte[] block, long stamp) throws IOException {
    if (!isWholeIn(block, stamp)) {
      return null;
    }
    int end = block.length - TRAILER_BYTES;
    int length = ByteBuffer.wrap(block).getInt(end);
    var in = new DataInputStream(new ByteArrayInputStream(block, end - length, length));
    long oldestNeeded = in.readLong();
    var writes = new ArrayList<Write>();
    for (int left = in.readInt(); left > 0; left--) {
      writes.add(new Write(readOwner(in), in.readInt(), in.readInt()));
    }
    long previousStart = in.readLong();
    var previousOwners = new HashSet<String>();
    for (int left = in.readInt(); left > 0; left--) {
      previousOwners.add(readOwner(in));
    }
    return new BlockFooter(oldestNeeded, writes, previousStart, previousOwners);
  }

  private static String readOwner(DataInputStream in) throws IOException {
    return new String(in.readNBytes(in.readUnsignedShort()), UTF_8);
  }
}
