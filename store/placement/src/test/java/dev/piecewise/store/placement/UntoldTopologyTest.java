package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * B231. The directory's leader has died between writing a topology to the witness and telling it.
 */
class UntoldTopologyTest {
  private static final Topology FOUNDING =
      PlacementScenario.of(4, List.of(0, 1, 2), List.of(List.of(0, 1, 2))).founding();
  private static final Topology UNTOLD =
      FOUNDING.with(
          new Topology(
              1,
              List.of(),
              List.of(FOUNDING.group(0).orElseThrow().aimedAt(List.of(0, 1, 3)).inEpoch(1))));

  private final DrivenNode running = new DrivenNode(FOUNDING);

  UntoldTopologyTest() {
    answerRead(running, FOUNDING, List.of());
    DiskMark start = running.sent(Witness.RecordStart.class).getLast().mark();
    running.receive(new Witness.StartRecorded(FOUNDING.witness(), start));
  }

  @Test
  void aNodeThatKeptRunningPassesItOnSoThatAnErasedDiskCounts() {
    var erased = new DrivenNode(FOUNDING);
    erased.restartOn(Map.of());
    askForTopology(erased);

    for (int tick = 0; tick < 2 * RestartCheck.SILENT_DIRECTORY_TICKS; tick++) {
      tick(running, List.of());
      tick(erased, List.of());
      askForTopology(erased);
    }

    assertThat(erased.status().chart()).isEqualTo(UNTOLD);
    assertThat(erased.sent(ReplicaLifecycle.ListedInTopology.class)).hasSize(2);
  }

  @Test
  void aProcessThatAnotherHasReplacedDoesNotTakeIt() {
    for (int tick = 0; tick < 2 * RestartCheck.SILENT_DIRECTORY_TICKS; tick++) {
      tick(running, List.of(new DiskMark(DrivenNode.ID, 50, 77, 9, 77)));
    }

    assertThat(running.sent(Witness.Read.class)).hasSize(3);
    assertThat(running.status().chart()).isEqualTo(FOUNDING);
  }

  private void askForTopology(DrivenNode asker) {
    running.receive(new DirectoryProtocol.TopologyQuery(2, asker.status().chart().epoch()));
    asker.receive(running.sent(DirectoryProtocol.TopologyReply.class).getLast());
    asker.finishSyncs();
  }

  private static void tick(DrivenNode node, List<DiskMark> onRecord) {
    int reads = node.sent(Witness.Read.class).size();
    node.pass(1);
    if (node.sent(Witness.Read.class).size() > reads) {
      answerRead(node, UNTOLD, onRecord);
    }
  }

  private static void answerRead(DrivenNode node, Topology topology, List<DiskMark> marks) {
    var record = new WitnessRecord(1, topology, marks);
    node.receive(new Witness.Contents(FOUNDING.witness(), Optional.of(record), List.of()));
    node.finishSyncs();
  }
}
