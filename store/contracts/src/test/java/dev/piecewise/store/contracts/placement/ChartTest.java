package dev.piecewise.store.contracts.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.shard.Span;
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

  @Test
  void twoHistoriesThatSplitAShardAtDifferentSlotsAreToldApart() {
    assertThat(split(FOUNDING, 100).descendsFrom(FOUNDING)).isTrue();
    assertThat(split(FOUNDING, 100).descendsFrom(split(FOUNDING, 200))).isFalse();
  }

  @Test
  void aShardDoesNotBecomeUnbornAgain() {
    Chart other = moved(moved(FOUNDING, 0, 3), 0, 4);
    long epoch = other.epoch() + 1;
    Group child = Group.unborn(2, FOUNDERS, new Group.Founding(0, 100)).inEpoch(epoch);
    other = other.with(new Chart(epoch, List.of(), List.of(child)));

    assertThat(other.descendsFrom(split(FOUNDING, 100))).isFalse();
  }

  private static Chart split(Chart chart, int at) {
    long epoch = chart.epoch() + 1;
    Group parent = chart.group(0).orElseThrow();
    Span slots = parent.share().orElseThrow().slots();
    parent = parent.owning(new Group.Share(slots.below(at), Group.NO_PARENT, ShardMap.FOUNDING));
    Group child =
        Group.unborn(2, FOUNDERS, new Group.Founding(0, at))
            .owning(new Group.Share(slots.from(at), 0, epoch));
    return chart.with(
        new Chart(epoch, List.of(), List.of(parent.inEpoch(epoch), child.inEpoch(epoch))));
  }

  private static Chart moved(Chart chart, int shard, int to) {
    long epoch = chart.epoch() + 1;
    Group group = chart.group(shard).orElseThrow().settledOn(List.of(to), false).inEpoch(epoch);
    return chart.with(new Chart(epoch, List.of(), List.of(group)));
  }
}
