package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.server.generation.NodeLease;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node answers only while the witness, or all its peers, show that it has not been given up. */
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
        Scenes.unmount(cluster.witness());
        MAJORITY.forEach(cluster::resume);
        assertNeverAnswers(cluster.connect(0), "k");
      } finally {
        firewall.heal();
      }
      Scenes.mount(cluster.witness());
      cluster.start(2);
      cluster.await("the two have stopped", _ -> !cluster.runs(0) && !cluster.runs(1));
      assertHolds(cluster, 2, "k", "new");
    }
  }

  /**
   * B237. A clone needs its original's address, so here there are only the files that it writes.
   */
  @Test
  void aMajorityThatHasBeenReplacedAnswersNothingEvenThroughAnotherNode() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1")) {
      set(cluster, 3, "k", "old");
      MAJORITY.forEach(cluster::pause);
      cluster.kill(2);
      String founding = LocalCluster.in(new ClusterFolder(dir)).config().founding().id();
      for (int node : MAJORITY) {
        String start = "%s-%08x-%016x-%016x-%016x-%016x-%016x.start";
        Files.createFile(
            cluster
                .witness()
                .resolve(start.formatted(founding, node, System.currentTimeMillis(), 7, 0, 0, 0)));
      }
      Thread.sleep(NodeLease.VALIDITY);
      MAJORITY.forEach(cluster::resume);

      assertNeverAnswers(cluster.connect(3), "k");
      cluster.await("they do not lead each other", it -> it.ownerOf(0).leader() == null);
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  @Test
  void theLossOfTheShareStopsNothingAndThatOfANodeTooWaitsForResume() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1")) {
      cluster.kill(3);
      Scenes.unmount(cluster.witness());
      Thread.sleep(NodeLease.VALIDITY);
      set(cluster, 0, "k", "old");

      cluster.kill(2);
      Status status =
          cluster.await(
              "the leases have run out",
              it ->
                  it.ownerOf(0).diagnosis() != null
                      && MAJORITY.equals(
                          it.ownerOf(0).diagnosis().causes().get(ReplicaCondition.NO_LEASE)));
      assertThat(status.ownerOf(0).state()).isEqualTo(Status.Health.UNAVAILABLE);
      cluster.await("it is not ready", _ -> cluster.log(0).contains("it has no lease"));
      assertThat(status.ownerOf(0).diagnosis().cure()).contains("`resume`").doesNotContain("loss");
      assertNeverAnswers(cluster.connect(0), "k");

      assertThat(cluster.run("resume").succeeds().out()).contains("Resumed nodes 0 and 1");
      set(cluster, 0, "k", "new");
      assertHolds(cluster, 1, "k", "new");
    }
  }
}
