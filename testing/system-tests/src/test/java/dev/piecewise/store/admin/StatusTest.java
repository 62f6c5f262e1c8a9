package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What {@code status} says of real processes that are in trouble. */
@Execution(ExecutionMode.CONCURRENT)
class StatusTest {
  @TempDir Path dir;

  @Test
  void itSaysWhyShardsAreUnavailableAndTheCureWorks() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      assertThat(cluster.run("status", "--json").out()).doesNotContain("diagnosis");
      cluster.kill(1);
      cluster.await("they are degraded", status -> status.count(Health.DEGRADED) == 2);
      cluster.awaitStatusText("Why:  Node 1 is down\\.");

      cluster.kill(2);
      cluster.start(2);
      cluster.await(
          "the restarted node is blamed too",
          status ->
              status.count(Health.UNAVAILABLE) == 2
                  && status.directoryState() == Health.UNAVAILABLE
                  && status.nodes().get(2).state() != Life.DOWN
                  && Scenes.noneAwaitsALease(status)
                  && status.shards().stream()
                      .allMatch(shard -> shard.diagnosis().causes().size() == 2));
      var json = cluster.run("status", "--json").json();
      assertThat(json.at("/shards/0/diagnosis/causes/down").toString()).isEqualTo("[1]");
      assertThat(json.at("/directory_diagnosis/cure").asText()).contains("recover --lost 1 ");
      assertThat(cluster.run("status").out()).contains("Cure: Start node 1, or if it is lost");

      cluster.start(1);
      cluster.awaitHealthy();
    }
  }

  @Test
  void aShardThatHasLostMembersIsDegradedUntilNodesJoin() {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      cluster.kill(1);
      cluster.kill(2);
      cluster.run("recover", "--lost", "1,2", "--accept-data-loss").succeeds();
      cluster.await("they serve", status -> status.count(Health.DEGRADED) == 2);
      assertThat(cluster.status().nodes()).map(Status.Node::id).containsExactly(0);
      cluster.awaitStatusText("add one if there is none");
      try {
        cluster.run("add").succeeds();
        cluster.await(
            "they have two of three replicas",
            status ->
                status.count(Health.DEGRADED) == 2
                    && status.shards().stream()
                        .allMatch(shard -> shard.replicas().equals(List.of(0, 3))));
        cluster.run("add").succeeds();
        cluster.await(
            "all is repaired",
            status -> status.allHealthy() && status.directoryState() == Health.HEALTHY);
      } finally {
        // The test cluster stops only the nodes that it began with.
        cluster.run("down");
      }
    }
  }

  /** The node's folder is a file system of its own, which is frozen. That takes root. */
  @Test
  void anIdleNodeWhoseDiskHangsIsNotUpAndIsReplacedWhenItIsNeeded() throws Exception {
    assumeTrue(shell("truncate -s 1G image && mkfs.ext4 -q image && mkdir disk"));
    assumeTrue(shell("mount -o loop image disk"), "it may not mount a file system here");
    try (var cluster = TestCluster.start(dir.resolve("c"), 4, 4, "--repair-after=8")) {
      // A paused directory counts no silence, so a slow start does not cost the node its shards.
      List.of(0, 1, 2).forEach(cluster::pause);
      cluster.kill(3);
      assertThat(shell("mv c/node-3 disk && ln -s ../disk/node-3 c/node-3")).isTrue();
      cluster.start(3);
      List.of(0, 1, 2).forEach(cluster::resume);
      cluster.awaitHealthy();
      try {
        assertThat(shell("fsfreeze --freeze disk")).isTrue();
        // The repair time runs from now on, so a later status might come after the repair.
        Status status = cluster.await("it is noticed", first -> first.nodes().get(3).diskHung());
        assertThat(status.nodes().get(3).state()).isEqualTo(Life.DOWN);
        assertThat(status.shards())
            .filteredOn(shard -> shard.replicas().contains(3))
            .isNotEmpty()
            .map(shard -> shard.diagnosis().causes())
            .containsOnly(Map.of(ReplicaCondition.DISK_HUNG, List.of(3)));

        // The node cannot store the new topology, which tells the directory too.
        cluster.run("move", 0, "--to", "0,1,2").succeeds();
        cluster.await(
            "it is replaced", later -> later.count(Health.HEALTHY) == 4 && later.heldBy(3) == 0);
      } finally {
        shell("fsfreeze --unfreeze disk");
      }
      cluster.await("it is back", status -> status.nodes().get(3).state() == Life.UP);
      assertThat(dir.resolve("c/node-3.log"))
          .content()
          .containsPattern("\\d\\d:\\d\\d:\\d\\d.* disk hangs")
          .containsPattern("\\d\\d:\\d\\d:\\d\\d.* disk no longer hangs");
    } finally {
      shell("umount --lazy disk");
    }
  }

  private boolean shell(String command) throws IOException, InterruptedException {
    var process =
        new ProcessBuilder("sh", "-c", command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    return process.start().waitFor() == 0;
  }
}
