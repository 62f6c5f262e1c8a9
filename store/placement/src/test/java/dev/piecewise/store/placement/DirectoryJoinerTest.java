package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B197. A member of the directory restarts during the directory's move, and no leader speaks. */
class DirectoryJoinerTest {
  private static final List<Integer> MEMBERS = List.of(0, 1, 2);
  private static final int JOINER = 3;
  private static final int LONG = 2 * RestartCheck.SILENT_DIRECTORY_TICKS;
  private static final Topology FOUNDING =
      PlacementScenario.of(5, MEMBERS, List.of(List.of(4))).founding();

  private final DrivenNode node = new DrivenNode(FOUNDING);

  @Test
  void itGivesUpASoleJoinerThatStaysSilent() {
    startInMoveTo(List.of(0, 1, JOINER));

    node.pass(RestartCheck.SILENT_DIRECTORY_TICKS - 1);
    assertThat(awaited()).contains(JOINER);

    node.pass(LONG);
    assertThat(awaited()).isEqualTo(MEMBERS);
  }

  @Test
  void itAwaitsOneThatAnswers() {
    startInMoveTo(List.of(0, 1, JOINER));
    node.receive(new DirectoryProtocol.TopologyQuery(JOINER, 1));
    var news = node.sent(DirectoryProtocol.TopologyReply.class).getLast().news();

    for (int tick = 0; tick < LONG; tick++) {
      node.receive(new DirectoryProtocol.TopologyReply(JOINER, news));
      node.pass(1);
    }

    assertThat(awaited()).contains(JOINER);
  }

  @Test
  void itAwaitsTwoSinceTheyMayHaveCommittedByThemselves() {
    startInMoveTo(List.of(0, 3, 4));

    node.pass(LONG);

    assertThat(awaited()).contains(3, 4);
  }

  private void startInMoveTo(List<Integer> to) {
    ReplicaGroup move = FOUNDING.group(ReplicaGroup.DIRECTORY).orElseThrow().aimedAt(to).inEpoch(1);
    node.judge(DiskVerdict.CURRENT, FOUNDING.with(new Topology(1, List.of(), List.of(move))));
  }

  private List<Integer> awaited() {
    return node.sent(ReplicaLifecycle.ListedInTopology.class).getLast().hosts();
  }
}
