package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskWatchdogTest {
  private static final Duration PERIOD = Duration.ofMillis(10);

  @Test
  @Timeout(60)
  void aDiskHangsFromWhenAWriteIsOverdueUntilItEnds() throws InterruptedException {
    var writesAllowed = new Semaphore(2);
    try (var watchdog = new DiskWatchdog(writesAllowed::acquire, () -> 0, PERIOD)) {
      while (!watchdog.isHung()) {
        Thread.sleep(PERIOD);
      }
      writesAllowed.release(1_000_000);
      while (watchdog.isHung()) {
        Thread.sleep(PERIOD);
      }
    }
  }

  /** B431. */
  @Test
  @Timeout(60)
  void aSlowDiskHasStalledOnlyWhileNoSyncEnds() throws InterruptedException {
    var writesAllowed = new Semaphore(0);
    var syncs = new AtomicLong();
    var pace = new AtomicLong(1);
    try (var watchdog =
        new DiskWatchdog(writesAllowed::acquire, () -> syncs.addAndGet(pace.get()), PERIOD)) {
      while (!watchdog.isHung()) {
        Thread.sleep(PERIOD);
      }
      assertThat(watchdog.isStalled()).isFalse();

      pace.set(0);
      while (!watchdog.isStalled()) {
        Thread.sleep(PERIOD);
      }

      pace.set(1);
      assertThat(watchdog.isStalled()).isFalse();
    } finally {
      writesAllowed.release();
    }
  }
}
