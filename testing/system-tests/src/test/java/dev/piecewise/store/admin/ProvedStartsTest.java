package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.identity.RunFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts beside a dead node, which keeps its vote throughout. */
class ProvedStartsTest {
  private static final List<Integer> SURVIVORS = List.of(0, 1);

  @TempDir Path dir;
  @TempDir Path attic;

  private TestCluster start() {
    return TestCluster.start(dir, 3, 1, "--demote-after=0");
  }

  @Test
  void killedAndStoppedNodesCountAtOnce() throws Exception {
    try (var cluster = start()) {
      cluster.kill(2);
      set(cluster, 0, "k", "first");

      SURVIVORS.forEach(cluster::killProcess);
      SURVIVORS.forEach(cluster::start);
      assertHolds(cluster, 0, "k", "first");
      set(cluster, 0, "k", "second");

      cluster.terminate(1);
      Files.delete(RunFile.pathFor(cluster.data(1)));
      cluster.start(1);
      assertHolds(cluster, 1, "k", "second");

      cluster.start(2);
      cluster.awaitHealthy();
    }
  }

  @Test
  void rebootedNodesCountOnAnOperatorsWord() throws Exception {
    try (var cluster = start()) {
      cluster.kill(2);
      set(cluster, 0, "k", "saved");
      for (int node : SURVIVORS) {
        cluster.killProcess(node);
        Files.delete(RunFile.pathFor(cluster.data(node)));
      }
      SURVIVORS.forEach(cluster::start);
      cluster.await(
          "status names the cure",
          it ->
              it.ownerOf(0).diagnosis() != null
                  && SURVIVORS.equals(
                      it.ownerOf(0).diagnosis().causes().get(ReplicaCondition.RESTARTED))
                  && it.ownerOf(0).diagnosis().cure().contains("run `resume`"));
      assertNeverAnswers(cluster.connect(0), "k");

      assertThat(cluster.run("resume").succeeds().out()).contains("Resumed nodes 0 and 1");

      assertHolds(cluster, 0, "k", "saved");
      set(cluster, 1, "k", "later");
      cluster.start(2);
      cluster.awaitHealthy();
      assertHolds(cluster, 2, "k", "later");
    }
  }

  /** The witnesses may not see so short a way back. Node 2 is proved, and lacks the write. */
  @Test
  void aSnapshotOfTheLastMomentIsNotProved() throws Exception {
    try (var cluster = start()) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.awaitHealthy();
      cluster.killProcess(2);
      set(cluster, 0, "j", "0");
      cluster.pause(1);
      backups.take(List.of(1));
      cluster.resume(1);
      set(cluster, 0, "k", "new");
      cluster.killProcess(1);
      cluster.killProcess(0);
      backups.putBack(List.of(1));
      List.of(1, 2).forEach(cluster::start);
      cluster.await("node 2 is proved", _ -> cluster.marks("start proved", 2) > 0);

      assertNeverAnswers(cluster.connect(2), "k");
      assertThat(cluster.marks("start proved", 1)).isZero();

      cluster.start(0);
      assertHolds(cluster, 2, "k", "new");
    }
  }
}
