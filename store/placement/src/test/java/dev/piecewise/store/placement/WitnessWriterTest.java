package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WitnessWriterTest {
  private static final List<Integer> HOSTS = List.of(1, 2, 3);
  private static final TopologyChange MOVE = new TopologyChange.Move(0, List.of(0, 1, 2));

  private final DrivenDirectory directory = new DrivenDirectory(5, List.of(HOSTS));
  private final String witness = directory.chart().witness();

  @Test
  void noNodeHearsOfAChangeUntilAWitnessHasIt() {
    directory.hungWitnesses.add(witness);
    long move = directory.ask(MOVE);
    directory.pass(5);
    assertThat(directory.highestEpochTold).isZero();
    assertThat(directory.outcomeOf(move)).isNull();

    long naming = directory.ask(new TopologyChange.SetWitness("next"));
    directory.pass(2);
    assertThat(directory.outcomeOf(naming)).isEqualTo(new ChangeOutcome.Done());
    assertThat(directory.outcomeOf(move)).isEqualTo(new ChangeOutcome.Done());
    assertThat(directory.witnessed.get("next").topology()).isEqualTo(directory.chart());
  }

  @Test
  void noRepairIsPlannedWhileTheWitnessIsOutOfReach() {
    directory.hungWitnesses.add(witness);
    directory.dead.add(3);
    directory.pass(2 * REPAIR_SECONDS);
    directory.dead.clear();
    directory.pass(1);
    directory.ask(new TopologyChange.SetWitness("next"));
    directory.pass(2);
    assertThat(directory.hostsOf(0)).isEqualTo(HOSTS);
  }

  @Test
  void theFormerWitnessNamesItsSuccessor() {
    directory.ask(new TopologyChange.SetWitness("next"));
    assertThat(directory.witnessed.get(witness).topology().witness()).isEqualTo("next");
  }

  /** B208. */
  @Test
  void aFormerWitnessIsToldWhenItReturnsAfterFurtherChangesAndElections() {
    directory.unmountedWitnesses.add(witness);
    directory.ask(new TopologyChange.SetWitness("second"));
    directory.ask(new TopologyChange.SetWitness("third"));
    directory.elect();
    directory.pass(3);
    assertThat(directory.chart().formerWitnesses()).containsExactly(witness);

    directory.unmountedWitnesses.clear();
    directory.pass(2);
    assertThat(directory.witnessed.get(witness).topology().witness()).isEqualTo("third");
    assertThat(directory.chart().formerWitnesses()).isEmpty();
  }

  @Test
  void aSuccessorThatOnlyAFormerWitnessKnowsIsToldToo() {
    var settings = new ClusterSettings(0, "lost", List.of());
    var topology = new Topology(0, List.of(), List.of(), Optional.of(settings), Optional.empty());
    directory.unmountedWitnesses.add(witness);
    directory.ask(new TopologyChange.SetWitness("next"));
    directory.witnessed.put(witness, new WitnessRecord(1, topology, List.of()));
    directory.witnessed.put("lost", new WitnessRecord(1, topology, List.of()));

    directory.unmountedWitnesses.clear();
    directory.pass(3);
    assertThat(directory.witnessed.get("lost").topology().witness()).isEqualTo("next");
  }

  @Test
  void aFormerWitnessThatIsForgottenIsLeftAlone() {
    directory.ask(new TopologyChange.SetWitness("next", true));
    directory.pass(2);
    assertThat(directory.witnessed.get(witness).topology().witness()).isEqualTo(witness);
  }

  @Test
  void aDirectoryThatHasGoneBackNeverReplacesALaterTopology() {
    Topology later = directory.chart().with(new Topology(9, List.of(), List.of()));
    var record =
        new WitnessRecord(directory.witnessed.get(witness).position() + 3, later, List.of());
    directory.witnessed.put(witness, record);
    directory.pass(20);
    assertThat(directory.witnessed.get(witness)).isEqualTo(record);
  }

  /** B237. */
  @Test
  void norDoesOneWhoseNodesHaveBeenReplacedOverwriteTheRecordOfTheirClones() {
    var record = new WitnessRecord(1_000, directory.chart(), List.of(new DiskMark(1, 2, 77, 0)));
    directory.witnessed.put(witness, record);
    directory.pass(20);

    assertThat(directory.witnessed.get(witness)).isEqualTo(record);
  }

  @Test
  void butItPassesARecordThatHasOnlyALaterPosition() {
    directory.witnessed.put(witness, new WitnessRecord(1_000, directory.chart(), List.of()));
    directory.pass(2);
    assertThat(directory.witnessed.get(witness).marks()).hasSize(5);
  }

  @Test
  void aStartInTheWitnessIsLoggedAndALateReportDoesNotUndoIt() {
    var start = new DiskMark(4, 2, 77, 0);
    directory.startsInWitness.add(start);
    directory.pass(3);
    assertThat(directory.witnessed.get(witness).marks()).contains(start);
  }

  @Test
  void aProcessIsShownTheMarkOfItsReplacementOnlyOnceThatIsSilent() {
    var replacement = new DiskMark(4, 2, 77, 0);
    directory.startsInWitness.add(replacement);
    directory.pass(5);
    assertThat(directory.shownToOthers).isEmpty();

    directory.startsInWitness.clear();
    directory.pass(2);
    assertThat(directory.shownToOthers).containsOnly(replacement);
  }

  /** B237. */
  @Test
  void twoReplacedProcessesNeverTakeTheRecordBack() {
    directory.startsInWitness.addAll(List.of(new DiskMark(1, 2, 77, 0), new DiskMark(2, 2, 78, 0)));
    directory.pass(2);
    directory.startsInWitness.clear();
    directory.pass(10);

    assertThat(directory.shownToOthers).isEmpty();
  }

  @Test
  void theMarksOfAnyNumberOfNodesTakeOneRecordAndTwoWritesASecond() {
    var large = new DrivenDirectory(768, List.of(HOSTS), Optional.empty());
    large.pass(1);
    int writes = large.writes;
    long position = large.witnessed.get(witness).position();
    large.pass(10);
    assertThat(large.writes - writes).isEqualTo(20);
    assertThat(large.witnessed.get(witness).position() - position).isEqualTo(10);
    assertThat(large.witnessed.get(witness).marks()).hasSize(768);
  }
}
