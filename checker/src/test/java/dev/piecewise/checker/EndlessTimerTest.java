package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Context;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;

class EndlessTimerTest {
  static final class Worker extends Idle {
    boolean done;

    @Override
    public void start(Context context) {
      context.setTimer("work", Duration.ofMillis(10));
      context.setTimer("give up", ChronoUnit.FOREVER.getDuration());
    }

    @Override
    public void remind(Object reminder, Context context) {
      done |= reminder.equals("work");
    }
  }

  @Test
  void itKeepsTimeLikeAnyOther() {
    Check check =
        between(Worker::new, Idle::new)
            .finishes("done", view -> view.only(Worker.class).done)
            .patience(100)
            .search(Search.deep(Bounds.standard().timers(0), 100, 20));
    assertThat(check.run(OPTIONS).verdict()).isEqualTo(Verdict.SAMPLED);
  }
}
