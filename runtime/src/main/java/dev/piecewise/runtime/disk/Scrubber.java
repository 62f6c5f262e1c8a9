package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads a node's files again and again, so that damage to rows that nobody asks for does not lie
 * hidden until a second disk fails. The first pass is quick, since the node is not called recovered
 * before it ends. The rest are slow and even, since they share a device with the log's syncs.
 */
public final class Scrubber implements AutoCloseable {
  private static final long FIRST_BYTES_PER_SECOND = 256 << 20;
  private static final long LATER_BYTES_PER_SECOND = 2 << 20;
  private static final double REST_FOR_EACH_PASS = 0.25;
  private static final Duration LEAST_REST = Duration.ofSeconds(2);

  /** Opens files for a pass, one at a time. Reading them takes as long as the pace demands. */
  public interface Reader {
    InputStream open(Path file) throws IOException;
  }

  /** Verifies everything once. */
  public interface Pass {
    void run(Reader reader) throws IOException;
  }

  private final CountDownLatch closing = new CountDownLatch(1);
  private final BackgroundThread backgroundThread;

  public Scrubber(Pass pass, Consumer<Throwable> onFailure) {
    backgroundThread = new BackgroundThread("scrubber", () -> repeat(pass), onFailure);
  }

  private void repeat(Pass pass) throws IOException {
    var buffer = UncachedFile.newBuffer();
    try {
      for (long pace = FIRST_BYTES_PER_SECOND; ; pace = LATER_BYTES_PER_SECOND) {
        double nanosPerByte = 1e9 / pace;
        long start = System.nanoTime();
        pass.run(file -> new UncachedFile(file, buffer, bytes -> rest(bytes * nanosPerByte)));
        rest(
            Math.max(
                (double) LEAST_REST.toNanos(), REST_FOR_EACH_PASS * (System.nanoTime() - start)));
      }
    } catch (CancellationException _) {
      // It is being closed.
    }
  }

  private void rest(double nanos) {
    try {
      if (closing.await((long) nanos, TimeUnit.NANOSECONDS)) {
        throw new CancellationException();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new CancellationException();
    }
  }

  @Override
  public void close() {
    closing.countDown();
    backgroundThread.join();
  }
}
