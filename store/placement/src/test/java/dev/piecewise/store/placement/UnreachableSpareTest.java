package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.TopologyChange;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnreachableSpareTest {
  /** Node 6 is by far the emptiest. */
  private final DrivenDirectory directory =
      new DrivenDirectory(
          7,
          Stream.of(List.of(3, 4, 5), List.of(0, 1, 2))
              .flatMap(nodes -> Collections.nCopies(6, nodes).stream())
              .toList());

  @Test
  void repairsGoRoundASpareThatShardsCannotReachAndThoseAimedAtItAreAimedAnew() {
    directory.cutOff.add(6);
    directory.dead.add(5);
    directory.pass(REPAIR_SECONDS + 3);
    assertThat(directory.topology().shards()).filteredOn(it -> it.hosts().contains(5)).hasSize(2);

    directory.pass(2 * REPAIR_SECONDS);
    assertThat(directory.topology().shards()).flatMap(ReplicaGroup::hosts).doesNotContain(5, 6);
  }

  @Test
  void aMoveThatIsOnlySlowIsLeftAlone() {
    directory.movesEnd = false;
    long move = directory.ask(new TopologyChange.Move(0, List.of(3, 4, 6)));
    directory.pass(5 * REPAIR_SECONDS);
    directory.movesEnd = true;
    // A second for each stage.
    directory.pass(2);
    assertThat(directory.outcomeOf(move)).isEqualTo(new ChangeOutcome.Done());
  }

  @Test
  void aShunnedNodeStillRepairsWhatNoOtherCan() {
    var small = new DrivenDirectory(4, List.of(List.of(0, 1, 2)));
    small.cutOff.add(3);
    long move = small.ask(new TopologyChange.Move(0, List.of(0, 1, 3)));
    small.pass(2 * REPAIR_SECONDS);
    assertThat(small.outcomeOf(move)).isEqualTo(new ChangeOutcome.RolledBack());

    small.cutOff.clear();
    small.dead.add(2);
    small.pass(2 * REPAIR_SECONDS);
    assertThat(small.hostsOf(0)).containsExactly(0, 1, 3);
  }
}
