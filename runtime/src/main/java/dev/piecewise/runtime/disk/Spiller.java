package dev.piecewise.runtime.disk;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The thread that writes to RocksDB, in the order of asking, so that machines need not. */
final class Spiller {
  private static final long CONGESTED_BYTES = 32 << 20;

  /** Beyond this backlog, whoever writes does the work itself, and so slows down. */
  private static final long FULL_BYTES = 64 << 20;

  private record Chore(int bytes, Runnable work) {}

  private final BlockingQueue<Chore> chores = new LinkedBlockingQueue<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final Worker worker;

  /** The worker's own. */
  private boolean finished;

  Spiller(Consumer<Throwable> onFailure) {
    worker = new Worker("table-writer", this::run, onFailure);
  }

  void add(int bytes, Runnable work) {
    backlogBytes.addAndGet(bytes);
    chores.add(new Chore(bytes, work));
  }

  boolean isCongested() {
    return backlogBytes.get() >= CONGESTED_BYTES;
  }

  boolean isFull() {
    return backlogBytes.get() >= FULL_BYTES && !worker.hasFailed();
  }

  /** Returns whether all that was asked for has been done. */
  boolean finish() {
    add(0, () -> finished = true);
    worker.join();
    return !worker.hasFailed();
  }

  private void run() throws InterruptedException {
    while (!finished) {
      Chore chore = chores.take();
      chore.work().run();
      backlogBytes.addAndGet(-chore.bytes());
    }
  }
}
