package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.placement.DirectoryProtocol.DiskSpace;
import dev.piecewise.store.placement.DirectoryProtocol.TableSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B515. Shard K has 100 * (K + 1) bytes on nodes 1, 2 and 3. Nodes 0 and 4 are empty. */
class DiskSpaceTest {
  private static final List<Integer> HOLDERS = List.of(1, 2, 3);

  private final Map<Integer, Long> spare = new HashMap<>();

  private DrivenDirectory directory(Optional<Integer> balanceAfterSeconds) {
    var directory = new DrivenDirectory(5, List.of(HOLDERS, HOLDERS), balanceAfterSeconds);
    List<TableSize> tables =
        IntStream.range(0, 2).mapToObj(id -> new TableSize(id, 100L * (id + 1))).toList();
    directory.space =
        node ->
            new DiskSpace(
                spare.getOrDefault(node, 50L), 10, HOLDERS.contains(node) ? tables : List.of());
    directory.pass(1);
    return directory;
  }

  @Test
  void aRepairWaitsForADiskWithRoomAndAcrossAnElection() {
    DrivenDirectory directory = directory(Optional.empty());
    spare.put(4, 300L);
    directory.dead.add(3);

    directory.pass(2 * REPAIR_SECONDS);
    directory.elect();
    directory.pass(REPAIR_SECONDS);

    assertThat(directory.hostsOf(0)).containsExactly(1, 2, 4);
    assertThat(directory.hostsOf(1)).isEqualTo(HOLDERS);
    assertThat(directory.shardsAwaitingRoom()).containsExactly(1);

    spare.put(0, 410L);
    directory.pass(5);
    assertThat(directory.hostsOf(1)).containsExactly(1, 2, 0);
    assertThat(directory.shardsAwaitingRoom()).isEmpty();
  }

  @Test
  void aMoveOrASplitThatWouldFillADiskIsRefused() {
    DrivenDirectory directory = directory(Optional.empty());

    long move = directory.ask(new TopologyChange.Move(0, List.of(1, 2, 4)));
    long split = directory.ask(new TopologyChange.Split(0, Optional.empty()));

    assertThat(directory.outcomeOf(move))
        .isEqualTo(new ChangeOutcome.Refused(ChangeOutcome.Reason.NO_ROOM, 4));
    assertThat(directory.outcomeOf(split))
        .isInstanceOfSatisfying(
            ChangeOutcome.Refused.class,
            it -> assertThat(it.reason()).isEqualTo(ChangeOutcome.Reason.NO_ROOM));
  }

  @Test
  void aMoveWhoseNewcomerDiesIsNotAimedAtADiskThatItWouldFill() {
    DrivenDirectory directory = directory(Optional.empty());
    spare.put(4, 300L);
    directory.pass(1);
    directory.movesEnd = false;
    directory.ask(new TopologyChange.Move(0, List.of(1, 2, 4)));

    directory.dead.addAll(List.of(3, 4));
    directory.pass(2 * REPAIR_SECONDS);

    assertThat(directory.hostsOf(0)).doesNotContain(0);
  }

  @Test
  void aFullNodeGivesUpItsLargestReplicaThatFitsElsewhere() {
    DrivenDirectory directory = directory(Optional.of(1_000));
    directory.movesEnd = false;
    spare.putAll(Map.of(2, -1L, 4, 1_000L));

    directory.pass(3);

    assertThat(directory.topology().group(1).orElseThrow().destination()).containsExactly(1, 4, 3);
    assertThat(directory.hostsOf(0)).isEqualTo(HOLDERS);
  }
}
