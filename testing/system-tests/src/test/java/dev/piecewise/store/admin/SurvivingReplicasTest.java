package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.admin.ForcedRecovery.Loss;
import dev.piecewise.store.contracts.log.RecoveryPoint;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.recovery.RecoveryState.GroupHosts;
import dev.piecewise.store.recovery.RecoveryState.OpenSplit;
import dev.piecewise.store.recovery.RecoveryState.ReplicaLog;
import dev.piecewise.store.replication.RecoveryHistory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard is moving from nodes 0, 1 and 2 to 0, 3 and 4, and nodes 3 and 4 are lost. */
class SurvivingReplicasTest {
  private static final List<Integer> OLD = List.of(0, 1, 2);
  private static final List<Integer> NEW = List.of(0, 3, 4);

  @Test
  void beforeTheJointConfigurationTheOldMembersNeedNoHelp() {
    assertThat(survivors(OLD, List.of()).mayRecoverByItself()).isTrue();
    assertThat(survivors(OLD, List.of()).loss()).isEqualTo(Loss.NONE_EXPECTED);
  }

  @Test
  void aJointConfigurationHasNoQuorumWithoutTheNewMembers() {
    assertThat(survivors(NEW, OLD).mayRecoverByItself()).isFalse();
  }

  @Test
  void onceTheLogHasMovedItsLatestWritesMayBeLost() {
    assertThat(survivors(NEW, List.of()).mayRecoverByItself()).isFalse();
    assertThat(survivors(NEW, List.of()).loss()).isEqualTo(Loss.LATEST_WRITES);
  }

  @Test
  void aReplicaInTheMiddleOfACopyIsOnlyTheLastResort() {
    var torn = inMidCopy(0, 7, null);
    var hosts = new GroupHosts(0, OLD, null);

    var alone = new SurvivingReplicas(hosts, List.of(torn));
    assertThat(alone.best()).contains(torn);
    assertThat(alone.loss()).isEqualTo(Loss.PARTS_OF_WRITES);

    var beside = new SurvivingReplicas(hosts, List.of(torn, log(1, 8, OLD, List.of())));
    assertThat(beside.best().orElseThrow().node()).isOne();
    assertThat(beside.loss()).isEqualTo(Loss.LATEST_WRITES);
  }

  @Test
  void ofUnfinishedCopiesTheOneThatGoesBackLeastIsTaken() {
    var hosts = new GroupHosts(0, OLD, null);
    var newcomer = inMidCopy(0, 15, 0L);
    var returned = inMidCopy(1, 7, 7L);

    assertThat(new SurvivingReplicas(hosts, List.of(newcomer)).loss()).isEqualTo(Loss.EVERYTHING);
    var both = new SurvivingReplicas(hosts, List.of(newcomer, returned));
    assertThat(both.best()).contains(returned);
    assertThat(both.loss()).isEqualTo(Loss.WRITES_SINCE_COPY);
  }

  /** B468. */
  @Test
  void thereIsAChoiceOnlyIfNoExactReplicaHasAnything() {
    var hosts = new GroupHosts(0, OLD, SlotRange.ALL);
    var copy = inMidCopy(1, 0, 0L);
    var blank = replica(0, 0, 0, null, 0);

    assertThat(new SurvivingReplicas(hosts, List.of(blank, copy)).unfinishedCopies())
        .containsExactly(copy);
    assertThat(
            new SurvivingReplicas(hosts, List.of(replica(0, 3, 0, null, 0), copy))
                .unfinishedCopies())
        .isEmpty();
    assertThat(new SurvivingReplicas(hosts, List.of(inMidCopy(1, 0, null))).unfinishedCopies())
        .isEmpty();
  }

  @Test
  void ofCopiesThatAreKeptTheOneThatHasMostIsTaken() {
    var begun = replica(0, 0, 20, null, 1);
    var further = replica(1, 0, 20, null, 2);
    var finished = inMidCopy(2, 15, null);

    assertThat(survivors(begun, further).best()).contains(further);
    assertThat(survivors(begun, further, finished).best()).contains(finished);
  }

  private static ReplicaLog inMidCopy(int node, long applied, Long beforeCopy) {
    return replica(node, applied, 20, beforeCopy, 0);
  }

  private static ReplicaLog replica(
      int node, long applied, long exactFrom, Long beforeCopy, long copiedTo) {
    return new ReplicaLog(
        0,
        node,
        1,
        false,
        false,
        false,
        false,
        false,
        false,
        OLD,
        List.of(),
        1,
        9,
        0,
        applied,
        applied,
        exactFrom,
        beforeCopy,
        RecoveryHistory.NONE,
        null,
        List.of(),
        null,
        copiedTo);
  }

  @Test
  void aTableGoesBeforeALongerLogThatItContradicts() {
    var deposed =
        new ReplicaLog(
            0,
            0,
            1,
            false,
            false,
            true,
            true,
            true,
            false,
            OLD,
            List.of(),
            1,
            25,
            0,
            23,
            3,
            0,
            null,
            RecoveryHistory.NONE,
            null,
            List.of(),
            null,
            0);
    var table =
        new ReplicaLog(
            0,
            1,
            0,
            false,
            false,
            false,
            true,
            false,
            false,
            List.of(),
            List.of(),
            0,
            0,
            0,
            0,
            5,
            0,
            null,
            RecoveryHistory.NONE,
            null,
            List.of(),
            null,
            0);

    assertThat(new SurvivingReplicas(new GroupHosts(0, OLD, null), List.of(deposed, table)).best())
        .contains(table);
  }

  @Test
  void aTrustedReplicaWhoseLogIsObsoleteCannotRecoverByItself() {
    var alone =
        new ReplicaLog(
            0,
            0,
            1,
            false,
            false,
            true,
            true,
            false,
            false,
            List.of(0),
            List.of(),
            1,
            9,
            0,
            5,
            5,
            0,
            null,
            RecoveryHistory.NONE,
            null,
            List.of(),
            null,
            0);

    assertThat(
            new SurvivingReplicas(new GroupHosts(0, OLD, null), List.of(alone))
                .mayRecoverByItself())
        .isFalse();
  }

  @Test
  void onlyAnOperatorChoosesBetweenTwoCommittedHistories() {
    var tuesday = new RecoveryPoint(5, 3, 0, 1, 100, false);
    var wednesday = new RecoveryPoint(5, 3, 1, 2, 200, false);
    assertThat(survivors(log(0, 9, tuesday), log(1, 8, wednesday)).rivals())
        .containsExactly(List.of(0), List.of(1));
  }

  @Test
  void aLogThatWasForcedFromATableAloneIsNoRivalOfTheOthers() {
    var forced = new RecoveryPoint(1000, 1000, 0, 1, 200, true);
    SurvivingReplicas replicas =
        survivors(log(0, 1000, forced), log(1, 8, new RecoveryPoint(5, 3, 1, 2, 100, false)));
    assertThat(replicas.rivals()).isEmpty();
    assertThat(replicas.best().orElseThrow().node()).isZero();
  }

  /**
   * Shard 1 depends on what shard 0 has lost, but may have been split off after an earlier loss.
   */
  @Test
  void theShardsThatMayHaveBeenSplitOffSinceALossShareIt() {
    assertThat(missedIfShardZeroHas(List.of(log(0, 1, new RecoveryPoint(0, 0, 0, 0, 0, false)))))
        .containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void everyChildWaitsForAParentThatIsGoneSoThatShowsNothing() {
    assertThat(missedIfShardZeroHas(List.of())).containsExactly(0, 1, 2, 3, 4);
  }

  private static List<Integer> missedIfShardZeroHas(List<ReplicaLog> logs) {
    List<SurvivingReplicas> shards =
        IntStream.range(0, 6)
            .mapToObj(
                shard ->
                    new SurvivingReplicas(
                        new GroupHosts(shard, OLD, null),
                        shard == 0 ? logs : shard == 1 ? List.of(dependingOn(0)) : List.of()))
            .toList();
    return SurvivingReplicas.withTheMissed(shards, Map.of(1, 0, 3, 0, 2, 3, 4, 1)).stream()
        .filter(SurvivingReplicas::missed)
        .map(it -> it.group().group())
        .toList();
  }

  @Test
  void onlyABlankChildWhoseFoundingHasLostANodeIsLeftToItsParent() {
    var founding = List.of(new OpenSplit(7, 0, 1, true, false, false, null));
    var receiving = List.of(new OpenSplit(7, 0, 1, false, false, false, null));
    var recoveryPoint = new RecoveryPoint(0, 0, 0, 0, 0, false);
    SurvivingReplicas blank = survivors(log(0, 0, recoveryPoint), log(1, 0, recoveryPoint));
    SurvivingReplicas used = survivors(log(0, 0, recoveryPoint), log(1, 1, recoveryPoint));

    assertThat(blank.isLeftToItsParent(founding, List.of(2))).isTrue();
    assertThat(survivors().isLeftToItsParent(founding, OLD)).isTrue();
    assertThat(used.isLeftToItsParent(founding, List.of(2))).isFalse();
    assertThat(blank.isLeftToItsParent(receiving, List.of(2))).isFalse();
    assertThat(blank.isLeftToItsParent(founding, List.of())).isFalse();
    assertThat(survivors(log(0, 0, recoveryPoint)).isLeftToItsParent(founding, List.of(2)))
        .as("node 1 has yet to show its replica")
        .isFalse();
  }

  private static ReplicaLog dependingOn(int shard) {
    return new ReplicaLog(
        1,
        0,
        1,
        false,
        false,
        false,
        false,
        false,
        false,
        OLD,
        List.of(),
        1,
        9,
        0,
        9,
        9,
        0,
        null,
        RecoveryHistory.NONE,
        null,
        List.of(shard),
        null,
        0);
  }

  private static SurvivingReplicas survivors(ReplicaLog... logs) {
    return new SurvivingReplicas(new GroupHosts(0, OLD, null), List.of(logs));
  }

  private static ReplicaLog log(int node, long last, RecoveryPoint recoveryPoint) {
    return new ReplicaLog(
        0,
        node,
        1,
        false,
        false,
        false,
        false,
        false,
        false,
        OLD,
        List.of(),
        1,
        last,
        0,
        last,
        last,
        0,
        null,
        new RecoveryHistory(List.of(recoveryPoint)),
        recoveryPoint,
        List.of(),
        null,
        0);
  }

  /** Only node 0 has the latest entry, which names these members. */
  private static SurvivingReplicas survivors(List<Integer> voters, List<Integer> outgoing) {
    return new SurvivingReplicas(
        new GroupHosts(0, List.of(0, 1, 2, 3, 4), null),
        Stream.of(log(0, 9, voters, outgoing), log(1, 8, OLD, List.of()), log(2, 8, OLD, List.of()))
            .toList());
  }

  private static ReplicaLog log(int node, long last, List<Integer> voters, List<Integer> outgoing) {
    return new ReplicaLog(
        0,
        node,
        1,
        false,
        false,
        true,
        false,
        false,
        false,
        voters,
        outgoing,
        1,
        last,
        0,
        5,
        5,
        0,
        null,
        RecoveryHistory.NONE,
        null,
        List.of(),
        null,
        0);
  }
}
