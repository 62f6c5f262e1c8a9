package dev.piecewise.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
  private static final List<Integer> CORES = List.of(0, 1, 2);

  @ParameterizedTest
  @CsvSource({
    "idle, 0.1, 0, 2.9, 60, false",
    "overloaded by itself, 3, 20, 0, 60, false",
    "crowded out for a moment, 0.2, 9, 0, 3, false",
    "on cores that are slow to wake, 0.9, 4, 1, 60, false",
    "crowded out, 0.2, 9, 0, 5, true"
  })
  void onlyAJobThatWaitsAndGetsLittleIsStarved(
      String what, double running, double waiting, double idle, int seconds, boolean starved) {
    var detector = new StarvationDetector(CORES);
    for (int now = 0; now <= seconds; now++) {
      detector.add(new CpuUsage(now, running * now, Map.of("1", waiting * now), 0, idle * now));
    }
    assertThat(detector.finding().isPresent()).as(what).isEqualTo(starved);
  }

  @Test
  void theFindingSaysWhoTookTheCoresAndOutlastsTheStarvation() {
    var detector = new StarvationDetector(CORES);
    detector.add(new CpuUsage(100, 50, Map.of("1", 0.0), 7, 0));
    detector.add(new CpuUsage(105, 51, Map.of("1", 45.0), 17, 0));
    detector.add(new CpuUsage(110, 66, Map.of("1", 45.0), 17, 0));

    assertThat(detector.finding().orElseThrow())
        .contains("only %.1f of its 3".formatted(0.2), "hypervisor took %.1f".formatted(2.0));
  }

  /** A test that kills its nodes and starts others has had its cores all the time. */
  @Test
  void theTimeOfAKilledProcessStaysWithItsJob() throws IOException {
    String killedAfterASecondOfWork = "(ulimit -t 1; while :; do :; done)";
    Process job =
        new ProcessBuilder("bash", "-c", killedAfterASecondOfWork + "; echo ended; read").start();
    try {
      assertThat(job.inputReader(UTF_8).readLine()).isEqualTo("ended");
      assertThat(CpuUsage.of(job.toHandle(), CORES).ran()).isGreaterThan(0.25);
    } finally {
      job.destroyForcibly();
    }
  }
}
