package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where operators put leads, and how many nodes they may stop. */
class LeadsTest {
  @TempDir Path dir;

  @Test
  void leadsGoToTheirZoneUnlessOneIsPutElsewhere() {
    try (var cluster = TestCluster.start(dir, 3, 3, "--zones=3", "--lead-zone=zone-1")) {
      cluster.await("node 1 leads all", it -> it.ledBy(1) == 3);

      cluster.run("move", 0, "--lead=2").succeeds();

      cluster.await("node 2 leads one", it -> it.ledBy(2) == 1 && it.shards().getFirst().pinned());
      cluster.run("move", 0, "--lead=7").isRefused("there is no node 7");
    }
  }

  @Test
  void withFiveReplicasTwoNodesMayStopButNotThree() {
    try (var cluster = TestCluster.start(dir, 5, 2, "--replicas=5")) {
      for (int node = 0; node < 2; node++) {
        int next = node;
        cluster.await(
            "it is safe to stop",
            _ -> cluster.run("status", "--safe-to-stop", next).exitCode() == 0);
        cluster.kill(node);
      }

      cluster.await(
          "all is served",
          it -> it.count(Status.Health.DEGRADED) == 2 && it.directoryLeader() != null);
      Verb third = cluster.run("status", "--safe-to-stop", 2);
      assertThat(third.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(third.out()).contains("would have no majority");
      cluster.run("status", "--safe-to-stop", 9).isRefused("there is no node 9");
    }
  }
}
