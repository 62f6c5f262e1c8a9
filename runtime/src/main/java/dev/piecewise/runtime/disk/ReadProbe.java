package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times reads of a table's file from the device. Only leaders read rows, so their reads could not
 * show when a disk that has lost its leads is well again.
 */
public final class ReadProbe {
  private static final int READS = 2;

  private final Path tableFolder;
  private final ByteBuffer page =
      ByteBuffer.allocateDirect(2 * Segment.PAGE_BYTES).alignedSlice(Segment.PAGE_BYTES);

  public ReadProbe(Path tableFolder) {
    this.tableFolder = tableFolder;
  }

  /** Blocks. Zero if there is nothing to read; damage is for the table itself to find. */
  public Duration quickestRead() {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(tableFolder, "*.sst")) {
      for (Path file : files) {
        long pages = Files.size(file) / Segment.PAGE_BYTES;
        if (pages > 0) {
          return quickestReadOf(file, pages);
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // A merge may have deleted the file.
    }
    return Duration.ZERO;
  }

  private Duration quickestReadOf(Path file, long pages) throws IOException {
    long quickestNanos = Long.MAX_VALUE;
    try (FileChannel channel = UncachedFile.open(file, StandardOpenOption.READ)) {
      for (int read = 0; read < READS; read++) {
        long offset = ThreadLocalRandom.current().nextLong(pages) * Segment.PAGE_BYTES;
        long startNanos = System.nanoTime();
        channel.read(page.clear().limit(Segment.PAGE_BYTES), offset);
        quickestNanos = Math.min(quickestNanos, System.nanoTime() - startNanos);
      }
    }
    return Duration.ofNanos(quickestNanos);
  }
}
