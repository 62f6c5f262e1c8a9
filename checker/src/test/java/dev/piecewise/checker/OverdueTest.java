package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.drive.Driver;
import dev.piecewise.checker.drive.Host;
import dev.piecewise.checker.drive.Library;
import dev.piecewise.checker.search.Checker;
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

  /** Fails after 400 steps, none of which can be left out. Each try to do so costs a second. */
  static final class Countdown implements Driver {
    int left = 400;

    @Override
    public Node start(Host host) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      host.offer("count", () -> true, () -> Require.that(--left > 0, "some are left"));
      return (_, _) -> {};
    }
  }

  @Test
  void theTraceOfALibraryIsShortenedOnlyUntilTheTimeIsUp() {
    Check check = Check.named("test").drives(new Library("theirs", 1, _ -> new Countdown()));
    Result result = new Checker(check, OPTIONS.time(Duration.ofSeconds(15))).runUnconfirmed();
    assertThat(result.verdict()).as(result.report()).isEqualTo(Verdict.VIOLATED);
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
