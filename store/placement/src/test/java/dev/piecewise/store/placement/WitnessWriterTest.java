package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WitnessWriterTest {
  private static final List<Integer> HOSTS = List.of(1, 2, 3);
  private static final TopologyChange MOVE = new TopologyChange.Move(0, List.of(0, 1, 2));

  private final DrivenDirectory directory = new DrivenDirectory(5, List.of(HOSTS));

  @Test
  void noNodeHearsOfAChangeUntilTheWitnessesHaveIt() {
    directory.witnessesHang = true;
    long move = directory.ask(MOVE);
    directory.pass(5);
    assertThat(directory.highestEpochTold).isZero();
    assertThat(directory.outcomeOf(move)).isNull();

    directory.witnessesHang = false;
    directory.pass(4);

    assertThat(directory.outcomeOf(move)).isEqualTo(new ChangeOutcome.Done());
    assertThat(directory.witnessed.topology()).isEqualTo(directory.topology());
  }

  @Test
  void aNodeThatIsSilentOnlyWhileTheLeaderLacksItsLeaseIsNotReplaced() {
    directory.lacksLease = true;
    directory.dead.add(3);
    directory.pass(2 * REPAIR_SECONDS);

    directory.lacksLease = false;
    directory.pass(REPAIR_SECONDS / 2);
    assertThat(directory.hostsOf(0)).isEqualTo(HOSTS);

    directory.pass(REPAIR_SECONDS);
    assertThat(directory.hostsOf(0)).doesNotContain(3);
  }

  @Test
  void aDirectoryThatHasGoneBackNeverReplacesALaterTopologyNorCountsPastIt() {
    Topology later = directory.topology().with(new Topology(9, List.of(), List.of()));
    var record = new TopologyRecord(directory.witnessed.position() + 3, later);
    directory.witnessed = record;
    directory.elect();

    directory.dead.add(3);
    directory.pass(4 * REPAIR_SECONDS);

    assertThat(directory.witnessed).isEqualTo(record);
    assertThat(directory.highestEpochTold).isZero();
  }

  @Test
  void butItPassesARecordThatHasOnlyALaterPosition() {
    directory.witnessed = new TopologyRecord(1_000, directory.topology());

    directory.ask(MOVE);
    directory.pass(4);

    assertThat(directory.witnessed.position()).isGreaterThan(1_000);
    assertThat(directory.witnessed.topology()).isEqualTo(directory.topology());
  }

  @Test
  void witnessesThatHaveNoRecordAreGivenItAgain() {
    directory.witnessed = null;

    directory.pass(WitnessWriter.TICKS_TO_REPEAT);

    assertThat(directory.witnessed.topology()).isEqualTo(directory.topology());
  }

  @Test
  void aQuietClusterOfAnySizeWritesNothingToTheDirectory() {
    var large = new DrivenDirectory(768, List.of(HOSTS), Optional.empty());
    large.pass(2);
    int writes = large.writes;

    large.pass(2 * WitnessWriter.TICKS_TO_REPEAT);

    assertThat(large.writes).isEqualTo(writes);
  }
}
