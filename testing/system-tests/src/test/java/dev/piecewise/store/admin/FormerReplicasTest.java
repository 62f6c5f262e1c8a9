package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that a shard has left come back on folders from when they held it. */
class FormerReplicasTest {
  private static final List<Integer> FORMER = List.of(0, 1, 2);

  @TempDir Path dir;
  @TempDir Path backups;

  @Test
  void theyDoNotServeTheShardEvenWhileItsRealNodesAreDown() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, "--no-balance", "--repair-after=3600")) {
      set(cluster, 3, "k", "old");
      cluster.killAll();
      for (int node : FORMER) {
        DurabilityTest.copy(cluster.data(node), backups.resolve("node-" + node));
      }
      cluster.run("up").succeeds();
      cluster.run("move", 0, "--to", "3,4,5").succeeds();
      cluster.run("move", "directory", "--to", "3,4,5").succeeds();
      cluster.awaitHealthy();
      set(cluster, 3, "k", "new");

      cluster.killAll();
      for (int node : FORMER) {
        Snapshot.putBack(backups.resolve("node-" + node), cluster.data(node));
        cluster.start(node);
      }
      assertNeverAnswers(cluster.connect(0), "k");
      assertThat(cluster.status().nodes().subList(0, 3))
          .allMatch(node -> node.state() == Life.RECOVERING);
      assertThat(Scenes.nodesThat(Status.Node::oldDisk, cluster.status())).isEqualTo(FORMER);
      assertThat(cluster.status().shards().getFirst().diagnosis().cure())
          .startsWith("Start nodes 3, 4 and 5");
      assertThat(cluster.marks("elected", 0, 1, 2)).isZero();

      List.of(3, 4, 5).forEach(cluster::start);
      cluster.awaitHealthy();
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
        assertThat(insist(client, "EXISTS", "j")).isEqualTo(new Reply.Numeral(0));
      }
    }
  }

  @Test
  void aNodeThatWasOnceTheOnlyMemberDoesNotServeAlone() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      set(cluster, 0, "k", "old");
      cluster.kill(0);
      DurabilityTest.copy(cluster.data(0), backups.resolve("node-0"));
      cluster.start(0);
      cluster.run("add", 2).succeeds();
      cluster.await(
          "both groups have grown",
          it -> it.allHealthy() && it.heldBy(2) == 1 && it.directoryReplicas().size() == 3);
      set(cluster, 0, "k", "new");

      List.of(0, 2).forEach(cluster::kill);
      Snapshot.putBack(backups.resolve("node-0"), cluster.data(0));
      cluster.start(0);
      assertNeverAnswers(cluster.connect(0), "k");

      cluster.start(2);
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
      }
    }
  }

  @Test
  void aFormerSoleMemberWaitsForTheOneNodeThatHasJoinedIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance")) {
      cluster.run("drain", 3).succeeds();
      cluster.awaitHealthy();
      List.of(1, 2).forEach(cluster::kill);
      cluster.run("recover", "--lost", "1,2", "--accept-data-loss").succeeds();
      set(cluster, 0, "k", "old");
      cluster.kill(0);
      DurabilityTest.copy(cluster.data(0), backups.resolve("node-0"));
      cluster.start(0);
      cluster.run("drain", 3, "--undo").succeeds();
      cluster.await(
          "both groups have grown",
          it ->
              it.heldBy(3) == 1
                  && it.directoryReplicas().size() == 2
                  && it.count(Health.MOVING) == 0);
      set(cluster, 0, "k", "new");
      List.of(0, 3).forEach(cluster::kill);
      Snapshot.putBack(backups.resolve("node-0"), cluster.data(0));
      cluster.start(0);
      assertNeverAnswers(cluster.connect(0), "k");

      cluster.start(3);
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
      }
    }
  }

  /** The old folders and their description know of no other node, and the directory is down. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedNodesThatBootFromOldDisksAreToldSoBeforeTheyServe(boolean directoryDown)
      throws Exception {
    Path image = backups.resolve("image");
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "old");
      cluster.run("down").succeeds();
      DurabilityTest.copy(dir, image);
      cluster.run("up").succeeds();
      cluster.run("add", 3).succeeds();
      FORMER.forEach(node -> cluster.run("drain", node).succeeds());
      FORMER.forEach(node -> cluster.run("remove", node).succeeds());
      var grown = LocalCluster.in(new ClusterFolder(dir));
      cluster.await(
          "node 3 has the latest topology",
          _ -> {
            ClusterSnapshot clusterSnapshot = grown.survey();
            return clusterSnapshot.reports().get(3).epoch() == clusterSnapshot.atlas().epoch();
          });
      (directoryDown ? List.of(0, 1, 2, 4, 5) : FORMER).forEach(cluster::kill);

      var old = new ClusterFolder(image);
      try {
        // Not by start, which would run the image's witness where the real one listens.
        for (int node : FORMER) {
          new NodeProcess(old, node)
              .spawn(
                  FORMER.size(),
                  NodeProcess.heapFor(old, FORMER.size(), 1, 1),
                  LocalCluster.Tenure.WHILE_THIS_PROCESS_LIVES);
        }

        cluster.await(
            "all three have stopped", _ -> FORMER.stream().allMatch(node -> hasStopped(old, node)));
      } finally {
        Verb.run("down", "--dir", image);
      }
    }
  }

  private static boolean hasStopped(ClusterFolder folder, int node) {
    try {
      return Files.readString(folder.log(node)).contains("has been removed from the cluster");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
