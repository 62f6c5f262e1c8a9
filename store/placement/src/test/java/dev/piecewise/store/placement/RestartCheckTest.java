package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.EarlierRun;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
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
  private static final ReplicaLifecycle.Notice LISTED =
      new ReplicaLifecycle.ListedInTopology(0, List.of(0, 1, 2));

  private final DrivenNode node = new DrivenNode(FOUNDING);

  RestartCheckTest() {
    assertThat(opened().origin()).isEqualTo(Identity.Origin.FOUNDED);
    node.judge(DiskVerdict.CURRENT, FOUNDING);
    node.restart();
  }

  @Test
  void nothingIsListedBeforeTheVerdictWhateverTheDirectoryOrAnOperatorSays() {
    node.receive(freshNews(FOUNDING));
    node.receive(new DirectoryProtocol.Resume(node.status().start(), 0, List.of()));
    node.receive(new DirectoryProtocol.Distrust());
    node.pass(100);

    assertThat(opened().origin()).isEqualTo(Identity.Origin.JUDGED);
    assertThat(notices()).isEmpty();
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.WAITING);
  }

  @Test
  void afterAPowerCutTheWitnessesAreEnoughAndTheirTopologyIsTaken() {
    node.judge(DiskVerdict.CURRENT, moved());

    assertThat(notices()).singleElement().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
    assertThat(node.status().topology()).isEqualTo(moved());
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);
  }

  /**
   * The next verdict may be that the disk is current, so then only the disk knows that it was not.
   */
  @Test
  void theLossOfAnOldDiskIsStoredBeforeItMayMarkAndUntilItsReplicaHasStoredIt() {
    node.receive(new Identity.Judged(DiskVerdict.OLD, Optional.empty()));
    assertThat(node.sent(Identity.VerdictStored.class)).isEmpty();
    assertThat(notices()).doesNotContain(LISTED);
    node.finishSyncs();
    assertThat(node.sent(Identity.VerdictStored.class)).hasSize(1);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
    assertLostAndThenListed();

    node.restart();
    node.judge(DiskVerdict.CURRENT, FOUNDING);
    assertLostAndThenListed();

    node.receive(new ReplicaLifecycle.RollbackStored(0));
    node.finishSyncs();
    node.restart();
    node.judge(DiskVerdict.CURRENT, FOUNDING);
    assertThat(notices()).containsExactly(LISTED);
  }

  @Test
  void anOldDiskIsClaimedOnlyOnceADirectoryServes() {
    node.judge(DiskVerdict.OLD, FOUNDING);
    node.receive(new DirectoryProtocol.Resume(node.status().start(), 0, List.of()));
    node.pass(100);
    assertThat(node.sent(Identity.Claim.class)).isEmpty();

    node.receive(freshNews(FOUNDING));

    assertThat(node.sent(Identity.Claim.class)).hasSize(1);
  }

  /** B296. It may be a cold copy, which is to be recovered. */
  @Test
  void anOldDiskKeepsItsOldTopologyAndListsNothing() {
    node.judge(DiskVerdict.OLD, moved());

    assertThat(notices()).containsExactly(new ReplicaLifecycle.DiskRolledBack());
    assertThat(node.status().topology()).isEqualTo(FOUNDING);
    assertThat(node.status().problem()).isPresent();
  }

  @Test
  void anEmptyDiskKeepsThePeersTopologyUntilAPeerHasTheWitnesses() {
    node.restartOn(Map.of());
    node.receive(new DirectoryProtocol.TopologyReply(0, news(FOUNDING, Optional.empty())));
    node.finishSyncs();
    node.restart();
    assertThat(opened().origin()).isEqualTo(Identity.Origin.EMPTY);

    node.judge(DiskVerdict.OLD, moved());
    assertThat(node.status().topology()).isEqualTo(FOUNDING);
    assertThat(notices()).noneMatch(ReplicaLifecycle.ListedInTopology.class::isInstance);

    node.receive(new DirectoryProtocol.TopologyReply(0, news(moved(), Optional.empty())));
    node.finishSyncs();

    assertThat(node.status().topology()).isEqualTo(moved());
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.CURRENT);
    assertThat(notices()).last().isInstanceOf(ReplicaLifecycle.ListedInTopology.class);
  }

  @Test
  void witnessesWithAnOlderTopologyThanTheNodeAreNotBelieved() {
    node.judge(DiskVerdict.CURRENT, moved());
    node.restart();

    node.judge(DiskVerdict.CURRENT, FOUNDING);

    assertThat(notices()).isEmpty();
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.WAITING);
    assertThat(node.status().problem()).isPresent();
  }

  /** B236. */
  @Test
  void anUnvouchedDiskStaysInDoubtThroughRestartsUntilAResumeOfThisVeryStart() {
    long earlier = node.status().start();
    node.judge(DiskVerdict.UNVOUCHED, FOUNDING);
    node.restart();
    node.judge(DiskVerdict.CURRENT, FOUNDING);
    node.receive(freshNews(FOUNDING));
    node.receive(new DirectoryProtocol.Resume(earlier, 0, List.of()));
    node.receive(new DirectoryProtocol.Resume(node.status().start(), 1, List.of()));
    node.pass(10);
    assertThat(notices()).containsExactly(new ReplicaLifecycle.DiskInDoubt(true), LISTED);
    assertThat(node.status().disk()).isEqualTo(DiskVerdict.UNVOUCHED);

    node.receive(new DirectoryProtocol.Resume(node.status().start(), 0, List.of()));
    node.finishSyncs();
    assertThat(notices()).endsWith(new ReplicaLifecycle.DiskInDoubt(false)).hasSize(3);

    node.restart();
    node.judge(DiskVerdict.CURRENT, FOUNDING);
    assertThat(notices()).containsExactly(LISTED);
  }

  @Test
  void anUnvouchedDiskThatARecoveryGoesOnFromIsTakenForAnOldOne() {
    node.receive(new DirectoryProtocol.Distrust());

    node.judge(DiskVerdict.UNVOUCHED, FOUNDING);

    assertThat(node.status().disk()).isEqualTo(DiskVerdict.OLD);
    assertLostAndThenListed();
  }

  @Test
  void aFolderOfAnEarlierReleaseIsJudgedOnceByThatReleasesRule() {
    var last = new DiskMark(DrivenNode.ID, 5, 77, 9);
    var history = new MarkHistory(List.of(last), 0, 0, MarkHistory.Standing.ORIGINAL, 0, false);
    var disk = new TreeMap<>(NodeAgent.foundingRows(FOUNDING, DrivenNode.ID));
    disk.remove(DirectoryRows.UNUSED);
    disk.put(DirectoryRows.MARKS, history);

    node.restartOn(disk);
    assertThat(verdictAgainst(77, 9)).isEqualTo(DiskVerdict.CURRENT);
    assertThat(verdictAgainst(77, 1)).isEqualTo(DiskVerdict.CURRENT);
    assertThat(verdictAgainst(77, 10)).isEqualTo(DiskVerdict.OLD);
    assertThat(verdictAgainst(78, 0)).isEqualTo(DiskVerdict.OLD);

    node.earlierEnd = MarkHistory.End.CRASHED;
    node.restartOn(disk);
    assertThat(verdictAgainst(77, 7)).isEqualTo(DiskVerdict.CURRENT);
    assertThat(verdictAgainst(77, 6)).isEqualTo(DiskVerdict.UNVOUCHED);

    node.place++;
    node.restartOn(disk);
    assertThat(verdictAgainst(77, 9)).isEqualTo(DiskVerdict.OLD);

    node.judge(DiskVerdict.OLD, FOUNDING);
    node.restart();
    assertThat(opened().origin()).isEqualTo(Identity.Origin.JUDGED);
  }

  private DiskVerdict verdictAgainst(long start, long count) {
    EarlierRun earlier = opened().earlier().orElseThrow();
    return earlier.verdictAgainst(List.of(new DiskMark(DrivenNode.ID, 5, start, count)));
  }

  private Identity.Open opened() {
    return node.sent(Identity.Open.class).getFirst();
  }

  private void assertLostAndThenListed() {
    assertThat(notices()).containsExactly(new ReplicaLifecycle.DiskRolledBack(), LISTED);
  }

  private List<ReplicaLifecycle.Notice> notices() {
    return node.sent(ReplicaLifecycle.Notice.class).stream()
        .filter(notice -> !(notice instanceof ReplicaLifecycle.ShardMapUpdate))
        .toList();
  }

  private DirectoryProtocol.TopologyUpdate freshNews(Topology topology) {
    return news(topology, Optional.of(node.status().start()));
  }

  private static DirectoryProtocol.TopologyUpdate news(Topology topology, Optional<Long> freshFor) {
    return new DirectoryProtocol.TopologyUpdate(
        topology.fingerprint(), topology, 0, freshFor, TopologyTimelines.NONE);
  }

  private static Topology moved() {
    ReplicaGroup shard = FOUNDING.group(0).orElseThrow().aimedAt(List.of(1, 2, 4)).inEpoch(1);
    return FOUNDING.with(new Topology(1, List.of(), List.of(shard)));
  }
}
