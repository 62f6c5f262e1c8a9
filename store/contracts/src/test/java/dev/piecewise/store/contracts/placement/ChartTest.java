package dev.piecewise.store.contracts.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChartTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
  private static final Chart FOUNDING =
      Chart.founding(List.of(), FOUNDERS, ShardMap.even(List.of(FOUNDERS, FOUNDERS)));

  @Test
  void aLaterChartDescendsFromEachEarlierOne() {
    Chart first = moved(FOUNDING, 0, 3);
    Chart second = moved(first, 0, 4);

    assertThat(second.descendsFrom(first)).isTrue();
    assertThat(second.descendsFrom(FOUNDING)).isTrue();
  }

  @Test
  void aDivergedChartIsToldApartThoughItsEpochIsHigher() {
    Chart real = moved(FOUNDING, 0, 3);
    Chart diverged = moved(moved(FOUNDING, 1, 4), 1, 5);

    assertThat(diverged.descendsFrom(real)).isFalse();
    assertThat(moved(FOUNDING, 0, 4).fingerprint()).isNotEqualTo(real.fingerprint());
  }

  private static Chart moved(Chart chart, int shard, int to) {
    long epoch = chart.epoch() + 1;
    Group group = chart.group(shard).orElseThrow().settledOn(List.of(to), false).inEpoch(epoch);
    return chart.with(new Chart(epoch, List.of(), List.of(group)));
  }
}
