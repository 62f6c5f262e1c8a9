package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.set;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.server.generation.PeerStarts;
import dev.piecewise.store.server.witness.WitnessFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * B399: a disk is old if its node has had another start, though the directory never heard of that.
 * A clone needs its original's address, so here there are only the traces that it leaves.
 */
class MissedStartTest {
  private static final int ORIGINAL = 0;

  /** It holds no replica, so the directory serves while it restarts. */
  private static final int OBSERVER = 3;

  @TempDir Path dir;

  @Test
  void aPeerShowsThatToARestartedOriginal() throws Exception {
    try (var cluster = startAndLoseTheShare()) {
      cluster.kill(ORIGINAL);
      observeAClone(cluster);

      cluster.start(ORIGINAL);
      awaitRefill(cluster);
    }
  }

  @Test
  void soDoesAShareThatReturnsAfterTheRestart() throws Exception {
    try (var cluster = startAndLoseTheShare()) {
      cluster.kill(ORIGINAL);
      String founding = LocalCluster.in(new ClusterFolder(dir)).config().founding().id();
      new WitnessFolder(Scenes.unmounted(cluster.witness()), founding).carry(cloneMark(), 0, 0);
      cluster.start(ORIGINAL);
      cluster.await("it has gone on", it -> it.nodes().getFirst().state() == Status.Life.UP);

      Scenes.mount(cluster.witness());
      awaitRefill(cluster);
    }
  }

  @Test
  void soDoesANewWitnessThoughThePeerIsDownByThen() throws Exception {
    try (var cluster = startAndLoseTheShare()) {
      cluster.kill(ORIGINAL);
      observeAClone(cluster);
      cluster.await(
          "the leases have run out",
          _ -> Stream.of(1, 2, OBSERVER).allMatch(it -> cluster.log(it).contains("nor nodes [0]")));
      cluster.run("resume").succeeds();
      cluster.run("witness", dir.resolve("next")).succeeds();
      cluster.kill(OBSERVER);

      cluster.start(ORIGINAL);
      awaitRefill(cluster);
    }
  }

  private TestCluster startAndLoseTheShare() throws IOException {
    var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1");
    set(cluster, ORIGINAL, "k", "saved");
    Scenes.unmount(cluster.witness());
    return cluster;
  }

  private static void observeAClone(TestCluster cluster) throws IOException {
    cluster.kill(OBSERVER);
    var seen = new PeerStarts(cluster.data(OBSERVER));
    seen.note(cloneMark(), 0);
    seen.store();
    cluster.start(OBSERVER);
  }

  private static DiskMark cloneMark() {
    return new DiskMark(ORIGINAL, System.currentTimeMillis(), 7, 0);
  }

  private void awaitRefill(TestCluster cluster) throws IOException {
    cluster.await(
        "the disk is found old",
        _ -> {
          var report = LocalCluster.in(new ClusterFolder(dir)).survey().reports().get(ORIGINAL);
          return report != null && report.disk().verdict() == DiskVerdict.OLD;
        });
    cluster.awaitHealthy();
    assertHolds(cluster, ORIGINAL, "k", "saved");
  }
}
