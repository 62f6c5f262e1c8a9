package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Departure;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ElectorsTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final List<Integer> TWO = List.of(0, 1);

  private final DrivenGroup group = new DrivenGroup();

  /** B285. */
  @Test
  void aNodeThatTheLatestMoveHasDroppedIsNotAwaited() {
    moveTo(TWO, 1);
    group.node(2).cutOff = true;

    restartTwoInMove(1);

    assertThat(group.leader()).isPresent();
  }

  @Test
  void butItIsIfTheDisksMayHaveForgottenAMoveThatBroughtItBack() {
    moveTo(TWO, 1);
    var backups = TWO.stream().map(id -> group.node(id).backUp()).toList();
    moveTo(List.of(2), 2);
    group.node(2).propose("confirmed", 1);
    group.node(2).cutOff = true;
    TWO.forEach(id -> group.node(id).restore(backups.get(id)));

    restartTwoInMove(3);

    assertThat(group.node(2).applied).containsExactly("confirmed");
    assertThat(TWO).noneMatch(id -> group.node(id).status().elected());
  }

  @Test
  void aDroppedNodeIsNotAwaitedOnTheWordOfOneEmptyDisk() {
    moveTo(TWO, 1);
    group.leader().orElseThrow().propose("confirmed", 1);
    group.node(2).cutOff = true;
    group.node(1).restore(new DrivenGroup.Backup(Map.of(), List.of()));

    restartTwoInMove(1);

    assertThat(group.node(0).status().elected()).isTrue();
    assertThat(group.node(0).applied).containsExactly("confirmed");
  }

  /** B286. A restarted voter may have forgotten the promotion. */
  @Test
  void onlyAVoterThatKeptRunningExcusesADemotedMember() {
    assertThat(group.node(1).answerRollbackCheck().excused()).isEmpty();

    group.node(2).cutOff = true;
    group.node(0).beat(30);
    assertThat(group.node(1).answerRollbackCheck().excused()).containsExactly(2);

    group.node(1).boot();
    assertThat(group.node(1).answerRollbackCheck().excused()).isEmpty();
  }

  private void moveTo(List<Integer> members, long epoch) {
    DrivenGroup.Node leader = group.leader().orElseThrow();
    leader.take(new Log.ChangeMembers(leader.leadership, members, epoch));
    group.run();
    assertThat(group.leader().orElseThrow().status().members().everyone()).isEqualTo(members);
  }

  private void restartTwoInMove(long epoch) {
    TWO.forEach(id -> group.node(id).boot());
    TWO.forEach(
        id ->
            group
                .node(id)
                .take(new Log.ListedInTopology(0, ALL, List.of(new Departure(2, epoch)))));
    group.run();
  }
}
