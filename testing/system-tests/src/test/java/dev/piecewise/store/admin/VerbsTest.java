package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What operators and their scripts rely on. */
class VerbsTest {
  @TempDir Path dir;

  @Test
  void statusAndLocateDescribeTheClusterByFolderOrByAnyNode() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 16, "--coordinators", "1");
        var client = cluster.connect(3)) {
      client.call("MSET", "foo", "1", "bar", "2");
      String address = "127.0.0.1:" + cluster.port(3);

      JsonNode status = Verb.run("status", "--connect", address, "--json").succeeds().json();
      assertThat(status.fieldNames())
          .toIterable()
          .containsExactly(
              "nodes",
              "shards",
              "directory_leader",
              "directory_replicas",
              "directory_state",
              "witnesses",
              "version",
              "in_doubt",
              "orphaned",
              "permanent_ids");
      JsonNode node = status.at("/nodes/3");
      assertThat(node.fieldNames())
          .toIterable()
          .containsExactly("id", "client", "peer", "http", "pid", "data", "state", "coordinated");
      assertThat(node.get("client").asText()).isEqualTo("127.0.0.1:" + (cluster.port(0) + 3));
      assertThat(node.get("peer").asText()).startsWith("127.0.1.4:");
      assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
      assertThat(Path.of(node.get("data").asText())).isDirectory().isEqualTo(cluster.data(3));
      assertThat(node.get("state").asText()).isEqualTo("up");
      assertThat(node.get("coordinated").asLong()).isEqualTo(1);
      assertThat(status.at("/shards/11").toString())
          .matches(
              """
              \\{"id":11,"slots":\\[\\[11264,12287]],"replicas":\\[0,1,2],\
              "leader":[012],"state":"healthy"}\
              """);

      assertThat(cluster.run("locate", "foo", "--json").succeeds().json().toString())
          .matches("\\{\"slot\":12182,\"shard\":11,\"leader\":[012]}");
    }
  }

  /** This is what the JVM makes of "café" under {@code LC_ALL=C}. */
  @Test
  void locateRefusesAKeyThatTheLocaleHasGarbled() {
    Verb.run("locate", "caf\uFFFD\uFFFD", "--connect", "127.0.0.1:1").isRefused("LC_ALL");
  }

  @Test
  void statusFollowsFaultsAndLeadersReturnToAnEvenSpread() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 6)) {
      cluster.kill(0);
      cluster.await("all are degraded", status -> status.count(Status.Health.DEGRADED) == 6);
      JsonNode dead = cluster.run("status", "--json").succeeds().json().at("/nodes/0");
      assertThat(dead.get("state").asText()).isEqualTo("down");
      assertThat(dead.get("data").asText()).isEqualTo(cluster.data(0).toString());

      cluster.pause(1);
      Status paused = cluster.status();
      assertThat(paused.nodes().get(1).pid()).isNotNull();
      assertThat(paused.count(Status.Health.UNAVAILABLE)).isEqualTo(6);

      cluster.resume(1);
      cluster.start(0);
      cluster.await(
          "each node leads two shards",
          status -> status.nodes().stream().allMatch(node -> status.ledBy(node.id()) == 2));
    }
  }

  @Test
  void downKeepsTheDataAndUpResumesIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 4)) {
      try (var client = cluster.connect(0)) {
        PlacementTest.insist(client, "SET", "kept", "yes");
      }
      var pids = cluster.status().nodes().stream().map(Status.Node::pid).toList();
      cluster.run("up").succeeds();
      cluster.run("start", 1).succeeds();
      assertThat(cluster.status().nodes()).map(Status.Node::pid).isEqualTo(pids);
      cluster.run("up", "--allow-flush").isRefused("running with other settings");
      cluster.run("start", 3).isRefused("no node 3");

      cluster.pause(2);
      cluster.run("down").succeeds();
      assertThat(cluster.status().nodes()).map(Status.Node::pid).containsOnlyNulls();
      assertThat(Verb.run("status", "--connect", "127.0.0.1:" + cluster.port(0)).exitCode())
          .isEqualTo(Exit.FAILED);
      cluster.run("up", "--shards", 8).isRefused("founded with --shards 4");

      cluster.run("up", "--allow-flush").succeeds();
      try (var client = cluster.connect(2)) {
        assertThat(client.call("GET", "kept")).isEqualTo(new Reply.Bulk("yes"));
        assertThat(PlacementTest.insist(client, "FLUSHALL")).isEqualTo(new Reply.Status("OK"));
      }
    }
  }

  /** A pid file is missing if {@code up} died just after it started the node. */
  @Test
  void downStopsANodeThatHasNoPidFileAndLeavesItsFolderUnlocked() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      var node = ProcessHandle.of(cluster.status().nodes().getFirst().pid()).orElseThrow();
      try (var lock = FileChannel.open(cluster.data(0).resolve("lock"), StandardOpenOption.WRITE)) {
        Files.delete(dir.resolve("node-0.pid"));
        cluster.run("down").succeeds();
        assertThat(lock.tryLock()).isNotNull();
      } finally {
        node.destroyForcibly();
      }
    }
  }

  @Test
  void oneNodeIsAClusterToo() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 2);
        var client = cluster.connect(0)) {
      assertThat(client.call("INCR", "alone")).isEqualTo(new Reply.Numeral(1));
      // This verb prints its own document before it fails, and no second one may follow.
      assertThat(cluster.run("split", 9, "--json").json().has("result")).isTrue();
    }
  }

  @Test
  void mistakesAreRefusedInOneSentence() {
    Verb.run("status", "--dir", dir).isRefused("no cluster in");
    Verb.run("down", "--dir", dir).isRefused("no cluster in");
    Verb.run("status", "--connect", "nonsense").isRefused("not HOST:PORT");
    Verb.run("status", "--dir", dir, "--connect", "a:1").isRefused("not both");
    Verb.run("up", "--dir", dir, "--shards", 0).isRefused("1 to 16384 shards");
    Verb.run("up", "--dir", dir, "--nodes", 0).isRefused("--nodes from 1");
    Verb.run("up", "--dir", dir, "--port", 70_000).isRefused("not a valid HOST:PORT");
    Verb.run("up", "--dir", dir, "--nodez", 3).isRefused("--nodez");
    Verb.run("bench", "--rate", 0).isRefused("above zero");
    Verb.run("bench", "--dir", dir, "--shards", 4).isRefused("give its flags to up");
  }
}
