package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The verbs that reshard, and what placement does unasked, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class PlacementTest {
  private static final int KEYS = 300;

  @TempDir Path dir;

  @Test
  void splitsAndMovesAreMadeOnceAndImpossibleOnesNotAtAll() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 2, "--no-balance", "--coordinators=1")) {
      write(cluster, 4);
      var split = cluster.run("split", 0, "--json").succeeds().json();
      assertThat(split.toString()).isEqualTo("{\"result\":\"done\",\"child\":2,\"at\":4096}");
      String anyNode = "127.0.0.1:" + cluster.port(4);
      Verb.run("move", 2, "--to", "3,1,2", "--connect", anyNode).succeeds();
      Status.Shard child = cluster.status().ownerOf(4096);
      assertThat(child.slots()).containsExactly(List.of(4096, 8191));
      assertThat(child.replicas()).containsExactly(1, 2, 3);
      assertThat(cluster.run("locate", "c").succeeds().out()).startsWith("slot 7365, shard 2,");

      long epoch = survey().atlas().epoch();
      assertThat(cluster.run("split", 0, "--at", 4096, "--json").succeeds().json())
          .isEqualTo(split);
      cluster.run("move", 2, "--to", "1,2,3").succeeds();
      cluster.run("split", 7).isRefused("there is no shard 7");
      cluster.run("split", 0, "--at", 0).isRefused("cannot split at slot 0");
      cluster.run("split", 0, "--at", 8192).isRefused("cannot split at slot 8192");
      cluster.run("move", 0, "--to", "0,1").isRefused("exactly 3 different nodes");
      cluster.run("move", 0, "--to", "0,1,1").isRefused("exactly 3 different nodes");
      cluster.run("move", 0, "--to", "0,1,9").isRefused("there is no node 9");
      cluster.run("move", 0, "--to", "0,1,4").isRefused("node 4 only coordinates");
      cluster.run("drain", 9).isRefused("there is no node 9");
      assertThat(survey().atlas().epoch()).isEqualTo(epoch);

      cluster.run("drain", 0).succeeds();
      assertThat(cluster.status().heldBy(0)).isZero();
      assertThat(cluster.status().directoryReplicas()).containsExactly(1, 2, 3);
      cluster.run("drain", 0).succeeds();
      cluster.run("drain", 1).isRefused("needs 3 nodes");
      cluster.run("move", 0, "--to", "0,1,2").isRefused("node 0 is drained");
      cluster.run("drain", 0, "--undo").succeeds();
      cluster.run("move", 0, "--to", "0,1,2").succeeds();

      // The topology is on no founder's description, so the erased node must be told it.
      cluster.awaitHealthy();
      cluster.killAll();
      Folders.erase(cluster.data(3));
      cluster.run("up").succeeds();
      cluster.awaitHealthy();
      assertThat(survey().reports().get(3).replicas()).hasSize((int) cluster.status().heldBy(3));
      assertAllRead(cluster, 3);
    }
  }

  @Test
  void aDeadNodeIsReplacedAndErasesItsReplicasIfItReturns() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 4, "--no-balance", "--repair-after=8")) {
      write(cluster, 0);
      List<Integer> before = cluster.status().shards().getFirst().replicas();
      assertThat(before).doesNotContain(3);

      cluster.kill(3);
      assertThat(cluster.run("move", 0, "--to", "3,1,2").exitCode()).isEqualTo(Exit.FAILED);
      cluster.await("it is replaced", status -> status.heldBy(3) == 0 && status.allHealthy());
      assertThat(cluster.status().shards().getFirst().replicas()).isEqualTo(before);

      cluster.start(3);
      cluster.await("it erases its replicas", _ -> cluster.marks("replica erased", 3) == 3);
      assertThat(survey().reports().get(3).replicas()).isEmpty();
      assertAllRead(cluster, 3);
    }
  }

  @Test
  void shardsServeAndNodesRestartWhileTheDirectoryIsDown() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 1, "--no-balance", "--repair-after=600")) {
      write(cluster, 0);
      cluster.run("move", 0, "--to", "2,3,4").succeeds();
      cluster.kill(0);
      cluster.kill(1);
      cluster.await("it is down", status -> status.directoryLeader() == null);
      cluster.await("the shard is whole", status -> status.count(Health.HEALTHY) == 1);

      cluster.kill(4);
      Folders.erase(cluster.data(4));
      cluster.start(4);
      cluster.await("it has its replica back", status -> status.count(Health.HEALTHY) == 1);
      assertAllRead(cluster, 4);
      assertThat(cluster.run("move", 0, "--unpin", "--timeout", "1s").exitCode())
          .isEqualTo(Exit.INCONCLUSIVE);

      // Its first requests go to a node that dies, and it must still split only once.
      var split = CompletableFuture.supplyAsync(() -> cluster.run("split", 0));
      cluster.kill(2);
      List.of(0, 1, 2).forEach(cluster::start);
      split.join().succeeds();
      assertThat(cluster.status().shards()).hasSize(2);
      assertAllRead(cluster, 0);
    }
  }

  @Test
  void newNodesGetTheirShareButNotAtTheCostOfAnOperatorsMove() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 10)) {
      write(cluster, 0);
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("add").succeeds();
      Process joined = join(cluster.port(0), cluster.port(0) + 4);
      try {
        cluster.await(
            "each of five nodes holds six replicas and leads two",
            status ->
                status.allHealthy()
                    && IntStream.range(0, 5)
                        .allMatch(node -> status.heldBy(node) == 6 && status.ledBy(node) == 2));
        assertThat(cluster.status().shards().getFirst().replicas()).containsExactly(0, 1, 2);
        assertAllRead(cluster, 1);
      } finally {
        joined.destroyForcibly().waitFor();
        // The test cluster stops only the nodes that it began with.
        cluster.run("down");
      }
    }
  }

  @Test
  void shardsAreSplitUntilTheyAreSmallEnough() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--split-at-keys=" + KEYS * 2 / 5)) {
      write(cluster, 0);
      cluster.await("there are four", status -> status.shards().size() == 4 && status.allHealthy());
      assertThat(cluster.status().shards())
          .map(shard -> shard.slots().getFirst().getFirst())
          .containsExactlyInAnyOrder(0, 4096, 8192, 12_288);
      assertAllRead(cluster, 1);
    }
  }

  /** B521. */
  @Test
  void oneLargeHashTagMakesNoEmptyShards() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--split-at-keys=" + KEYS * 9 / 10);
        var client = cluster.connect(0)) {
      for (int key = 0; key < KEYS; key++) {
        assertThat(insist(client, "SET", "{tag}" + key, "")).isEqualTo(new Reply.Status("OK"));
      }
      cluster.awaitMark("large shard has no useful cut", 0);
      assertThat(cluster.status().shards()).hasSize(1);
    }
  }

  private ClusterSnapshot survey() {
    return LocalCluster.in(new ClusterFolder(dir)).survey();
  }

  /** As on a machine of its own: it is given nothing but one node's address. */
  private Process join(int contact, int port) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:ActiveProcessorCount=2",
            "-Xmx512m",
            "-cp",
            System.getProperty("java.class.path"),
            Piecewise.class.getName(),
            "node",
            "--join=127.0.0.1:" + contact,
            "--as=127.0.0.1:%d,127.0.2.1:%d".formatted(port, port),
            "--data=" + dir.resolve("elsewhere"),
            "--until-end-of-input")
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("elsewhere.log").toFile())
        .start();
  }

  static void write(TestCluster cluster, int node) throws IOException {
    try (var client = cluster.connect(node)) {
      for (int key = 0; key < KEYS; key++) {
        assertThat(insist(client, "SET", "key" + key, "" + key)).isEqualTo(new Reply.Status("OK"));
      }
    }
  }

  static void assertAllRead(TestCluster cluster, int node) throws IOException {
    try (var client = cluster.connect(node)) {
      for (int key = 0; key < KEYS; key++) {
        assertThat(insist(client, "GET", "key" + key)).isEqualTo(new Reply.Bulk("" + key));
      }
      assertThat(insist(client, "DBSIZE")).isEqualTo(new Reply.Numeral(KEYS));
    }
  }

  static Reply insist(Client client, String... command) throws IOException {
    Instant deadline = Instant.now().plus(TestCluster.PATIENCE);
    Reply reply = client.call(command);
    while (reply.asksAgain() && Instant.now().isBefore(deadline)) {
      reply = client.call(command);
    }
    return reply;
  }
}
