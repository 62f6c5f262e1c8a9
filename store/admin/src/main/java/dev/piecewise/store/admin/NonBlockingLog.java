package dev.piecewise.store.admin;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands before a node's standard error, which may be a full pipe or a file on a hung disk. Lines
 * are written by another thread, or dropped if too many are waiting. That goes for every thread's,
 * since the logger prints under one lock, which an event loop may want.
 */
final class NonBlockingLog extends PrintStream {
  static final int MOST_WAITING = 1_024;

  private static final long LAST_WORDS_SECONDS = 5;

  private final PrintStream target;
  private final AtomicLong dropped = new AtomicLong();
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().daemon().name("log-output").factory(),
          (_, _) -> dropped.incrementAndGet());

  NonBlockingLog(PrintStream target) {
    super(OutputStream.nullOutputStream(), false, target.charset());
    this.target = target;
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    writer.execute(
        () -> {
          target.writeBytes(copy);
          long count = dropped.getAndSet(0);
          if (count > 0) {
            target.println("Lines dropped while the log could not be written: " + count + ".");
          }
          target.flush();
        });
  }

  /** In one write, so that a line is kept or dropped whole. */
  @Override
  public void println(String line) {
    writeBytes((line + System.lineSeparator()).getBytes(charset()));
  }

  @Override
  public void println(Object line) {
    println(String.valueOf(line));
  }

  /** Waits a few seconds at most until all has been written. */
  @Override
  public void close() {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(LAST_WORDS_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
