package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReshardingExecutorTest {
  private static final PlacementSettings SETTINGS =
      PlacementSettings.production(60, Optional.empty());

  /** A parent that has given its slots up cannot call the split off, and waits for a child. */
  @Test
  void aReceivingChildWhoseNodesAreAllRemovedGetsNewOnes() {
    List<ClusterMember> members =
        IntStream.range(0, 6).mapToObj(ReshardingExecutorTest::member).toList();
    List<Integer> survivors = List.of(0, 1, 2);
    Topology founding = Topology.founding(members, survivors, ShardMap.even(List.of(survivors)));
    var topologyStore = new TopologyStore(1, founding, List.of(), SETTINGS);
    var split = new ReplicaGroup.Receiving(0, 8192);
    topologyStore.put(ReplicaGroup.unborn(1, List.of(3, 4, 5), split));
    members
        .subList(3, 6)
        .forEach(
            it -> topologyStore.putMember(it.id(), it.addresses(), ClusterMember.Role.REMOVED));
    var nodeLiveness = new NodeLiveness(topologyStore, SETTINGS.patience());
    survivors.forEach(node -> nodeLiveness.hear(node, 0, 0));

    new ReshardingExecutor(
            topologyStore,
            nodeLiveness,
            new DiskSpaces(nodeLiveness, SETTINGS.patience()),
            new TaskMonitor(topologyStore, nodeLiveness, SETTINGS.patience()),
            SETTINGS)
        .giveUpOnTheDead(ignoringMarks());

    ReplicaGroup child = topologyStore.draft().group(1).orElseThrow();
    assertThat(child.members()).containsExactlyInAnyOrderElementsOf(survivors);
    assertThat(child.task()).contains(split);
  }

  /** On its own disk it would make a quorum with two old ones, and know of no newcomer. */
  @Test
  void aMoveWaitsUntilTheMembersThatItKeepsKnowOfIt() {
    var directory = new DrivenDirectory(5, List.of(List.of(1, 2, 3)));
    directory.stuckAt.put(3, directory.topology().epoch());

    long move = directory.ask(new TopologyChange.Move(0, List.of(1, 3, 4)));
    directory.pass(2);
    assertThat(directory.outcomeOf(move)).isNull();

    directory.stuckAt.clear();
    directory.pass(2);
    assertThat(directory.outcomeOf(move)).isEqualTo(new ChangeOutcome.Done());
  }

  @Test
  void aNewLeaderFoundsNoChildOnANodeThatItHasNotHeard() {
    var directory = new DrivenDirectory(5, List.of(List.of(1, 2, 3)));
    directory.dead.add(3);
    directory.elect();
    directory.pass(1);

    directory.ask(new TopologyChange.Split(0, Optional.of(100)));

    assertThat(directory.topology().group(1)).isEmpty();
  }

  /** A topology that has gone back may show only the founding of a child that has the slots. */
  @Test
  void aChildThatIsBeingFoundedIsDroppedOnlyOnItsParentsWord() {
    var directory = new DrivenDirectory(5, List.of(List.of(1, 2, 3)));
    directory.stuckAt.put(3, directory.topology().epoch());
    directory.handedOver = true;
    long split = directory.ask(new TopologyChange.Split(0, Optional.of(100)));
    directory.dead.add(3);
    directory.pass(2 * DrivenDirectory.REPAIR_SECONDS);
    ReplicaGroup child = directory.topology().group(1).orElseThrow();
    assertThat(child.task()).contains(new ReplicaGroup.Bootstrapping(0, 100));

    directory.hear(new Resharding.SplitDone(0, child.epoch()));
    directory.pass(1);

    assertThat(directory.outcomeOf(split)).isEqualTo(new ChangeOutcome.Split(1, 100));
  }

  /** The tables of that id may have survived, and own those slots. */
  @Test
  void aSplitThatIsMadeAgainGetsItsFormerChildIfThatIdIsFree() {
    var directory = new DrivenDirectory(5, List.of(List.of(1, 2, 3), List.of(2, 3, 4)));

    directory.ask(new TopologyChange.SplitAgain(0, 100, 6));
    directory.ask(new TopologyChange.SplitAgain(1, 9000, 1));

    assertThat(directory.topology().group(6).orElseThrow().task())
        .contains(new ReplicaGroup.Receiving(0, 100));
    assertThat(directory.topology().group(3).orElseThrow().task())
        .contains(new ReplicaGroup.Receiving(1, 9000));
  }

  /** The tables of a lost split's child may have survived, though no shard remembers it. */
  @Test
  void afterARecoveryNoNewChildGetsAnIdThatALostSplitMayHaveUsed() {
    var directory = new DrivenDirectory(5, List.of(List.of(1, 2, 3), List.of(2, 3, 4)));
    directory.ask(new TopologyChange.DeclareLost(List.of(), false));

    directory.ask(new TopologyChange.SplitAgain(0, 100, 0));
    directory.ask(new TopologyChange.Split(1, Optional.of(9000)));

    List<Integer> children =
        directory.topology().groups().stream().map(ReplicaGroup::id).filter(id -> id > 1).toList();
    assertThat(children).extracting(id -> id % 2).containsExactly(0, 1);
    assertThat(children.getFirst()).isBetween(100_000_000, Resharding.FIRST_UNRELATED_CHILD - 1);
    assertThat(children.getLast()).isGreaterThanOrEqualTo(Resharding.FIRST_UNRELATED_CHILD);
  }

  private static ClusterMember member(int id) {
    return new ClusterMember(
        id,
        ShardMap.FOUNDING,
        new ClusterMember.Addresses("client " + id, "peer " + id),
        ClusterMember.Role.HOLDER);
  }

  private static Context ignoringMarks() {
    return (Context)
        Proxy.newProxyInstance(
            Context.class.getClassLoader(), new Class<?>[] {Context.class}, (_, _, _) -> null);
  }
}
