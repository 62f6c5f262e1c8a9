package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimersTest {
  @Test
  void theEarliestIsAlwaysFirstEvenWhereTheClockWraps() {
    var random = new Random(1);
    var timers = new Timers();
    var armed = new ArrayList<TimerEvent>();
    long origin = Long.MAX_VALUE - 500;
    for (int step = 0; step < 50_000; step++) {
      if (random.nextInt(300) >= armed.size()) {
        var timer = new TimerEvent(null, step);
        timer.deadlineNanos = origin + random.nextInt(1000);
        timers.add(timer);
        armed.add(timer);
      } else {
        TimerEvent timer =
            random.nextBoolean() ? timers.earliest() : armed.get(random.nextInt(armed.size()));
        timers.remove(timer);
        armed.remove(timer);
      }
      long earliest = armed.stream().mapToLong(t -> t.deadlineNanos - origin).min().orElse(-1);
      assertThat(armed.isEmpty() ? -1 : timers.earliest().deadlineNanos - origin)
          .isEqualTo(earliest);
    }
  }
}
