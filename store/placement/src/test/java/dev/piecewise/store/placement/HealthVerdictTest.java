package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HealthVerdictTest {
  private static final LeadDelay WELL = new LeadDelay(0, 1, 0);
  private static final LeadDelay STARVED = new LeadDelay(100, 1, 10);

  private final HealthVerdict verdict = new HealthVerdict();

  @BeforeEach
  void start() {
    pass(10, WELL);
  }

  private void pass(int seconds, LeadDelay delay) {
    for (int second = 0; second < seconds; second++) {
      verdict.add(delay, 1);
    }
  }

  @Test
  void aNodeIsSlowAfterThreeSecondsAndWellAfterTwenty() {
    pass(3, STARVED);
    assertThat(verdict.slowness().orElseThrow().largestPart()).isEqualTo(LeadDelay.Part.CPU);
    pass(15, WELL);
    assertThat(verdict.isSlow()).isTrue();
    pass(6, WELL);
    assertThat(verdict.isSlow()).isFalse();
  }

  @Test
  void aNodeThatHoversAtTheLimitStaysSlow() {
    pass(3, STARVED);
    pass(600, new LeadDelay(0, HealthVerdict.LEAST_SLOW_MILLIS - 1, 0));
    assertThat(verdict.isSlow()).isTrue();
  }

  @Test
  void aNodeThatIsSlowWheneverItLeadsIsTriedEverMoreSeldom() {
    int secondsLeading = 0;
    for (int second = 0; second < 1_200; second++) {
      secondsLeading += verdict.isSlow() ? 0 : 1;
      pass(1, verdict.isSlow() ? WELL : STARVED);
    }
    assertThat(secondsLeading).isBetween(15, 60);
  }

  @Test
  void noneIsSlowWhileAllAre() {
    var random = new Random(1);
    for (int second = 0; second < 300; second++) {
      verdict.add(new LeadDelay(random.nextInt(30, 95), random.nextInt(60, 400), 0), 290);
      assertThat(verdict.isSlow()).isFalse();
    }
  }

  /** Each of five nodes has bad spells of a few seconds, for two fifths of the time. */
  @Test
  void norWhileAllAreStarvedByTurns() {
    List<HealthVerdict> nodes = Stream.generate(HealthVerdict::new).limit(5).toList();
    for (int second = 0; second < 300; second++) {
      int median = nodes.stream().mapToInt(HealthVerdict::badSecondMillis).sorted().toArray()[2];
      for (int node = 0; node < nodes.size(); node++) {
        nodes.get(node).add((second + 2 * node) % 10 < 4 ? STARVED : WELL, median);
      }
      assertThat(nodes).noneMatch(HealthVerdict::isSlow);
    }
  }

  @Test
  void norForSingleStalls() {
    for (int stall = 0; stall < 10; stall++) {
      pass(2, new LeadDelay(3_000, 900, 0));
      assertThat(verdict.isSlow()).isFalse();
      pass(2, WELL);
    }
  }

  @Test
  void aSlowStartEarnsNoProbation() {
    var starting = new HealthVerdict();
    for (int second = 0; second < 12; second++) {
      starting.add(second < 9 ? STARVED : WELL, 1);
      assertThat(starting.isSlow()).isFalse();
    }
  }
}
