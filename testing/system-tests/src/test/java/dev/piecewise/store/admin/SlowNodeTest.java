package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are slow, or pause now and then, on real processes. */
class SlowNodeTest {
  @TempDir Path dir;

  /** B205. */
  @Test
  void aNodeThatIsShortOfCpuTimeIsNamedAndLosesItsLeads() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 6)) {
      Status before = cluster.await("node 1 leads", it -> it.ledBy(1) > 0);

      try (var _ = new Starvation(before.nodes().get(1).pid())) {
        cluster.await(
            "it is slow, and the others lead all",
            it -> "cpu".equals(it.nodes().get(1).slow()) && it.ledBy(0) + it.ledBy(2) == 6);
        cluster.awaitStatusText("Slow for want of CPU time", "node 1\\.");
      }
    }
  }

  /** B202. */
  @Test
  void soDoesTheDirectorysFirstNodeOnASlowDiskAndADeadNodeIsReplaced() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 4, "--repair-after=15")) {
      Scenes.restartOnASlowDisk(cluster, dir, 0);
      cluster.awaitHealthy();

      cluster.kill(3);

      cluster.await("node 3 is replaced", it -> it.heldBy(3) == 0);
      cluster.await(
          "node 0 is slow, and the others lead all",
          it -> "disk".equals(it.nodes().getFirst().slow()) && it.ledBy(1) + it.ledBy(2) == 4);
    }
  }

  /** B203. */
  @Test
  void aDeadNodeIsReplacedThoughEachLeaderOfTheDirectoryIsSoonDeposed() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 4, "--repair-after=15")) {
      cluster.kill(3);

      for (int elections = 0; cluster.marks("repair begun", 0, 1, 2) == 0; elections++) {
        assertThat(elections).as(cluster::describe).isLessThan(20);
        int leader =
            cluster.await("it is led", it -> it.directoryLeader() != null).directoryLeader();
        cluster.pause(leader);
        cluster.await("another leads", it -> it.directoryLeader() != null);
        cluster.resume(leader);
        Thread.sleep(Duration.ofSeconds(3));
      }

      cluster.await("node 3 is replaced", it -> it.heldBy(3) == 0);
    }
  }
}
