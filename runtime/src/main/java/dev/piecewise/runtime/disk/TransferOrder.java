package dev.piecewise.runtime.disk;

import java.io.InterruptedIOException;
import java.io.UncheckedIOException;

/**
 * One table's jobs on the {@link RangeTransfers} thread, and whatever has to come after them. Its
 * callers hold the table's monitor.
 */
final class TransferOrder {
  private static final long LOOK_PERIOD_MILLIS = 100;

  private final RangeTransfers transfers;
  private final Object monitor;
  private int unfinished;

  TransferOrder(RangeTransfers transfers, Object monitor) {
    this.transfers = transfers;
    this.monitor = monitor;
  }

  /** As {@link RangeTransfers#add}. */
  void add(int bytes, RangeTransfers.Job job) {
    unfinished++;
    transfers.add(
        bytes,
        () -> {
          job.run();
          synchronized (monitor) {
            unfinished--;
            monitor.notifyAll();
          }
        });
  }

  boolean isIdle() {
    return unfinished == 0;
  }

  /** Runs something short, at once if there are no jobs. */
  void afterAll(Runnable next) {
    if (isIdle()) {
      next.run();
    } else {
      add(0, next::run);
    }
  }

  /** Lets go of the monitor while it waits. */
  void awaitAll() {
    synchronized (monitor) {
      while (!isIdle()) {
        if (transfers.hasFailed()) {
          throw new IllegalStateException("the table's storage has failed");
        }
        try {
          monitor.wait(LOOK_PERIOD_MILLIS);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw new UncheckedIOException(new InterruptedIOException());
        }
      }
    }
  }
}
