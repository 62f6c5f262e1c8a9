package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B399: a disk is old once another has stood in for it, and only then. */
class MissedStartTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  @TempDir Path dir;
  @TempDir Path attic;

  /** B470, B471 and B503. Further starts of the original do not hide that, and nor does a copy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOriginalIsOldOnceAnotherFolderHasAnsweredALeader(boolean isCopied) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "old");
      cluster.kill(0);
      Path original = Files.move(cluster.data(0), attic.resolve("original"));
      if (isCopied) {
        DurabilityTest.copy(original, cluster.data(0));
      }
      cluster.start(0);
      cluster.awaitHealthy();
      cluster.kill(2);
      set(cluster, 0, "k", "new");
      cluster.killNodes();

      Folders.erase(cluster.data(0));
      Files.move(original, cluster.data(0));
      for (int starts = 0; starts < 2; starts++) {
        cluster.kill(0);
        cluster.start(0);
        cluster.await("the disk is found old", it -> it.nodes().getFirst().oldDisk());
      }
      cluster.start(2);
      Scenes.assertNeverAnswers(cluster.connect(2), "k");

      cluster.start(1);
      cluster.awaitHealthy();
      assertHolds(cluster, 0, "k", "new");
    }
  }

  /** B473. */
  @Test
  void aStartOnTheWrongVolumesDoesNotSpoilTheRightOnes() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      cluster.killNodes();
      for (int node : ALL) {
        Path right = Files.move(cluster.data(node), attic.resolve("right-" + node));
        DurabilityTest.copy(right, cluster.data(node));
        cluster.start(node);
      }
      cluster.await(
          "all are named as copies",
          it ->
              it.ownerOf(0).diagnosis() != null
                  && ALL.equals(
                      it.ownerOf(0).diagnosis().causes().get(ReplicaCondition.COPIED_LOG)));
      cluster.await(
          "all are judged old",
          _ -> ALL.stream().allMatch(node -> cluster.marks("old disk found", node) > 0));

      Scenes.assertNeverAnswers(cluster.connect(0), "k");
      cluster.killNodes();

      for (int node : ALL) {
        Folders.erase(cluster.data(node));
        Files.move(attic.resolve("right-" + node), cluster.data(node));
        cluster.start(node);
      }

      assertHolds(cluster, 0, "k", "saved");
      assertThat(cluster.marks("old disk found", 0, 1, 2)).isZero();
    }
  }
}
