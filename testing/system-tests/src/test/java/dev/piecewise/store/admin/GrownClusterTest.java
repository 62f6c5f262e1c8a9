package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.nodesThat;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes come back on disks from before the cluster grew, and hear from none that knows better. Each
 * scene is played with the witness out of reach, and then in reach.
 */
class GrownClusterTest {
  @TempDir Path dir;
  @TempDir Path attic;

  /** B19. */
  @Test
  void aFounderThatKnowsNoOtherNodeDoesNotServeAlone() throws Exception {
    List<Integer> founder = List.of(0);
    List<Integer> joiners = List.of(1, 2);
    ClusterConfig grown = describe(1, 2);
    try (var nodes = new SeparateNodes(dir, foundersOf(grown))) {
      Backups backups = foundAndGrow(nodes, grown);
      nodes.await("the directory has grown", () -> nodes.status().directoryReplicas().size() == 3);
      nodes.awaitAllUp();
      assertThat(nodes.call(1, "SET", "k", "new")).isEqualTo(new Reply.Status("OK"));

      nodes.killAll();
      backups.putBack(founder);
      assertWaitWithoutTheWitness(nodes, foundersOf(grown));
      nodes.await("the disk is old", () -> nodes.status().nodes().getFirst().oldDisk());
      assertNeverAnswers(nodes.connect(0), "k");

      nodes.describe(grown);
      for (int node : joiners) {
        nodes.join(node, 0);
      }
      nodes.awaitAllUp();
      assertThat(nodes.call(0, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
      assertThat(nodes.call(0, "EXISTS", "j")).isEqualTo(new Reply.Numeral(0));
    }
  }

  /** B26. To the old nodes, the real ones being down is the same as their being cut off. */
  @Test
  void removedFoundersThatReachNoRealNodeDoNotServe() throws Exception {
    List<Integer> founders = List.of(0, 1, 2);
    ClusterConfig grown = describe(3, 3);
    try (var nodes = new SeparateNodes(dir, foundersOf(grown))) {
      Backups backups = foundAndGrow(nodes, grown);
      founders.forEach(node -> nodes.run(3, "drain", node).succeeds());
      founders.forEach(node -> nodes.run(3, "remove", node).succeeds());
      assertThat(nodes.call(3, "SET", "k", "new")).isEqualTo(new Reply.Status("OK"));

      nodes.killAll();
      backups.putBack(founders);
      assertWaitWithoutTheWitness(nodes, foundersOf(grown));
      for (int node : founders) {
        nodes.awaitLog(node, "has been removed from the cluster");
      }

      // Only nodes that joined are left, and they heal by the founders' witness.
      nodes.killAll();
      nodes.describe(grown);
      for (int node : List.of(3, 4, 5)) {
        nodes.join(node, 0);
      }
      nodes.awaitLog(3, "serves clients");
      assertThat(nodes.call(3, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
    }
  }

  /** B135. The old disks remember that the shard's later nodes were dead. */
  @Test
  void formerNodesDoNotServeAShardThatHasGoneToNodesWhichTheyTookForDead() throws Exception {
    List<Integer> old = List.of(0, 1, 2, 3, 4, 5);
    try (var cluster = TestCluster.start(dir, 8, 1, "--no-balance", "--repair-after=8")) {
      var backups = new Backups(attic, cluster::data);
      cluster.run("move", "directory", "--to", "3,4,5").succeeds();
      set(cluster, 0, "k", "old");
      List.of(6, 7).forEach(cluster::kill);
      Thread.sleep(Duration.ofSeconds(12));
      cluster.killAll();
      backups.take(old);
      byte[] description = Files.readAllBytes(dir.resolve("cluster.json"));
      cluster.run("up").succeeds();
      cluster.run("add", 2).succeeds();
      cluster.run("move", "directory", "--to", "3,8,9").succeeds();
      cluster.run("move", 0, "--to", "6,7,8").succeeds();
      set(cluster, 6, "k", "new");

      cluster.killAll();
      backups.putBack(old);
      Files.write(dir.resolve("cluster.json"), description);
      cluster.startWitness(0);
      cluster.pauseWitness(0);
      old.forEach(cluster::start);
      assertNeverAnswers(cluster.connect(0), "k");
      cluster.resumeWitness(0);
      cluster.await(
          "the disks are old", it -> nodesThat(Status.Node::oldDisk, it).containsAll(old));
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  private static ClusterConfig describe(int founders, int joiners) {
    int port = Ports.freeFor(founders + joiners);
    var members =
        IntStream.range(0, founders + joiners)
            .mapToObj(
                id ->
                    id < founders
                        ? Ports.member(id, port, false)
                        : Ports.member(id, port, false).asJoined())
            .toList();
    return new ClusterConfig("books", 1, members, null);
  }

  private static ClusterConfig foundersOf(ClusterConfig grown) {
    return grown.withNodes(grown.nodes().subList(0, grown.founders().size()));
  }

  /** Returns the founders' disks from before the others joined, on which the key is "old". */
  private Backups foundAndGrow(SeparateNodes nodes, ClusterConfig grown) throws Exception {
    List<Integer> founders = grown.founders();
    founders.forEach(nodes::found);
    nodes.restartAll();
    nodes.awaitAllUp();
    assertThat(nodes.call(0, "SET", "k", "old")).isEqualTo(new Reply.Status("OK"));
    nodes.killAll();
    var backups = new Backups(attic, nodes::data);
    backups.take(founders);
    nodes.restartAll();
    nodes.awaitAllUp();
    nodes.describe(grown);
    for (int node = founders.size(); node < grown.nodes().size(); node++) {
      nodes.join(node, 0);
      nodes.awaitLog(node, "serves clients");
    }
    nodes.await(
        "the shard has three replicas", () -> nodes.status().ownerOf(0).replicas().size() == 3);
    return backups;
  }

  /** Starts the old nodes while the witness is away, and in the end brings it back. */
  private static void assertWaitWithoutTheWitness(SeparateNodes nodes, ClusterConfig old)
      throws Exception {
    nodes.describe(old);
    nodes.witnesses().kill(0);
    nodes.restartAll();
    assertNeverAnswers(nodes.connect(0), "k");
    Status status = Await.until("all answer", nodes::status, Scenes::allAnswer);
    assertThat(status.ownerOf(0).diagnosis().causes())
        .containsEntry(ReplicaCondition.NO_LEASE, old.ids());
    nodes.witnesses().start(0);
  }
}
