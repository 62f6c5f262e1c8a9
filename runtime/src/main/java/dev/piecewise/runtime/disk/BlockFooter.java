package dev.piecewise.runtime.disk;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  byte[] encode(long stamp) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeLong(oldestNeeded);
    out.writeInt(writes.size());
    for (Write write : writes) {
      out.writeUTF(write.owner);
      out.writeInt(write.length);
      out.writeInt(write.checksum);
    }
    out.writeLong(previousStart);
    out.writeInt(previousOwners.size());
    for (String owner : previousOwners) {
      out.writeUTF(owner);
    }
    out.writeInt(bytes.size());
    out.writeInt(Segment.checksum(bytes.toByteArray(), 0, bytes.size()));
    out.writeLong(~stamp);
    return bytes.toByteArray();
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
      writes.add(new Write(in.readUTF(), in.readInt(), in.readInt()));
    }
    long previousStart = in.readLong();
    var previousOwners = new HashSet<String>();
    for (int left = in.readInt(); left > 0; left--) {
      previousOwners.add(in.readUTF());
    }
    return new BlockFooter(oldestNeeded, writes, previousStart, previousOwners);
  }
}
