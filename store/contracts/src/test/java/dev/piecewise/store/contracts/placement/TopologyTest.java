package dev.piecewise.store.contracts.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
  private static final Topology FOUNDING =
      Topology.founding(List.of(), FOUNDERS, ShardMap.even(List.of(FOUNDERS, FOUNDERS)));

  @Test
  void aLaterTopologyDescendsFromEachEarlierOne() {
    Topology first = moved(FOUNDING, 0, 3);
    Topology second = moved(first, 0, 4);

    assertThat(second.descendsFrom(first)).isTrue();
    assertThat(second.descendsFrom(FOUNDING)).isTrue();
  }

  @Test
  void aDivergedTopologyIsToldApartThoughItsEpochIsHigher() {
    Topology real = moved(FOUNDING, 0, 3);
    Topology diverged = moved(moved(FOUNDING, 1, 4), 1, 5);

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
    Topology other = moved(moved(FOUNDING, 0, 3), 0, 4);
    long epoch = other.epoch() + 1;
    ReplicaGroup child =
        ReplicaGroup.unborn(2, FOUNDERS, new ReplicaGroup.Bootstrapping(0, 100)).inEpoch(epoch);
    other = other.with(new Topology(epoch, List.of(), List.of(child)));

    assertThat(other.descendsFrom(split(FOUNDING, 100))).isFalse();
  }

  private static Topology split(Topology topology, int at) {
    long epoch = topology.epoch() + 1;
    ReplicaGroup parent = topology.group(0).orElseThrow();
    SlotRange slots = parent.share().orElseThrow().slots();
    parent =
        parent.owning(
            new ReplicaGroup.OwnedSlots(
                slots.below(at), ReplicaGroup.NO_PARENT, ShardMap.FOUNDING));
    ReplicaGroup child =
        ReplicaGroup.unborn(2, FOUNDERS, new ReplicaGroup.Bootstrapping(0, at))
            .owning(new ReplicaGroup.OwnedSlots(slots.from(at), 0, epoch));
    return topology.with(
        new Topology(epoch, List.of(), List.of(parent.inEpoch(epoch), child.inEpoch(epoch))));
  }

  private static Topology moved(Topology topology, int shard, int to) {
    long epoch = topology.epoch() + 1;
    ReplicaGroup replicaGroup =
        topology.group(shard).orElseThrow().settledOn(List.of(to), false).inEpoch(epoch);
    return topology.with(new Topology(epoch, List.of(), List.of(replicaGroup)));
  }
}
