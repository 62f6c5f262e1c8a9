package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each node is in the zone of its letter. */
class ZoneTest {
  private static final List<List<Integer>> SPREAD =
      List.of(List.of(0, 1, 2), List.of(3, 4, 5), List.of(1, 5, 0), List.of(2, 3, 4));

  @Test
  void aRepairWaitsForTheRightZoneThoughOtherNodesAreEmptier() {
    var directory =
        cluster("abcabcab", Collections.nCopies(12, List.of(0, 1, 2)), Optional.empty());
    directory.dead.add(2);

    passAndStaySpread(directory, 3 * DrivenDirectory.REPAIR_SECONDS);

    assertThat(directory.topology().hasReplicasOn(2)).isFalse();
  }

  @Test
  void aLostZoneIsMadeUpForInTheOthersAndUsedAgainOnItsReturn() {
    var directory = cluster("abcabc", SPREAD, Optional.empty());
    directory.dead.addAll(List.of(2, 5));
    directory.pass(3 * DrivenDirectory.REPAIR_SECONDS);
    assertThat(directory.topology().groups())
        .allMatch(it -> it.hosts().size() == 3 && Collections.disjoint(it.hosts(), directory.dead));

    directory.dead.clear();
    directory.pass(20);

    assertSpread(directory.topology());
  }

  @Test
  void balancingDrainsAndSplitsKeepTheZones() {
    var directory = cluster("abcabcaab", Collections.nCopies(12, List.of(0, 1, 2)), Optional.of(0));
    passAndStaySpread(directory, 40);
    assertThat(IntStream.range(0, 9).map(node -> replicasOn(node, directory)))
        .containsExactly(3, 4, 6, 3, 4, 6, 3, 3, 4);

    long drain = directory.ask(new TopologyChange.Drain(5));
    passAndStaySpread(directory, 40);
    directory.ask(new TopologyChange.Split(0, Optional.empty()));

    assertThat(directory.outcomeOf(drain)).isEqualTo(new ChangeOutcome.Done());
    assertThat(directory.topology().groups()).hasSize(14);
    assertSpread(directory.topology());
  }

  @Test
  void groupsThatWerePlacedWithoutZonesAreSpreadAndThenRest() {
    var directory = cluster("aabbcc", SPREAD, Optional.of(0));
    directory.pass(30);
    long epoch = directory.topology().epoch();

    passAndStaySpread(directory, 30);

    assertThat(directory.topology().epoch()).isEqualTo(epoch);
  }

  @Test
  void aRackIsRepairedAllAtOnceOntoTheSpareNodes() {
    int shards = 64;
    List<List<Integer>> oneOnEach =
        IntStream.range(0, shards).mapToObj(it -> List.of(3 * it, 3 * it + 1, 3 * it + 2)).toList();
    var directory = cluster("abcdefgh".repeat(30), oneOnEach, Optional.empty());
    IntStream.range(0, 30).forEach(it -> directory.dead.add(8 * it + 7));
    directory.movesEnd = false;

    directory.pass(DrivenDirectory.REPAIR_SECONDS + 2);

    assertThat(directory.topology().shards().stream().flatMap(it -> it.newcomers().stream()))
        .hasSize(3 * shards / 8)
        .doesNotHaveDuplicates()
        .allMatch(node -> node >= 3 * shards);
    assertSpread(directory.topology());
  }

  private static DrivenDirectory cluster(
      String zones, List<List<Integer>> shards, Optional<Integer> balanceAfterSeconds) {
    return new DrivenDirectory(
        PlacementScenario.of(zones.length(), List.of(0, 1, 2), shards).inZones(zones).founding(),
        balanceAfterSeconds);
  }

  private static int replicasOn(int node, DrivenDirectory directory) {
    return new NodeLoads(directory.topology(), _ -> true, 3).replicasOn(node);
  }

  private static void passAndStaySpread(DrivenDirectory directory, int seconds) {
    for (int second = 0; second < seconds; second++) {
      directory.pass(1);
      assertSpread(directory.topology());
    }
  }

  private static void assertSpread(Topology topology) {
    for (ReplicaGroup group : topology.groups()) {
      assertThat(group.destination())
          .as("%s", group)
          .map(node -> topology.member(node).orElseThrow().addresses().zone())
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
  }
}
