package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class UptimeTest {
  private static final long WAIT_MILLIS = 60_000;

  private long wallMillis;
  private long suspendedMillis;
  private long monotonicMillis;
  private long comingPauseMillis;

  @Test
  void aSuspensionCountsAndAClockThatIsSetDoesNot() {
    var uptime = new Uptime(() -> 0, () -> wallMillis, () -> OptionalLong.of(suspendedMillis));
    wallMillis += WAIT_MILLIS;
    assertThat(uptime.getAsLong()).isZero();
    wallMillis += WAIT_MILLIS;
    suspendedMillis += WAIT_MILLIS;
    assertThat(uptime.getAsLong()).isEqualTo(WAIT_MILLIS);
  }

  @Test
  void aPauseCountsEvenIfItComesWhileTheClocksAreCompared() {
    var uptime = new Uptime(() -> monotonicMillis, () -> wallMillis, this::sinceBootAndThenAPause);
    wallMillis += 1_000;
    comingPauseMillis = WAIT_MILLIS;
    uptime.getAsLong();
    assertThat(uptime.getAsLong()).isEqualTo(WAIT_MILLIS);
  }

  private OptionalLong sinceBootAndThenAPause() {
    OptionalLong reading = OptionalLong.of(monotonicMillis);
    monotonicMillis += comingPauseMillis;
    wallMillis += comingPauseMillis;
    comingPauseMillis = 0;
    return reading;
  }
}
