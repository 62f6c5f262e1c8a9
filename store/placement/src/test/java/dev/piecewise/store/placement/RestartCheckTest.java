package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.Witness;
import dev.piecewise.store.contracts.placement.WitnessRecord;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A node with one replica has run for a while, and restarts. Six other nodes are silent. */
class RestartCheckTest {
  private static final Topology FOUNDING =
      PlacementScenario.of(7, List.of(0, 2, 3), List.of(List.of(0, 1, 2))).founding();
  private static final String WITNESS = FOUNDING.witness();

  private final DrivenNode node = new DrivenNode(FOUNDING);

  /** One mark behind {@link #recorded}. */
  private final Map<Bytes, Object> oldDisk;

  private final DiskMark recorded;

  RestartCheckTest() {
    hearDirectory(Optional.empty());
    hearDirectory(node.reported());
    node.pass(3);
    oldDisk = node.snapshot();
    node.pass(1);
    recorded = node.reported().orElseThrow();
  }

  @Test
  void anOrdinaryRestartCountsOnceItsStartIsLoggedAndNeverAsksTheWitness() {
    node.restart();
    hearDirectory(Optional.of(recorded));
    assertThat(isListed()).isFalse();

    hearDirectory(node.reported());
    node.pass(10);
    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
    assertThat(node.sent(Witness.Request.class)).isEmpty();
  }

  @Test
  void afterAPowerCutTheWitnessIsEnoughOnceItHasTheNewStart() {
    node.restart();
    hearWitness(FOUNDING);
    assertThat(isListed()).isFalse();

    node.receive(new Witness.StartRecorded(WITNESS, start()));
    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);
  }

  @Test
  void aDiskThatIsOneMarkBehindMakesItsReplicaLostBeforeItIsListed() {
    node.restartOn(oldDisk);
    hearWitness(FOUNDING);
    assertLostAndThenListed();
    assertThat(node.sent(Witness.RecordStart.class)).isEmpty();
  }

  @Test
  void soDoesACopyOfAStoppedNodeThatHasStartedSince() {
    Map<Bytes, Object> stopped = node.snapshot();
    node.restart();
    hearWitness(FOUNDING);
    DiskMark unknown = start();

    node.restartOn(stopped);
    hearWitness(FOUNDING, unknown);
    assertLostAndThenListed();
  }

  @Test
  void soDoesAFolderFromBeforeThereWereMarks() {
    var unmarked = new TreeMap<>(oldDisk);
    unmarked.remove(DirectoryRows.MARKS);
    node.restartOn(unmarked);
    hearWitness(FOUNDING);
    assertLostAndThenListed();
  }

  /** B296. It may be the cold copy from before an upgrade, which is to be recovered. */
  @Test
  void suchAFolderKeepsItsTopologyThoughItsNodeHasBeenRemovedSince() {
    var unmarked = new TreeMap<>(oldDisk);
    unmarked.remove(DirectoryRows.MARKS);
    node.restartOn(unmarked);
    var removed =
        new ClusterMember(
            DrivenNode.ID,
            1,
            PlacementScenario.addressesOf(DrivenNode.ID),
            ClusterMember.Role.REMOVED);
    hearWitness(FOUNDING.with(new Topology(1, List.of(removed), List.of())));

    assertThat(node.status().chart()).isEqualTo(FOUNDING);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
  }

  /** B334. */
  @Test
  void aNodeWhoseTopologyNamesNoWitnessTellsAnEmptyOneOfThatInItsFolder() {
    var bare = new Topology(FOUNDING.epoch(), FOUNDING.members(), FOUNDING.groups());
    node.restartOn(NodeAgent.foundingRows(bare, DrivenNode.ID));
    node.receive(new DirectoryProtocol.TopologyQuery(0, Topology.NONE.epoch()));

    var told = node.sent(DirectoryProtocol.TopologyReply.class).getLast();
    node.restartOn(Map.of());
    node.receive(told);
    assertThat(node.status().chart().witness()).isEqualTo(WITNESS);
  }

  /** The new mark is not behind, so after the crash only the disk knows that it was. */
  @Test
  void theLossIsStoredBeforeTheNewMarkIsRecorded() {
    node.restartOn(oldDisk);
    node.receive(answer(Optional.of(recorded)));
    assertThat(node.reported()).isEmpty();
    node.finishSyncs();
    Optional<DiskMark> logged = node.reported();

    node.restart();
    hearDirectory(logged);
    hearDirectory(node.reported());
    assertLostAndThenListed();

    node.receive(new ReplicaLifecycle.RollbackStored(0));
    node.pass(1);
    logged = node.reported();
    node.restart();
    hearDirectory(logged);
    assertThat(notices()).isEmpty();
    assertThat(node.status().disk()).isNotEqualTo(DiskVerdict.OLD);
  }

  @Test
  void noMarkIsWrittenOrShownUntilTheOldOneHasBeenJudged() {
    node.restartOn(oldDisk);
    node.pass(100);
    assertThat(node.snapshot()).isEqualTo(oldDisk);
    assertThat(node.reported()).isEmpty();

    node.restart();
    hearWitness(FOUNDING);
    assertLostAndThenListed();
  }

  /** Damage empties the agent's disk, and leaves the replicas' whole. */
  @Test
  void aMarkThatDamageHasDestroyedIsNotBehindAndTheWitnessReplacesTheTopology() {
    node.restartOn(Map.of());
    hearWitness(moved());
    assertThat(node.status().chart()).isEqualTo(moved());
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);
    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
  }

  @Test
  void norIsItAfterACrashWithATopologyAndNoMarkYet() {
    node.restartOn(Map.of());
    node.receive(new DirectoryProtocol.TopologyReply(0, answer(Optional.empty()).news()));
    node.finishSyncs();

    node.restart();
    hearWitness(FOUNDING);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);
  }

  /** Its replicas may refill while the directory is down, long before its start is logged. */
  @Test
  void aSnapshotOfAnErasedDiskIsBehindTheMarksThatItMadeLater() {
    node.restartOn(Map.of());
    hearWitness(FOUNDING);
    Map<Bytes, Object> unlogged = node.snapshot();
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    node.restart();
    hearDirectory(Optional.empty());
    Optional<DiskMark> later = node.reported();

    node.restartOn(unlogged);
    hearDirectory(later);
    hearDirectory(node.reported());
    assertLostAndThenListed();
  }

  @Test
  void aProcessThatOutlivesItsReplacementTakesTheRecordBackAndIsCurrentAtItsNextStart() {
    var replacement = new DiskMark(DrivenNode.ID, 50, 77, 9, 77);
    hearDirectory(Optional.of(replacement));
    assertThat(notices()).endsWith(new ReplicaLifecycle.DiskRolledBack());
    assertThat(node.reported().orElseThrow().serial()).isGreaterThan(replacement.serial());
    node.receive(new ReplicaLifecycle.RollbackStored(0));
    hearDirectory(node.reported());
    node.pass(1);
    Optional<DiskMark> logged = node.reported();

    node.restart();
    hearDirectory(logged);
    hearDirectory(node.reported());
    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
  }

  @Test
  void aWitnessThatLagsByManyStartsFindsNothingWrong() {
    Optional<DiskMark> logged = Optional.of(recorded);
    for (int restart = 0; restart < 40; restart++) {
      node.restart();
      hearDirectory(logged);
      logged = node.reported();
    }
    node.restart();
    hearWitness(FOUNDING);
    assertThat(start().serial()).isGreaterThan(logged.orElseThrow().serial());
    assertThat(notices()).isEmpty();
  }

  /** It may be a trial restore, and its start would make the live node's disk seem old. */
  @Test
  void aCopiedFolderNeverWritesToTheWitnessNorTakesItsTopology() {
    node.place++;
    for (int restart = 0; restart < 2; restart++) {
      node.restart();
      hearWitness(restart == 0 ? FOUNDING : moved());
      node.pass(5);
      assertThat(node.sent(Witness.RecordStart.class)).isEmpty();
      assertThat(node.status().chart()).isEqualTo(FOUNDING);
    }
  }

  @Test
  void anOldDiskWithAnOldTopologyListsNothing() {
    node.restartOn(oldDisk);
    hearWitness(moved());
    assertThat(notices()).containsExactly(new ReplicaLifecycle.DiskRolledBack());
    assertThat(node.status().chart()).isEqualTo(FOUNDING);
  }

  @Test
  void aWitnessWithAnOlderTopologyThanTheNodeIsNotBelieved() {
    node.receive(new DirectoryProtocol.TopologyReply(0, news(moved())));
    node.finishSyncs();
    node.restart();
    hearWitness(FOUNDING);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.WAITING);
    assertThat(node.status().witnessProblem()).isPresent();
  }

  @Test
  void aFormerWitnessSendsTheNodeOnAndJudgesNothing() {
    var settings = new ClusterSettings(1, "next", List.of(WITNESS));
    node.restartOn(oldDisk);
    hearWitness(
        FOUNDING.with(
            new Topology(1, List.of(), List.of(), Optional.of(settings), Optional.empty())));
    assertThat(node.sent(Witness.Read.class).getLast().location()).isEqualTo("next");
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.WAITING);
  }

  @Test
  void withNeitherInReachItWaitsForAResumeOfThisVeryStart() {
    long earlier = node.status().start();
    node.restart();
    node.pass(100);
    assertThat(node.sent(Witness.Read.class)).as("one hung request is enough").hasSize(1);
    assertThat(node.status().witnessProblem()).isPresent();

    node.receive(new DirectoryProtocol.Resume(earlier, 0));
    node.receive(new DirectoryProtocol.Resume(node.status().start(), 1));
    node.pass(1);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.WAITING);
    assertThat(isListed()).isFalse();

    node.receive(new DirectoryProtocol.Resume(node.status().start(), 0));
    node.finishSyncs();
    assertThat(isListed()).isTrue();
  }

  @Test
  void aDiskThatARecoveryGoesOnFromUncomparedIsTakenForAnOldOne() {
    node.restart();
    node.pass(100);
    node.receive(new DirectoryProtocol.NodesLost(List.of()));
    node.pass(1);
    assertThat(isListed()).isFalse();

    node.receive(new DirectoryProtocol.Distrust());
    node.finishSyncs();

    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
    assertLostAndThenListed();
  }

  @Test
  void aNodePutsEachMarkInTheWitnessItself() {
    node.rules = RestartRules.AFTER_A_CRASH;
    node.restart();
    hearWitness(FOUNDING);
    long first = start().count();
    passWithTheWitness(5);

    assertThat(isListed()).isTrue();
    assertThat(start().count()).isEqualTo(first + 5);
  }

  /** B236. */
  @Test
  void aStaleRecordVouchesForNothingHoweverOftenTheNodeRestarts() {
    node.pass(3);
    node.rules = RestartRules.AFTER_A_CRASH;
    for (int restart = 0; restart < 3; restart++) {
      node.restart();
      hearWitness(FOUNDING);
      hearDirectory(Optional.of(recorded));
      node.pass(10);
      assertThat(node.reported()).isEmpty();
      assertThat(node.sent(Witness.RecordStart.class)).isEmpty();
      assertThat(notices())
          .containsExactly(
              new ReplicaLifecycle.DiskInDoubt(true),
              new ReplicaLifecycle.ListedInTopology(0, List.of(0, 1, 2)));
      assertThat(node.status().witnessProblem()).contains(RestartRules.STALE_RECORD);
    }

    node.receive(new DirectoryProtocol.Resume(node.status().start(), 0));
    node.finishSyncs();
    assertThat(notices())
        .endsWith(new ReplicaLifecycle.DiskInDoubt(false))
        .doesNotContain(new ReplicaLifecycle.DiskRolledBack());
  }

  /** B208. */
  @Test
  void theRecordIsStaleFromTheFirstMarkThatTheWitnessRefuses() {
    node.rules = RestartRules.AFTER_A_CRASH;
    node.restart();
    hearWitness(FOUNDING);
    DiskMark last = start();
    passWithTheWitness(1);
    node.receive(new Witness.Failed(WITNESS, "not mounted"));
    node.finishSyncs();

    node.restart();
    hearWitness(FOUNDING, last);
    assertThat(node.status().witnessProblem()).contains(RestartRules.STALE_RECORD);
  }

  @Test
  void theNodesOwnMarkMakesUpForADirectoryThatWasSilent() {
    node.pass(60);
    DiskMark own = node.reported().orElseThrow();
    node.rules = RestartRules.AFTER_A_CRASH;
    node.restart();
    hearWitness(FOUNDING, own);
    passWithTheWitness(1);

    assertThat(isListed()).isTrue();
  }

  /** B236. */
  @Test
  void andShowsADiskFromThatTimeToBeOld() {
    Map<Bytes, Object> snapshot = node.snapshot();
    node.pass(60);
    DiskMark own = node.reported().orElseThrow();
    node.restartOn(snapshot);
    hearWitness(FOUNDING, own);

    assertLostAndThenListed();
  }

  /** B237. */
  @Test
  void whatMayBeACloneCountsOnlyAfterItsOriginalsLeaseAndASecondLook() {
    outwaitTheLease();
    assertThat(isListed()).isFalse();

    node.receive(new Witness.Contents(WITNESS, Optional.empty(), List.of(recorded, start())));
    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
  }

  /** B237. */
  @Test
  void aCloneWhoseOriginalHasRunMeanwhileIsOld() {
    outwaitTheLease();
    var further =
        new DiskMark(DrivenNode.ID, recorded.serial(), recorded.start(), recorded.count() + 1);
    node.receive(new Witness.Contents(WITNESS, Optional.empty(), List.of(further, start())));
    node.finishSyncs();

    assertLostAndThenListed();
  }

  /** B237. A replica that is trusted would ignore that its disk is old. */
  @Test
  void aProcessThatOutlivesItsReplacementRestartsBeforeItTakesTheRecordBack() {
    node.rules = RestartRules.AFTER_A_CRASH;
    node.restart();
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    var replacement = Optional.of(new DiskMark(DrivenNode.ID, 50, 77, 9));
    hearDirectory(replacement);
    node.pass(1);
    assertThat(node.reported().orElseThrow().serial()).isLessThan(50);

    node.restart();
    hearDirectory(replacement);
    hearDirectory(node.reported());
    assertLostAndThenListed();
  }

  /** B369. */
  @Test
  void aDirectoryThatLacksALaterStartDoesNotVouchAlone() {
    var later = new DiskMark(recorded.node(), recorded.serial() + 1, -77, 5, recorded.disk());
    node.rules = RestartRules.AFTER_A_STOP;
    node.restartOn(node.snapshot());
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    node.receive(new Witness.Contents(WITNESS, Optional.empty(), List.of(later)));
    node.finishSyncs();

    assertLostAndThenListed();
  }

  /** B395. */
  @Test
  void norAfterAStartThatEndedBeforeItHadReadTheWitness() {
    DiskMark missed = restartTwiceBehindAStart();
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    node.receive(new Witness.Contents(WITNESS, Optional.empty(), List.of(missed)));
    node.finishSyncs();

    assertLostAndThenListed();
  }

  /** B395. */
  @Test
  void norDoesItsRecordOfSuchAStartInTheWitness() {
    DiskMark missed = restartTwiceBehindAStart();
    DiskMark logged = ((MarkHistory) node.snapshot().get(DirectoryRows.MARKS)).starts().getLast();
    node.pass(2);
    var record = new WitnessRecord(1, FOUNDING, List.of(logged));
    node.receive(new Witness.Contents(WITNESS, Optional.of(record), List.of(missed)));
    node.finishSyncs();

    assertLostAndThenListed();
  }

  /** B398. */
  @Test
  void anErasedDiskThatHasRunWithoutTheDirectoryIsInDoubtAtItsNextStart() {
    node.rules = RestartRules.AFTER_A_STOP;
    node.restartOn(Map.of());
    hearWitness(FOUNDING);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);

    node.restart();
    hearWitness(FOUNDING);
    assertThat(notices()).startsWith(new ReplicaLifecycle.DiskInDoubt(true));
    assertThat(node.status().witnessProblem()).contains(RestartRules.STALE_RECORD);
  }

  /** B398. */
  @Test
  void andAnOldOneIsLostAgain() {
    node.rules = RestartRules.AFTER_A_STOP;
    node.restartOn(oldDisk);
    hearWitness(FOUNDING);
    node.receive(new ReplicaLifecycle.RollbackStored(0));
    node.pass(2);

    node.restart();
    hearWitness(FOUNDING);
    assertLostAndThenListed();
  }

  /** B503. */
  @Test
  void aDiskForgetsStartsOnlyOnceTheWitnessHasShownNoneThatItLacks() {
    node.rules = RestartRules.AFTER_A_STOP;
    var unseen = new DiskMark(recorded.node(), recorded.serial() + 1, -77, 5, recorded.disk());
    DiskMark logged = recorded;
    for (int restart = 0; restart < 40; restart++) {
      node.restart();
      hearDirectory(Optional.of(logged));
      logged = node.reported().orElseThrow();
    }
    Map<Bytes, Object> disk = node.snapshot();
    assertThat(((MarkHistory) disk.get(DirectoryRows.MARKS)).starts()).hasSize(41);

    node.restart();
    hearWitness(FOUNDING, logged);
    passWithTheWitness(1);
    assertThat(((MarkHistory) node.snapshot().get(DirectoryRows.MARKS)).starts()).hasSize(17);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);

    node.restartOn(disk);
    hearWitness(FOUNDING, unseen, logged);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
  }

  private DiskMark restartTwiceBehindAStart() {
    node.rules = RestartRules.AFTER_A_STOP;
    node.restart();
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    node.restart();
    return new DiskMark(recorded.node(), recorded.serial() + 1, -77, 5, recorded.disk());
  }

  /** B236. */
  @Test
  void aDirectoryThatLacksTheLatestMarksDoesNotVouchAlone() {
    Map<Bytes, Object> snapshot = node.snapshot();
    node.pass(20);
    DiskMark own = node.reported().orElseThrow();
    node.rules = RestartRules.AFTER_A_CRASH;
    node.restartOn(snapshot);
    hearDirectory(Optional.of(recorded));
    hearDirectory(node.reported());
    node.receive(new Witness.Contents(WITNESS, Optional.empty(), List.of(own)));
    node.finishSyncs();

    assertLostAndThenListed();
  }

  private void outwaitTheLease() {
    node.rules = RestartRules.AFTER_AN_UNKNOWN_END;
    node.restart();
    hearWitness(FOUNDING);
    passWithTheWitness(4);
    assertThat(node.sent(Witness.Read.class)).hasSize(1);
    passWithTheWitness(1);
    assertThat(node.sent(Witness.Read.class)).hasSize(2);
  }

  private void passWithTheWitness(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      node.receive(new Witness.StartRecorded(WITNESS, start()));
      node.pass(1);
    }
  }

  private void assertLostAndThenListed() {
    assertThat(notices())
        .containsExactly(
            new ReplicaLifecycle.DiskRolledBack(),
            new ReplicaLifecycle.ListedInTopology(0, List.of(0, 1, 2)));
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
  }

  private boolean isListed() {
    return !node.sent(ReplicaLifecycle.ListedInTopology.class).isEmpty();
  }

  private List<ReplicaLifecycle.Notice> notices() {
    return node.sent(ReplicaLifecycle.Notice.class).stream()
        .filter(notice -> !(notice instanceof ReplicaLifecycle.ShardMapUpdate))
        .toList();
  }

  private DiskMark start() {
    return node.sent(Witness.RecordStart.class).getLast().mark();
  }

  private void hearDirectory(Optional<DiskMark> mark) {
    node.receive(answer(mark));
    node.finishSyncs();
  }

  private DirectoryProtocol.MarkOnRecord answer(Optional<DiskMark> mark) {
    return new DirectoryProtocol.MarkOnRecord(node.status().start(), mark, news(FOUNDING));
  }

  private static DirectoryProtocol.TopologyUpdate news(Topology topology) {
    return new DirectoryProtocol.TopologyUpdate(
        topology.fingerprint(), topology, 0, Optional.empty(), TopologyTimelines.NONE);
  }

  private void hearWitness(Topology topology, DiskMark... starts) {
    node.pass(2);
    assertThat(node.sent(Witness.Read.class)).hasSize(1);
    var record = new WitnessRecord(1, topology, List.of(recorded));
    node.receive(new Witness.Contents(WITNESS, Optional.of(record), List.of(starts)));
    node.finishSyncs();
  }

  private static Topology moved() {
    ReplicaGroup shard = FOUNDING.group(0).orElseThrow().aimedAt(List.of(1, 2, 4)).inEpoch(1);
    return FOUNDING.with(new Topology(1, List.of(), List.of(shard)));
  }
}
