package dev.piecewise.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.frontend.command.ClusterTime;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;

  private final ClusterClock clock = new ClusterClock();

  @Test
  void aNodeGoesByItsOwnClockUnlessTheOthersOutvoteIt() {
    hear(1, NOW);
    hear(2, NOW);
    assertThat(clock.now(NOW + 507, 600)).isEqualTo(ClusterTime.at(NOW + 507));
    for (long own : new long[] {NOW - DAY, NOW + DAY}) {
      assertThat(clock.now(own, 600)).contains(new ClusterTime(NOW + 500, NOW + 504));
    }
  }

  @Test
  void oneWrongPeerIsOutvoted() {
    hear(1, NOW);
    for (long wrong : new long[] {NOW - DAY, NOW + DAY}) {
      hear(2, wrong);
      assertThat(clock.now(NOW, 100)).isEqualTo(ClusterTime.at(NOW));
    }
  }

  @Test
  void ofTwoClocksThatDisagreeNeitherEndsAKeyEarly() {
    hear(1, NOW);
    assertThat(clock.now(NOW - DAY, 100)).contains(new ClusterTime(NOW - DAY, NOW + 4));
    assertThat(clock.now(NOW + DAY, 100)).contains(new ClusterTime(NOW, NOW + DAY));
  }

  @Test
  void withoutAPromptAndRecentReadingOnlyANodeWithoutPeersTellsTheTime() {
    clock.hear(1, NOW, 0, 5_000);
    assertThat(clock.now(NOW, 5_000)).isEmpty();
    hear(1, NOW);
    assertThat(clock.now(NOW, 100_000)).isEqualTo(Optional.empty());
    clock.setAlone(true);
    assertThat(clock.now(NOW, 100_000)).isEqualTo(ClusterTime.at(NOW));
  }

  private void hear(int node, long millis) {
    clock.hear(node, millis, 96, 100);
  }
}
