package dev.piecewise.store.admin;

import dev.piecewise.cli.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restart long after two nodes have died for good (B73), on real processes. */
class OldDeathsTest {
  @TempDir Path dir;

  @Test
  void aPowerCutHealsUnattendedAndDoesNotWaitForTheDead() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, "--no-balance", "--repair-after=8")) {
      cluster.run("move", 0, "--to", "2,3,5").succeeds();
      Scenes.set(cluster, 4, "key", "saved");
      for (int dead : List.of(3, 5)) {
        cluster.awaitHealthy();
        cluster.kill(dead);
        cluster.await("it is replaced", status -> status.heldBy(dead) == 0 && status.allHealthy());
      }

      cluster.killAll();
      List.of(0, 1, 2, 4).forEach(cluster::start);
      cluster.await(
          "the shard and the directory are whole",
          status -> status.allHealthy() && status.directoryState() == Status.Health.HEALTHY);
      Scenes.assertHolds(cluster, 4, "key", "saved");
    }
  }
}
