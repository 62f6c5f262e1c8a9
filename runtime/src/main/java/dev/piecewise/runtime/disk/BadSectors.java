package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.Segment.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.READ;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/**
 * Turns sectors that cannot be read into plain damage, which the stores know how to handle. A page
 * counts as bad only if it fails again and again while another file of the same disk can be read,
 * since a fault that passes must cost nothing.
 */
public final class BadSectors {
  private static final int RETRIES = 4;
  private static final Duration PAUSE = Duration.ofMillis(500);

  private BadSectors() {}

  /**
   * Returns where the bad pages of a file begin.
   *
   * @throws IOException if the control file cannot be read either
   */
  public static Set<Long> in(Path file, Path control) throws IOException {
    ByteBuffer buffer = UncachedFile.newBuffer();
    Set<Long> bad = new TreeSet<>();
    try (FileChannel suspect = UncachedFile.open(file, READ);
        FileChannel good = UncachedFile.open(control, READ)) {
      long size = suspect.size();
      for (long chunk = 0; chunk < size; chunk += buffer.capacity()) {
        if (!canRead(suspect, buffer.clear(), chunk)) {
          long end = Math.min(size, chunk + buffer.capacity());
          for (long page = chunk; page < end; page += PAGE_BYTES) {
            bad.add(page);
          }
        }
      }
      for (int retry = 0; retry < RETRIES && !bad.isEmpty(); retry++) {
        Thread.sleep(PAUSE);
        bad.removeIf(page -> canRead(suspect, buffer.clear().limit(PAGE_BYTES), page));
        good.read(buffer.clear().limit(PAGE_BYTES), 0);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    return bad;
  }

  /** Copies a file durably. A bad page is filled with ones, unless the page cache still has it. */
  public static void copy(Path from, Path to, Set<Long> bad) throws IOException {
    try (FileChannel file = FileChannel.open(from, READ);
        var copy = new BufferedOutputStream(Files.newOutputStream(to))) {
      long size = file.size();
      for (long page = 0; page < size; page += PAGE_BYTES) {
        var bytes = new byte[(int) Math.min(PAGE_BYTES, size - page)];
        try {
          for (var rest = ByteBuffer.wrap(bytes);
              rest.hasRemaining() && file.read(rest, page + rest.position()) >= 0; ) {
            // A read may stop short.
          }
        } catch (IOException e) {
          if (!bad.contains(page)) {
            throw e;
          }
          Arrays.fill(bytes, (byte) 0xff);
        }
        copy.write(bytes);
      }
    }
    DurableFiles.force(to);
  }

  private static boolean canRead(FileChannel file, ByteBuffer buffer, long position) {
    try {
      // A read may also stop short just before a bad page.
      long wanted = Math.min(buffer.remaining(), file.size() - position);
      return file.read(buffer, position) >= wanted;
    } catch (IOException _) {
      return false;
    }
  }

  /** The system's own message does not say which file it was. */
  static IOException naming(Path file, IOException failure) {
    return new IOException(file + " cannot be read: " + DurableFiles.explain(failure), failure);
  }
}
