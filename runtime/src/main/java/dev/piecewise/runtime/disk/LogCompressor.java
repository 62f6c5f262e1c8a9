package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Compresses the writes of the shared log, each by itself, so that damage to one harms no other and
 * a read expands only one. What they have in common is in their segment's dictionary, which is a
 * sample of the writes just before it. See journal/log-footprint.md.
 *
 * <p>The compressed changes take the place of the second string of the owner's part, which is
 * otherwise empty. A write that does not shrink stays as it is.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a view of a whole array.
final class LogCompressor {
  /** Larger changes stay as they are, since a read of any one value would expand them all. */
  static final int MOST_BYTES = 32 << 10;

  /** A larger block stays as it is. Only large values or a stalled disk make one. */
  private static final int BLOCK_BYTES = 2 << 20;

  /** A dictionary holds the start of so many writes, each from another block. */
  private static final int SAMPLES = 5;

  private static final int SAMPLE_BYTES = 384;

  /**
   * A block in one of its two forms, with room for its header.
   *
   * @param layout null if the two are the same
   */
  @SuppressWarnings("ArrayRecordComponent") // Forms are never compared.
  record Form(byte[] bytes, int length, BlockLayout layout) {
    ByteBuffer payload() {
      return ByteBuffer.wrap(
          bytes, Segment.BLOCK_HEADER_BYTES, length - Segment.BLOCK_HEADER_BYTES);
    }
  }

  private final Path folder;
  private final byte[] samples = new byte[SAMPLES * SAMPLE_BYTES];
  private final BlockLayout layout = new BlockLayout();
  private int sampled;

  /** These are null until a segment has a dictionary. */
  private ByteBuffer stored;

  private Lz4 lz4;

  LogCompressor(Path folder) {
    this.folder = folder;
  }

  /** Draws the dictionary for all later blocks. It is empty while there has been no write. */
  byte[] nextDictionary(int room) throws IOException {
    if (sampled == 0 || room <= 0) {
      return new byte[0];
    }
    Lz4.load(folder);
    byte[] dictionary = Arrays.copyOf(samples, Math.min(room, samples.length));
    lz4 = new Lz4(dictionary);
    stored = stored == null ? ByteBuffer.allocate(BLOCK_BYTES) : stored;
    return dictionary;
  }

  /** The result holds until the next call. */
  Form compress(byte[] plain, int length) {
    sample(plain, length);
    if (lz4 == null || length > BLOCK_BYTES) {
      return new Form(plain, length, null);
    }
    stored.position(Segment.BLOCK_HEADER_BYTES);
    LogRecordFormat.forEachWrite(
        plain,
        Segment.BLOCK_HEADER_BYTES,
        length,
        (start, _, _, changesAt, end) -> add(plain, start, changesAt, end));
    return new Form(stored.array(), stored.position(), layout.finish());
  }

  private void sample(byte[] plain, int length) {
    int count = Math.min(SAMPLE_BYTES, length - Segment.BLOCK_HEADER_BYTES);
    if (count > 0) {
      sampled = sampled % SAMPLES + 1;
      System.arraycopy(
          plain, Segment.BLOCK_HEADER_BYTES, samples, (sampled - 1) * SAMPLE_BYTES, count);
    }
  }

  private void add(byte[] plain, int start, int changesAt, int end) {
    int storedAt = stored.put(plain, start, changesAt - start).position();
    int count = end - changesAt;
    int compressed =
        count == 0 || count > MOST_BYTES
            ? 0
            : lz4.compress(plain, changesAt, count, stored.array(), storedAt, count - 1);
    if (compressed == 0) {
      stored.put(plain, changesAt, count);
    } else {
      stored.putInt(storedAt - Integer.BYTES, compressed).position(storedAt + compressed);
    }
    layout.add(changesAt, storedAt, compressed);
  }

  /** Joins whole writes, which are views of one stored block, into a plain block. */
  static Form expand(List<ByteBuffer> writes, byte[] dictionary) {
    var plain = new LogBlock(new byte[Segment.PAGE_BYTES]);
    var layout = new BlockLayout();
    byte[] changes = new byte[MOST_BYTES];
    for (ByteBuffer view : writes) {
      byte[] block = view.array();
      LogRecordFormat.forEachWrite(
          block,
          view.position(),
          view.limit(),
          (start, ownerAt, ownerLength, changesAt, end) -> {
            int storedAt = ownerAt + ownerLength + Integer.BYTES;
            int compressed = changesAt - storedAt;
            if (compressed <= 0) {
              layout.add(plain.append(block, start, end - start) + changesAt - start, changesAt, 0);
              return;
            }
            int count = expand(block, storedAt, compressed, dictionary, changes);
            plain.append(block, start, ownerAt + ownerLength - start);
            plain.append(new byte[Integer.BYTES], 0, Integer.BYTES);
            layout.add(plain.append(changes, 0, count), storedAt, compressed);
          });
    }
    int length = Segment.BLOCK_HEADER_BYTES + plain.payloadBytes();
    return new Form(plain.read(0, length), length, layout.finish());
  }

  /**
   * Puts the changes of one write into an array of {@link #MOST_BYTES}, and returns their length.
   */
  static int expand(byte[] compressed, int from, int length, byte[] dictionary, byte[] changes) {
    int count = Lz4.decompress(compressed, from, length, dictionary, changes);
    if (count < 0) {
      throw new DamagedDisk("a write in the log cannot be decompressed");
    }
    return count;
  }
}
