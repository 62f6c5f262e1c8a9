package dev.piecewise.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a disk that neither finishes writes nor fails them. It makes a small synced write of its
 * own every second, so an idle node notices too. It only reports, to operators and to any machine
 * that asks.
 *
 * <p>A probe waits for up to three syncs in a row, so it is also overdue on a disk that is merely
 * slow. Machines give a disk up only once it has <em>stalled</em>: not one of those syncs has
 * ended.
 */
final class DiskWatchdog implements AutoCloseable {
  /** Returns once a write has been synced. It may block for ever. */
  interface Probe {
    void run() throws IOException, InterruptedException;
  }

  private static final Logger log = LoggerFactory.getLogger(Node.class);

  /** Time is counted in periods, so that a process which was paused does not blame its disk. */
  private static final int PATIENCE_PERIODS = 3;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("disk-watchdog").factory());
  private final Probe probe;
  private final LongSupplier progress;
  private volatile boolean hung;

  /** The progress that last stood still for too long. */
  private volatile long stalledAt = -1;

  // The timer's own. The probe runs on another thread, since it may never return.
  private CompletableFuture<Void> running = CompletableFuture.completedFuture(null);
  private long startedNanos;
  private int periodsWaited;
  private long progressSeen;
  private int periodsWithoutProgress;

  /**
   * @param progress counts the syncs that have ended, of those for which probes have waited
   */
  DiskWatchdog(Probe probe, LongSupplier progress, Duration period) {
    this.progress = progress;
    this.probe = probe;
    var _ = timer.scheduleWithFixedDelay(this::look, 0, period.toMillis(), TimeUnit.MILLISECONDS);
  }

  boolean isHung() {
    return hung;
  }

  boolean isStalled() {
    return hung && stalledAt == progress.getAsLong();
  }

  private void lookAtProgress() {
    long now = progress.getAsLong();
    if (running.isDone() || now != progressSeen) {
      progressSeen = now;
      periodsWithoutProgress = 0;
    } else if (++periodsWithoutProgress == PATIENCE_PERIODS) {
      stalledAt = now;
    }
  }

  private void look() {
    lookAtProgress();
    long waitedSeconds = Duration.ofNanos(System.nanoTime() - startedNanos).toSeconds();
    if (running.isDone()) {
      if (hung) {
        log.info("This node's disk no longer hangs, after {} s.", waitedSeconds);
      }
      hung = false;
      periodsWaited = 0;
      startedNanos = System.nanoTime();
      running =
          CompletableFuture.runAsync(
              this::runProbe, Thread.ofPlatform().daemon().name("disk-probe")::start);
    } else if (++periodsWaited == PATIENCE_PERIODS) {
      hung = true;
      log.warn(
          "This node's disk hangs: a write has waited for {} s. Its shards have one replica fewer"
              + " until that ends, so do not restart their other nodes.",
          waitedSeconds);
    }
  }

  private void runProbe() {
    try {
      probe.run();
    } catch (IOException | InterruptedException _) {
      // A disk that fails does not hang, and the stores act on their own failures.
    }
  }

  /** Does not wait for a probe that is under way. */
  @Override
  public void close() {
    timer.shutdownNow();
  }
}
