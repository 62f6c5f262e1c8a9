package dev.piecewise.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runner.StarvationDetector.Usage;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
  @ParameterizedTest
  @CsvSource({
    "idle, 0.1, 0, 60, false",
    "overloaded by itself, 3, 20, 60, false",
    "crowded out for a moment, 0.2, 9, 3, false",
    "crowded out, 0.2, 9, 5, true"
  })
  void onlyAJobThatWaitsAndGetsLittleIsStarved(
      String what, double running, double waiting, int seconds, boolean starved) {
    var detector = new StarvationDetector(3);
    assertThat(
            IntStream.rangeClosed(1, seconds)
                .anyMatch(
                    now ->
                        detector.isStarved(
                            now, Map.of("1", new Usage(running * now, waiting * now)))))
        .as(what)
        .isEqualTo(starved);
  }
}
