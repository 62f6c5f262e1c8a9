package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failure domains, on real processes. */
class ZonesTest {
  @TempDir Path dir;

  /** U1. */
  @Test
  void aClusterIsFoundedOverItsZonesAndOutlivesTheLossOfOne() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 16, "--zones=3")) {
      assertThat(cluster.status()).matches(Scenes::isSpreadOverThreeZones);
      assertThat(cluster.marks("move between zones begun", 0, 1, 2)).isZero();
      cluster.awaitStatusText("Zone zone-0 has nodes 0 and 3\\. Its loss would stop no shard\\.");

      List.of(0, 3).forEach(cluster::kill);

      PlacementTest.write(cluster, 1);
      PlacementTest.assertAllRead(cluster, 5);
      cluster.await("the directory serves", it -> it.directoryLeader() != null);
    }
  }

  @Test
  void oneThatWasFoundedWithoutZonesIsGivenSome() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 4)) {
      PlacementTest.write(cluster, 0);
      cluster.awaitHealthy();
      cluster.killAll();
      cluster.run("up", "--zones=0").isRefused("--zones from 1");

      cluster.run("up", "--zones=3").succeeds();

      cluster.await("it is spread", it -> it.allHealthy() && Scenes.isSpreadOverThreeZones(it));
      List.of(0, 3).forEach(cluster::kill);
      PlacementTest.assertAllRead(cluster, 1);
    }
  }
}
