package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.BEHIND;
import static dev.piecewise.store.admin.ReplicaCondition.COPYING;
import static dev.piecewise.store.admin.ReplicaCondition.CUT_OFF;
import static dev.piecewise.store.admin.ReplicaCondition.DISK_HUNG;
import static dev.piecewise.store.admin.ReplicaCondition.DOWN;
import static dev.piecewise.store.admin.ReplicaCondition.NO_LOG;
import static dev.piecewise.store.admin.ReplicaCondition.REMOVED;
import static dev.piecewise.store.admin.ReplicaCondition.RESTARTED;
import static dev.piecewise.store.admin.ReplicaCondition.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.node.NodeReport.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  @Test
  void restartedReplicasWaitForTheOneThatIsDown() {
    var diagnosis = unavailable(RESTARTED, DOWN, RESTARTED);

    assertThat(diagnosis.causes()).isEqualTo(Map.of(DOWN, List.of(1), RESTARTED, List.of(0, 2)));
    assertThat(diagnosis.reason())
        .isEqualTo(
            "Node 1 is down; nodes 0 and 2 are restarted, with no proof yet that the disk is"
                + " current.");
    assertThat(diagnosis.cure())
        .isEqualTo(
            "Start node 1, or if it is lost for good, run `recover --lost 1 --accept-data-loss`."
                + " But first, if no disk has gone back to a snapshot, run `resume`, which loses"
                + " nothing.");
  }

  @Test
  void oneLostLogIsNotGivenUpButAMajorityOfThemMayBe() {
    assertThat(unavailable(NO_LOG, DOWN, WELL).cure()).contains("--lost 1 ");
    assertThat(unavailable(NO_LOG, NO_LOG, RESTARTED).cure())
        .startsWith("Put a good copy of the log back on one of nodes 0 and 1")
        .endsWith("run `recover --accept-data-loss`.");
  }

  @Test
  void oneMemberThatLacksWritesMayStopAllThatRestarted() {
    assertThat(unavailable(ReplicaCondition.OLD_LOG, RESTARTED, RESTARTED).cure())
        .contains("`recover --accept-data-loss`");
    assertThat(unavailable(COPYING, RESTARTED, RESTARTED).cure())
        .startsWith("Wait")
        .contains("`recover --accept-data-loss`");
  }

  @Test
  void onlyAnotherRecoveryEndsOneThatWasInterrupted() {
    assertThat(unavailable(ReplicaCondition.REMOVED, ReplicaCondition.REMOVED, WELL).cure())
        .contains("`recover --accept-data-loss` again");
  }

  @Test
  void aSoleMemberWaitsForTheOneNewcomerOfItsMove() {
    assertThat(Diagnosis.ofUnavailable(Map.of(0, RESTARTED)).awaiting(List.of(3)).cure())
        .startsWith("Start node 3, or if it is lost for good, run `recover --lost 3 ");
  }

  @Test
  void aNodeWhoseDiskHangsIsStoppedBeforeItIsGivenUp() {
    assertThat(unavailable(WELL, DISK_HUNG, RESTARTED).cure())
        .startsWith("Get the disk working on node 1")
        .contains("stop node 1 and run `recover --lost 1 ");
  }

  @Test
  void aShardWithNoReplicaLeftCanOnlyStartAgainEmpty() {
    assertThat(unavailable(REMOVED, REMOVED, REMOVED).cure())
        .contains("`recover --accept-data-loss`", "empty");
  }

  @Test
  void noLossIsOfferedWhereItWouldNotHelp() {
    assertThat(
            List.of(
                unavailable(WELL, WELL, WELL),
                unavailable(RESTARTED, RESTARTED, NO_LOG),
                unavailable(DOWN, DOWN, DOWN),
                unavailable(DOWN, REMOVED, REMOVED),
                degraded(WELL, WELL, DOWN)))
        .map(Diagnosis::cure)
        .noneMatch(cure -> cure.contains("recover"));
  }

  @Test
  void aDegradedGroupSaysWhetherToActOrToWait() {
    assertThat(degraded(WELL, WELL, DOWN).cure()).startsWith("Start node 2.");
    assertThat(degraded(WELL, CUT_OFF, WELL).cure()).contains("network to node 1");
    assertThat(degraded(WELL, COPYING, WELL).cure()).startsWith("Wait");
    assertThat(degraded(WELL, REMOVED, REMOVED).cure()).contains("add one");
    assertThat(degraded(WELL, WELL).reason()).isEqualTo("It has 2 of 3 replicas.");
  }

  @Test
  void aFollowerIsJudgedByWhereItsLeaderWasSecondsAgo() {
    var leader =
        new Replica(
            0, 5, true, Replica.State.CAUGHT_UP, true, 900, 400, 0, 0, 0, 0, Map.of(), null);

    assertThat(ReplicaCondition.beside(leader, follower(5, true, 400))).isEqualTo(WELL);
    assertThat(ReplicaCondition.beside(leader, follower(5, true, 399))).isEqualTo(BEHIND);
    assertThat(ReplicaCondition.beside(leader, follower(5, false, 900))).isEqualTo(CUT_OFF);
    assertThat(ReplicaCondition.beside(leader, follower(4, true, 900))).isEqualTo(CUT_OFF);
  }

  @Test
  void aProcessIsFencedAsSoonAsItsLeaderHasRegisteredAnother() {
    var leader =
        new Replica(
            0, 5, true, Replica.State.CAUGHT_UP, true, 9, 0, 0, 0, 0, 0, Map.of(1, 8L), null);
    var woken =
        new Replica(
            0, 5, false, Replica.State.CAUGHT_UP, true, 2, 0, 0, 0, 0, 0, Map.of(1, 1L), null);

    assertThat(woken.isFencedBy(leader, 1)).isTrue();
    assertThat(woken.isFencedBy(leader, 2)).isFalse();
  }

  private static Replica follower(long term, boolean knowsLeader, long applied) {
    return new Replica(
        0,
        term,
        false,
        Replica.State.CAUGHT_UP,
        knowsLeader,
        applied,
        0,
        0,
        0,
        0,
        0,
        Map.of(),
        null);
  }

  private static Diagnosis unavailable(ReplicaCondition a, ReplicaCondition b, ReplicaCondition c) {
    return Diagnosis.ofUnavailable(Map.of(0, a, 1, b, 2, c));
  }

  private static Diagnosis degraded(ReplicaCondition a, ReplicaCondition b, ReplicaCondition c) {
    return Diagnosis.ofDegraded(Map.of(0, a, 1, b, 2, c), 3);
  }

  private static Diagnosis degraded(ReplicaCondition a, ReplicaCondition b) {
    return Diagnosis.ofDegraded(Map.of(0, a, 1, b), 3);
  }
}
