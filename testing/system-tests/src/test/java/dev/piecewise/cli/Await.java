package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.function.Predicate;

/** Waits for what must happen sooner or later, where no {@link TestCluster} is at hand. */
public final class Await {
  private static final Duration POLL = Duration.ofMillis(100);

  private Await() {}

  public static void until(String what, Callable<Boolean> condition) throws Exception {
    until(what, condition, holds -> holds);
  }

  /** Returns the first reading that meets the condition. Assert on that one, not on a later one. */
  public static <T> T until(String what, Callable<T> read, Predicate<T> condition)
      throws Exception {
    for (var deadline = Instant.now().plus(TestCluster.PATIENCE); ; Thread.sleep(POLL)) {
      T reading = read.call();
      if (condition.test(reading)) {
        return reading;
      }
      assertThat(Instant.now())
          .withFailMessage("waited in vain until %s, and last read: %s", what, reading)
          .isBefore(deadline);
    }
  }
}
