package dev.piecewise.store.frontend.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.CommandResult;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyCounterTest {
  private long seconds;
  private int counts;
  private final KeyCounter counter = new KeyCounter(() -> SECONDS.toNanos(seconds));

  @BeforeEach
  void countForASecond() {
    counter.start(() -> counts++);
    var _ = counter.refresh();
    seconds = 1;
    counter.answered(new CommandResult.Size(1_000));
  }

  @Test
  void aCountIsSharedUntilItIsTenSecondsOldAndThenNeverGiven() {
    seconds = 9;
    assertThat(counter.refresh()).isDone();
    assertThat(counter.latest()).hasValue(1_000);
    assertThat(counts).isEqualTo(1);

    seconds = 10;
    var refreshed = counter.refresh();
    assertThat(counter.latest()).isEmpty();
    counter.answered(new CommandResult.Size(2_000));
    assertThat(refreshed).isDone();
    assertThat(counter.latest()).hasValue(2_000);
  }

  @Test
  void itStaysAsItWasWhileAShardIsUnavailable() {
    seconds = 30;
    var _ = counter.refresh();
    counter.answered(new CommandResult.TryAgain());

    assertThat(counter.latest()).hasValue(1_000);
  }
}
