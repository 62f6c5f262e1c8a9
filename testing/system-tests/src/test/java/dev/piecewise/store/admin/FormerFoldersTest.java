package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.FORMER_FOLDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.admin.Status.Health;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B467. No mark shows these folders to be old, since the directory never heard of the others. */
class FormerFoldersTest {
  private static final List<Integer> SHARD = List.of(0, 1, 2);

  @TempDir Path dir;

  @Test
  void statusNamesThemAndRecoverSaysThatWritesAreLost() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, "--no-balance", "--repair-after=3600")) {
      cluster.run("move", "directory", "--to", "3,4,5").succeeds();
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      Scenes.set(cluster, 0, "k", "old");
      cluster.awaitErasures();
      cluster.awaitHealthy();
      List.of(4, 5).forEach(cluster::kill);
      for (int node : SHARD) {
        cluster.kill(node);
        Files.move(cluster.data(node), dir.resolve("former-" + node));
        cluster.start(node);
        cluster.await("it is refilled", it -> it.ownerOf(0).state() == Health.HEALTHY);
      }
      Scenes.set(cluster, 0, "k", "new");
      SHARD.forEach(cluster::kill);
      for (int node : SHARD) {
        Files.move(cluster.data(node), dir.resolve("latest-" + node));
        Files.move(dir.resolve("former-" + node), cluster.data(node));
        cluster.start(node);
      }

      // No surviving log has heard of the last node's other folder.
      Status status =
          cluster.await(
              "the folders are named",
              it ->
                  it.ownerOf(0).diagnosis() != null
                      && List.of(0, 1)
                          .equals(it.ownerOf(0).diagnosis().causes().get(FORMER_FOLDER)));
      assertThat(status.ownerOf(0).diagnosis().cure())
          .contains("Start nodes 0 and 1 on the latest disk again", "`recover --accept-data-loss`");

      List.of(4, 5).forEach(cluster::start);
      cluster.await(
          "all answer",
          it -> it.nodes().stream().noneMatch(node -> node.state() == Status.Life.DOWN));
      assertThat(cluster.run("recover", "--accept-data-loss").succeeds().out())
          .containsPattern("Shard 0 restarts .*: its latest writes may be lost")
          .contains("UNKNOWN: in slots");
      Scenes.assertHolds(cluster, 0, "k", "old");
    }
  }
}
