package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Require;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Each of these would go on for a very long time. No test waits for its timeout, unless it fails.
 */
@Timeout(120)
class OverdueTest {
  private static final Options HURRIED =
      OPTIONS.threads(1).time(Duration.ofSeconds(3)).patience(Duration.ofSeconds(3));

  static final class Drawer extends Idle {
    int drawn;

    @Override
    public void receive(Object message, Context context) {
      drawn = context.choose(Integer.MAX_VALUE) % 2;
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Test
  void aSearchThatNeverLooksAtTheClockIsAbandoned() {
    assertThat(between(() -> new Greeter(1), Drawer::new).run(HURRIED).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  static final class Ticker extends Idle {
    int ticks;

    @Override
    public void start(Context context) {
      context.soon("tick");
    }

    @Override
    public void remind(Object reminder, Context context) {
      Require.that(++ticks > 0, "it counts up");
      start(context);
    }
  }

  /** The search takes four calm walks to find it. Only the walks that confirm it are slow. */
  @Test
  void aViolationDoesNotWaitForItsConfirmation() {
    int patience = 5_000;
    int toFindIt = 4 * (patience + 1);
    // On a busy machine the time may be up before anything is found, which shows nothing.
    for (Duration time = HURRIED.time(); ; time = time.multipliedBy(2)) {
      var asked = new AtomicInteger();
      Check check =
          between(Ticker::new, Idle::new)
              .patience(patience)
              .finishes(
                  "never",
                  _ -> {
                    if (asked.incrementAndGet() > toFindIt) {
                      LockSupport.parkNanos(100_000_000);
                    }
                    return false;
                  })
              .search(Search.deep(Bounds.standard(), 1, 1, Search.Strategy.UNIFORM));
      Result result = check.run(HURRIED.time(time));
      if (result.verdict() != Verdict.INCONCLUSIVE || asked.get() > toFindIt) {
        assertThat(result.violation().orElseThrow().headline()).isEqualTo("progress: never");
        assertThat(result.trace()).isPresent();
        return;
      }
    }
  }
}
