package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AbsentNodeTrackerTest {
  private final DrivenDirectory directory = afterTwoDeathsAmong(8);

  @Test
  void aRestartDoesNotWaitForNodesThatDiedAndHoldNothing() {
    assertThat(restartEndsWithout(directory, 3, 4)).isTrue();
  }

  /** The third may be the only node of the directory that is known here and has a sound disk. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 6, 7})
  void itThenWaitsForEveryOtherNode(int third) {
    assertThat(restartEndsWithout(directory, 3, 4, third)).isFalse();
  }

  @Test
  void soAThirdDeathIsAnAbsenceToo() {
    var larger = afterTwoDeathsAmong(9);
    larger.dead.add(8);
    larger.pass(2 * REPAIR_SECONDS);
    assertThat(restartEndsWithout(larger, 3, 4, 8)).isTrue();
  }

  @Test
  void theyAreAwaitedIfTheDirectoryCouldNotDoWithoutThem() {
    var small = afterTwoDeathsAmong(7);
    assertThat(restartEndsWithout(small, 3, 4)).isFalse();
    assertThat(small.chart().members())
        .noneMatch(it -> it.presence() == ClusterMember.Presence.ABSENT);
  }

  @Test
  void aNodeThatReturnsGetsAShardOnlyOnceTheDirectorysNodesKnowOfIt() {
    var move = new TopologyChange.Move(0, List.of(3, 5, 6));
    directory.stuckAt.put(2, directory.chart().epoch());
    directory.dead.clear();
    directory.pass(5);
    assertThat(restartEndsWithout(directory, 3, 4)).isFalse();
    assertThat(directory.chart().members())
        .noneMatch(it -> it.presence() == ClusterMember.Presence.ABSENT);
    assertThat(directory.outcomeOf(directory.ask(move)))
        .isEqualTo(new ChangeOutcome.Refused(ChangeOutcome.Reason.NODE_DOWN, 3));

    directory.stuckAt.clear();
    directory.pass(2);
    assertThat(directory.outcomeOf(directory.ask(move))).isEqualTo(new ChangeOutcome.Done());
  }

  @Test
  void theDirectoryNeverGoesToANodeThatWasAbsent() {
    directory.dead.clear();
    directory.pass(5);
    directory.ask(new TopologyChange.Drain(3));
    directory.ask(new TopologyChange.Undrain(3));
    assertThat(directory.outcomeOf(directory.ask(new TopologyChange.Move(-1, List.of(0, 1, 3)))))
        .isEqualTo(new ChangeOutcome.Refused(ChangeOutcome.Reason.WAS_ABSENT, 3));

    directory.dead.add(2);
    directory.pass(2 * REPAIR_SECONDS);
    assertThat(directory.hostsOf(ReplicaGroup.DIRECTORY)).hasSize(3).doesNotContain(2, 3, 4);
  }

  private static DrivenDirectory afterTwoDeathsAmong(int nodes) {
    var directory = new DrivenDirectory(nodes, List.of(List.of(0, 1, 3), List.of(0, 1, 4)));
    directory.dead.addAll(List.of(3, 4));
    directory.pass(2 * REPAIR_SECONDS);
    return directory;
  }

  private static boolean restartEndsWithout(DrivenDirectory directory, Integer... silent) {
    Topology topology = directory.chart();
    var sync = new TopologySync(topology, 0, 0, true);
    topology.members().stream()
        .map(ClusterMember::id)
        .filter(node -> !List.of(silent).contains(node))
        .forEach(sync::stopWaitingFor);
    return sync.isComplete(topology);
  }
}
