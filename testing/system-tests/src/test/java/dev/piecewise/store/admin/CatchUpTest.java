package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes that have much to catch up with, from their own logs or from a leader's. */
class CatchUpTest {
  private static final Reply OK = new Reply.Status("OK");

  /** Long enough to be suspected and for the tables to be saved, and half of the grace period. */
  private static final Duration PAUSE = Duration.ofSeconds(5);

  @TempDir Path dir;

  /** No shard is written enough to be saved for its size, so the node replays up to 480 MiB. */
  @Test
  void aNodeReplaysMoreThanItsHeapHolds() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 32)) {
      Collection<String> keys = aKeyOnEachShard(cluster);
      String value = "";
      try (var client = cluster.connect(0)) {
        for (int round = 0; round < 30; round++) {
          value = round + "x".repeat(512 << 10);
          for (String key : keys) {
            set(client, key, value);
          }
        }
      }
      cluster.kill(2);
      startWithHeap(2, "256m");
      cluster.awaitHealthy();

      cluster.kill(0);
      cluster.await("two serve", status -> status.count(Status.Health.DEGRADED) == 32);
      try (var client = cluster.connect(2)) {
        for (String key : keys) {
          assertThat(client.call("GET", key).equals(new Reply.Bulk(value))).as(key).isTrue();
        }
      }
    }
  }

  /**
   * Each of 64 replicas keeps 8 MiB for a dead follower, and at least 32 MiB for a slow one. The
   * follower misses an amount between the two.
   */
  @Test
  void aShortPauseCostsAFollowerNoSnapshot() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 64, "--save-every", "50")) {
      String value = "x".repeat(32 << 10);
      int leader = cluster.run("locate", "key", "--json").succeeds().json().get("leader").asInt();
      int follower = (leader + 1) % 3;
      try (var client = cluster.connect(leader)) {
        for (int count = 0; count < 2_000; count++) {
          set(client, "key", value);
        }
        cluster.pause(follower);
        Instant end = Instant.now().plus(PAUSE);
        for (int count = 0; count < 900 && Instant.now().isBefore(end); count++) {
          set(client, "key", value);
        }
        Thread.sleep(Duration.between(Instant.now(), end));
        cluster.resume(follower);

        // With the third node gone, this commits only once the follower has caught up.
        cluster.awaitHealthy();
        cluster.kill((leader + 2) % 3);
        set(client, "key", "last");
      }
      assertThat(cluster.marks("fetch", follower)).isZero();
    }
  }

  private static void set(Client client, String key, String value) throws IOException {
    assertThat(insist(client, "SET", key, value)).isEqualTo(OK);
  }

  private static Collection<String> aKeyOnEachShard(TestCluster cluster) {
    var layout = cluster.forClients();
    var keys = new HashMap<Integer, String>();
    for (int number = 0; keys.size() < layout.shardCount(); number++) {
      keys.putIfAbsent(layout.shardOf("key" + number), "key" + number);
    }
    return keys.values();
  }

  /** A node's options come from the environment of the verb, so that needs a process of its own. */
  private void startWithHeap(int node, String heap) throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var start =
        new ProcessBuilder(
            List.of(
                java,
                Piecewise.class.getName(),
                "start",
                "--dir",
                dir.toString(),
                Integer.toString(node)));
    start.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    start.environment().put("PIECEWISE_NODE_OPTIONS", "-Xms" + heap + " -Xmx" + heap);
    Process process = start.redirectErrorStream(true).start();
    List<String> output = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as(output.toString()).isEqualTo(Exit.HELD);
  }
}
