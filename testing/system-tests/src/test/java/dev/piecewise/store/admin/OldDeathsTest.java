package dev.piecewise.store.admin;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart long after two nodes have died for good (B73), on real processes. */
class OldDeathsTest {
  /** Dead nodes are taken for absent only while six others are up. */
  private static final int NODES = 8;

  @TempDir Path dir;

  @Test
  void theNodesOfTheDirectoryRestartTogetherAndDoNotWaitForTheDead() throws Exception {
    try (var cluster = TestCluster.start(dir, NODES, 1, "--no-balance", "--repair-after=8")) {
      cluster.run("move", 0, "--to", "4,5,6").succeeds();
      cluster.awaitHealthy();
      try (var client = cluster.connect(4)) {
        assertThat(client.call("SET", "key", "saved")).isEqualTo(new Reply.Status("OK"));
      }
      cluster.kill(6);
      cluster.kill(7);
      List<Integer> restarted =
          cluster
              .await("the dead are absent", status -> status.allHealthy() && absences() >= 2)
              .directoryReplicas();
      // The move is logged after the absences, and ends with its topology on these nodes.
      String targets = restarted.stream().map(String::valueOf).collect(joining(","));
      cluster.run("move", 0, "--to", targets).succeeds();
      cluster.awaitHealthy();

      restarted.forEach(cluster::kill);
      restarted.forEach(cluster::start);
      cluster.await(
          "the shard and the directory are whole",
          status -> status.allHealthy() && status.directoryState() == Status.Health.HEALTHY);
      try (var client = cluster.connect(4)) {
        assertThat(client.call("GET", "key")).isEqualTo(new Reply.Bulk("saved"));
      }
    }
  }

  private long absences() {
    return LocalCluster.in(new ClusterFolder(dir)).survey().reports().values().stream()
        .mapToLong(node -> node.marks().getOrDefault("dead node taken for absent", 0L))
        .sum();
  }
}
