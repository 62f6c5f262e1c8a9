package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.identity.RunFile;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node answers only while a majority of its witnesses renews its lease. */
class LeaseTest {
  private static final List<Integer> MAJORITY = List.of(0, 1);

  @TempDir Path dir;

  /** B238. */
  @Test
  void aMajorityThatWasGivenUpAnswersNothingThoughNobodyCanTellIt() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    try (var cluster = TestCluster.start(dir, 3, 1, "--no-balance")) {
      set(cluster, 0, "k", "old");
      MAJORITY.forEach(cluster::pause);
      Firewall firewall = cluster.firewall();
      firewall.cutOff(2);
      try {
        cluster.run("recover", "--lost", "0,1", "--accept-data-loss").succeeds();
        set(cluster, 2, "k", "new");
        cluster.kill(2);
        cluster.pauseWitness(0);
        MAJORITY.forEach(cluster::resume);
        assertNeverAnswers(cluster.connect(0), "k");
      } finally {
        firewall.heal();
      }
      cluster.resumeWitness(0);
      cluster.start(2);
      cluster.await("the two have stopped", _ -> !cluster.runs(0) && !cluster.runs(1));
      assertHolds(cluster, 2, "k", "new");
    }
  }

  /** B243, and B368: their peers' word is not enough, and nor is an operator's. */
  @Test
  void nodesWithoutTheirWitnessesAnswerNothingAndAreNotRepairedForIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance", "--repair-after=5")) {
      set(cluster, 0, "k", "old");
      List<Integer> replicas = cluster.status().ownerOf(0).replicas();
      cluster.pauseWitness(0);
      Thread.sleep(LeaseTimes.LEASE);

      assertNeverAnswers(cluster.connect(0), "k");
      Diagnosis diagnosis = cluster.await("all answer", Scenes::allAnswer).ownerOf(0).diagnosis();
      assertThat(diagnosis.causes()).containsOnlyKeys(ReplicaCondition.NO_LEASE);
      assertThat(diagnosis.cure()).contains("witnesses").doesNotContain("loss", "`resume`");
      assertThat(cluster.log(0)).contains("it has no lease");
      assertThat(cluster.run("resume").out()).contains("No node waits");
      assertNeverAnswers(cluster.connect(1), "k");

      cluster.resumeWitness(0);
      assertHolds(cluster, 1, "k", "old");
      cluster.awaitHealthy();
      assertThat(cluster.status().ownerOf(0).replicas()).isEqualTo(replicas);
      assertThat(cluster.marks("member demoted", 0, 1, 2, 3)).isZero();
    }
  }

  /** Only a machine that has seen the last process die knows that it is no clone of that one. */
  @Test
  void aStartWaitsForTheLastLeaseOnlyIfItsProcessMayStillRun() throws Exception {
    String waits = "another process has renewed this node's lease";
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      set(cluster, 0, "k", "saved");
      cluster.kill(0);
      cluster.start(0);
      assertHolds(cluster, 0, "k", "saved");

      cluster.terminate(0);
      Files.delete(RunFile.pathFor(cluster.data(0)));
      cluster.start(0);
      assertHolds(cluster, 0, "k", "saved");
      assertThat(cluster.log(0)).doesNotContain(waits);

      cluster.killAll();
      Files.delete(RunFile.pathFor(cluster.data(0)));
      cluster.start(0);
      assertHolds(cluster, 0, "k", "saved");
      assertThat(cluster.log(0)).contains(waits);
    }
  }

  /** B379. Its peers still have their leases, and know the founding. */
  @Test
  void aStartOnAnEmptyFolderGivesNoLease() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--no-balance", "--coordinators=1")) {
      set(cluster, 3, "k", "old");
      cluster.kill(3);
      Folders.erase(cluster.data(3));
      cluster.pauseWitness(0);
      cluster.start(3);
      assertNeverAnswers(cluster.connect(3), "k");

      cluster.resumeWitness(0);
      assertHolds(cluster, 3, "k", "old");
    }
  }
}
