package dev.piecewise.runtime;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskWatchdogTest {
  private static final Duration PERIOD = Duration.ofMillis(10);

  @Test
  @Timeout(60)
  void aDiskHangsFromWhenAWriteIsOverdueUntilItEnds() throws InterruptedException {
    var writesAllowed = new Semaphore(2);
    try (var watchdog = new DiskWatchdog(writesAllowed::acquire, PERIOD)) {
      while (!watchdog.isHung()) {
        Thread.sleep(PERIOD);
      }
      writesAllowed.release(1_000_000);
      while (watchdog.isHung()) {
        Thread.sleep(PERIOD);
      }
    }
  }
}
