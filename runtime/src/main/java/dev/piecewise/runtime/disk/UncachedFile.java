package dev.piecewise.runtime.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/**
 * A file as the device has it, where the file system allows. The page cache would vouch for bytes
 * that are rotten underneath, and would give up useful pages for these.
 */
final class UncachedFile extends InputStream {
  private static final int CHUNK_BYTES = 256 << 10;

  private final Path path;
  private final FileChannel file;
  private final ByteBuffer chunk;
  private final IntConsumer onRead;
  private boolean ended;

  /** The buffer is from {@link #newBuffer}. It is told the size of each read, and may block. */
  UncachedFile(Path path, ByteBuffer buffer, IntConsumer onRead) throws IOException {
    this.path = path;
    this.file = open(path, READ);
    this.chunk = buffer.limit(0);
    this.onRead = onRead;
  }

  static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(2 * CHUNK_BYTES).alignedSlice(CHUNK_BYTES);
  }

  /** Reads and writes must be of whole pages, to and from a buffer of {@link #newBuffer}. */
  static FileChannel open(Path path, OpenOption mode) throws IOException {
    try {
      if (CHUNK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        // By name, since only some JDKs have it.
        var options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
        return FileChannel.open(path, mode, (OpenOption) options.getField("DIRECT").get(null));
      }
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // Any trouble with the file itself shows again below.
    }
    return FileChannel.open(path, mode);
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? chunk.get() & 0xff : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!hasMore()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(bytes, offset, count);
    return count;
  }

  private boolean hasMore() throws IOException {
    if (!chunk.hasRemaining() && !ended) {
      long left = file.size() - file.position();
      try {
        file.read(chunk.clear().limit(CHUNK_BYTES));
      } catch (IOException e) {
        throw BadSectors.naming(path, e);
      }
      // Nothing may be read from beyond a part of a block, even if the file has grown since.
      ended = left <= chunk.position() || chunk.position() % Segment.PAGE_BYTES != 0;
      onRead.accept(chunk.flip().remaining());
    }
    return chunk.hasRemaining();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
