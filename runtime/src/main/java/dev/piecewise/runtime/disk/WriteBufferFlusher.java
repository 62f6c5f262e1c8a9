package dev.piecewise.runtime.disk;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The thread that writes to RocksDB, in the order of asking, so that machines need not. */
final class WriteBufferFlusher {
  private record Chore(int bytes, Runnable work) {}

  private final BlockingQueue<Chore> chores = new LinkedBlockingQueue<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final long fullBytes;
  private final BackgroundThread backgroundThread;

  /** The worker's own. */
  private boolean finished;

  /** Beyond a backlog of {@code fullBytes}, whoever writes does the work, and so slows down. */
  WriteBufferFlusher(long fullBytes, Consumer<Throwable> onFailure) {
    this.fullBytes = fullBytes;
    backgroundThread = new BackgroundThread("table-writer", this::run, onFailure);
  }

  void add(int bytes, Runnable work) {
    backlogBytes.addAndGet(bytes);
    chores.add(new Chore(bytes, work));
  }

  boolean isCongested() {
    return backlogBytes.get() >= fullBytes / 2;
  }

  /** Whether it would be full with so many more bytes. */
  boolean isFullWith(long bytes) {
    return backlogBytes.get() + bytes >= fullBytes && !backgroundThread.hasFailed();
  }

  /** Returns whether all that was asked for has been done. */
  boolean finish() {
    add(0, () -> finished = true);
    backgroundThread.join();
    return !backgroundThread.hasFailed();
  }

  private void run() throws InterruptedException {
    while (!finished) {
      Chore chore = chores.take();
      chore.work().run();
      backlogBytes.addAndGet(-chore.bytes());
    }
  }
}
