package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.server.generation.NodeLease;
import dev.piecewise.store.server.generation.PeerStarts;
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
      recordClones(cluster);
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
      // B382.
      assertThat(cluster.run("witness", dir.resolve("next")).err()).contains("run resume first");
      assertThat(cluster.run("witness", cluster.witness()).err()).contains("run resume first");
      assertNeverAnswers(cluster.connect(0), "k");

      assertThat(cluster.run("resume").succeeds().out()).contains("Resumed nodes 0 and 1");
      set(cluster, 0, "k", "new");
      assertHolds(cluster, 1, "k", "new");
    }
  }

  /** B400. The nodes that are asked for the change have leases. */
  @Test
  void noOtherWitnessIsNamedWhileAnyNodeLacksALease() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    try (var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1")) {
      Scenes.unmount(cluster.witness());
      Firewall firewall = cluster.firewall();
      firewall.cutOff(3);
      try {
        cluster.await("its lease has run out", _ -> cluster.log(3).contains("nor nodes [0, 1, 2]"));
        assertThat(cluster.run("witness", dir.resolve("next"), "--timeout=10s").err())
            .contains("run resume first");
      } finally {
        firewall.heal();
      }
    }
  }

  /** B368. Nothing but the witness could tell these nodes whether clones have run meanwhile. */
  @Test
  void nodesThatWakeWithoutTheShareWaitForItOrForResume() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "old");
      pauseWhileTheShareGoes(cluster);
      assertNeverAnswers(cluster.connect(2), "k");
      Scenes.mount(cluster.witness());
      assertHolds(cluster, 0, "k", "old");
      assertHolds(cluster, 1, "k", "old");

      pauseWhileTheShareGoes(cluster);
      Status status =
          cluster.await(
              "status names them",
              it -> String.valueOf(it.witness().reason()).contains("nodes 0 and 1, a node is"));
      assertThat(status.witness().cure()).contains("`resume`").doesNotContain("loss");
      cluster.run("resume").succeeds();
      assertHolds(cluster, 0, "k", "old");
    }
  }

  /** The rest of B237. The originals were never paused, and only node 2 has seen the clones. */
  @Test
  void aPeerTellsOriginalsWithoutTheShareThatTheyWereReplaced() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "old");
      cluster.kill(2);
      Scenes.unmount(cluster.witness());
      var seen = new PeerStarts(cluster.data(2));
      MAJORITY.forEach(node -> seen.note(new DiskMark(node, System.currentTimeMillis(), 7, 0), 0));
      seen.store();
      cluster.start(2);

      for (int node : MAJORITY) {
        cluster.await("it is told", _ -> cluster.log(node).contains("a peer has seen another"));
      }
      // B396.
      assertThat(cluster.run("witness", dir.resolve("next"), "--timeout=10s").err())
          .contains("clones may have replaced nodes 0 and 1");
      assertNeverAnswers(cluster.connect(0), "k");
      assertNeverAnswers(cluster.connect(2), "k");
    }
  }

  @Test
  void aNodeStoresTheStartsThatItSeesInTheWitness() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      long before = System.currentTimeMillis();
      recordClones(cluster);
      cluster.await(
          "it has",
          _ ->
              new PeerStarts(cluster.data(2))
                  .serialsOf(1, 0).stream().anyMatch(it -> it >= before));
    }
  }

  /** B379. Node 3 may have survived a recovery, and an empty folder knows of no witness. */
  @Test
  void aStartOnAnEmptyFolderGivesNoLease() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance", "--coordinators=1")) {
      set(cluster, 4, "k", "old");
      List.of(3, 4).forEach(cluster::kill);
      Scenes.unmount(cluster.witness());
      Folders.erase(cluster.data(4));

      cluster.start(4);
      assertNeverAnswers(cluster.connect(4), "k");
      Scenes.mount(cluster.witness());
      assertHolds(cluster, 4, "k", "old");
    }
  }

  private static void pauseWhileTheShareGoes(TestCluster cluster) throws Exception {
    MAJORITY.forEach(cluster::pause);
    Scenes.unmount(cluster.witness());
    Thread.sleep(NodeLease.VALIDITY.plusSeconds(1));
    MAJORITY.forEach(cluster::resume);
  }

  private void recordClones(TestCluster cluster) throws Exception {
    String founding = LocalCluster.in(new ClusterFolder(dir)).config().founding().id();
    for (int node : MAJORITY) {
      String start = "%s-%08x-%016x-%016x-%016x-%016x-%016x.start";
      Files.createFile(
          cluster
              .witness()
              .resolve(start.formatted(founding, node, System.currentTimeMillis(), 7, 0, 0, 0)));
    }
  }
}
