package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * The thread that reads and replaces whole ranges for all of a node's tables, in the order of
 * asking. It rests between jobs, so that it takes a third of the node's processors at most.
 */
final class RangeTransfers {
  interface Job {
    void run() throws RocksDBException, IOException;
  }

  private record Queued(int bytes, Job job) {}

  private static final int PROCESSORS_FOR_FULL_SPEED = 3;
  private static final long LEAST_REST_NANOS = 1_000_000;
  private static final long LONGEST_REST_NANOS = 100_000_000;

  private final BlockingQueue<Queued> due = new LinkedBlockingQueue<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final long ampleBytes;
  private final BackgroundThread thread;

  /** The thread's own. */
  private boolean finished;

  /** A backlog of {@code ampleBytes} keeps it busy, and more would only fill the heap. */
  RangeTransfers(long ampleBytes, Consumer<Throwable> onFailure) {
    this.ampleBytes = ampleBytes;
    thread = new BackgroundThread("table-transfer", this::work, onFailure);
  }

  /** The job holds so many bytes of rows until it has run. */
  void add(int bytes, Job job) {
    backlogBytes.addAndGet(bytes);
    due.add(new Queued(bytes, job));
  }

  boolean isBacklogged() {
    return backlogBytes.get() >= ampleBytes;
  }

  /** Then no later job runs. */
  boolean hasFailed() {
    return thread.hasFailed();
  }

  void finish() {
    add(0, () -> finished = true);
    thread.join();
  }

  private void work() throws InterruptedException, IOException {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    double restPerWork =
        (double) PROCESSORS_FOR_FULL_SPEED / Runtime.getRuntime().availableProcessors() - 1;
    long restedAtNanos = threads.getCurrentThreadCpuTime();
    while (!finished) {
      Queued next = due.take();
      try {
        next.job().run();
      } catch (RocksDBException e) {
        throw RocksStore.failure(e);
      }
      backlogBytes.addAndGet(-next.bytes());
      long cpuNanos = threads.getCurrentThreadCpuTime();
      long restNanos = (long) ((cpuNanos - restedAtNanos) * restPerWork);
      if (restNanos >= LEAST_REST_NANOS) {
        TimeUnit.NANOSECONDS.sleep(Math.min(restNanos, LONGEST_REST_NANOS));
        restedAtNanos = cpuNanos;
      }
    }
  }
}
