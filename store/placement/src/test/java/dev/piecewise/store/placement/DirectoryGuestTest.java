package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B197. A member of the directory restarts during the directory's move, and no leader speaks. */
class DirectoryGuestTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final int GUEST = 3;
  private static final int LONG = 2 * RestartCheck.SILENT_DIRECTORY_TICKS;
  private static final Topology FOUNDING =
      PlacementScenario.of(5, MEMBERS, List.of(List.of(4))).founding();

  private final DrivenNode node = new DrivenNode(FOUNDING);

  @Test
  void itGivesUpASoleGuestThatStaysSilent() {
    startInMoveTo(List.of(0, 1, GUEST));

    node.pass(RestartCheck.SILENT_DIRECTORY_TICKS - 1);
    assertThat(awaited()).contains(GUEST);

    node.pass(LONG);
    assertThat(awaited()).isEqualTo(MEMBERS);
  }

  @Test
  void itAwaitsOneThatAnswers() {
    startInMoveTo(List.of(0, 1, GUEST));
    node.receive(new DirectoryProtocol.TopologyQuery(GUEST, 1));
    var news = node.sent(DirectoryProtocol.TopologyReply.class).getLast().news();

    for (int tick = 0; tick < LONG; tick++) {
      node.receive(new DirectoryProtocol.TopologyReply(GUEST, news));
      node.pass(1);
    }

    assertThat(awaited()).contains(GUEST);
  }

  @Test
  void itAwaitsTwoSinceTheyMayHaveCommittedByThemselves() {
    startInMoveTo(List.of(0, 3, 4));

    node.pass(LONG);

    assertThat(awaited()).contains(3, 4);
  }

  private void startInMoveTo(List<Integer> to) {
    ReplicaGroup move = FOUNDING.group(ReplicaGroup.DIRECTORY).orElseThrow().aimedAt(to).inEpoch(1);
    var record =
        new WitnessRecord(1, FOUNDING.with(new Topology(1, List.of(), List.of(move))), List.of());
    node.receive(new Witness.Contents(FOUNDING.witness(), Optional.of(record), List.of()));
    node.finishSyncs();
    DiskMark start = node.sent(Witness.RecordStart.class).getLast().mark();
    node.receive(new Witness.StartRecorded(FOUNDING.witness(), start));
  }

  private List<Integer> awaited() {
    return node.sent(ReplicaLifecycle.ListedInTopology.class).getLast().hosts();
  }
}
