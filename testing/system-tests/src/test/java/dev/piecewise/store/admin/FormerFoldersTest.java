package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.FORMER_FOLDER;
import static dev.piecewise.store.admin.ReplicaCondition.OLD_DISK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * B467. The directory never heard of the latest folders. The witness has their marks, and if it is
 * lost and an operator vouches for the former ones, the logs still show two of them to be old.
 */
class FormerFoldersTest {
  private static final List<Integer> SHARD = List.of(0, 1, 2);

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statusNamesThemAndRecoverSaysThatWritesAreLost(boolean isWitnessLost) throws Exception {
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
      if (isWitnessLost) {
        cluster.killWitness(0);
        Folders.erase(cluster.witnessData(0));
        cluster.startWitness(0);
      }
      for (int node : SHARD) {
        Files.move(cluster.data(node), dir.resolve("latest-" + node));
        Files.move(dir.resolve("former-" + node), cluster.data(node));
        cluster.start(node);
      }
      if (isWitnessLost) {
        Verb.run("witness", "reset", "witness-0", "--old-are-off", "--dir", dir).succeeds();
      }

      // No surviving log has heard of the last node's other folder.
      List<Integer> named = isWitnessLost ? List.of(0, 1) : SHARD;
      ReplicaCondition cause = isWitnessLost ? FORMER_FOLDER : OLD_DISK;
      Status status =
          cluster.await(
              "the folders are named, and the last node has its lease too",
              it ->
                  it.ownerOf(0).diagnosis() != null
                      && named.equals(it.ownerOf(0).diagnosis().causes().get(cause))
                      && !it.ownerOf(0)
                          .diagnosis()
                          .causes()
                          .containsKey(ReplicaCondition.NO_LEASE));
      assertThat(status.ownerOf(0).diagnosis().cure())
          .contains(
              "Start nodes %s on the latest disk again"
                  .formatted(isWitnessLost ? "0 and 1" : "0, 1 and 2"),
              "`recover --accept-data-loss`");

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
