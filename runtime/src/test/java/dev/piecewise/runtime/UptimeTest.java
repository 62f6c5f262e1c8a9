package dev.piecewise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class UptimeTest {
  private static final long WAIT_MILLIS = 60_000;

  private long wallMillis;
  private long suspendedMillis;

  @Test
  void aSuspensionCountsAndAClockThatIsSetDoesNot() {
    var uptime = new Uptime(() -> 0, () -> wallMillis, () -> OptionalLong.of(suspendedMillis));
    wallMillis += WAIT_MILLIS;
    assertThat(uptime.getAsLong()).isZero();
    wallMillis += WAIT_MILLIS;
    suspendedMillis += WAIT_MILLIS;
    assertThat(uptime.getAsLong()).isEqualTo(WAIT_MILLIS);
  }
}
