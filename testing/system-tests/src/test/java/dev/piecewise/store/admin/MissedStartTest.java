package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.server.generation.PeerStarts;
import dev.piecewise.store.server.witness.WitnessFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /** B470. */
  @Test
  void soDoesAPeerThatHasSeenALaterStartToo() throws Exception {
    DiskMark clone = cloneMark();
    try (var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1")) {
      set(cluster, ORIGINAL, "k", "saved");
      cluster.await("its start is seen", _ -> !seenByObserver(cluster).isEmpty());
      cluster.kill(ORIGINAL);
      String founding = LocalCluster.in(new ClusterFolder(dir)).config().founding().id();
      new WitnessFolder(cluster.witness(), founding).carry(clone, 0, 0);
      cluster.await("the clone's is too", _ -> seenByObserver(cluster).contains(clone.serial()));
      Scenes.unmount(cluster.witness());

      cluster.start(ORIGINAL);
      awaitRefill(cluster);
    }
  }

  /** B471. */
  @Test
  void aPeerShowsThatToAFolderWhichWasCopied() throws Exception {
    try (var cluster = startAndLoseTheShare()) {
      cluster.kill(ORIGINAL);
      observeAClone(cluster);
      Path former = Files.move(cluster.data(ORIGINAL), dir.resolve("former"));
      DurabilityTest.copy(former, cluster.data(ORIGINAL));

      cluster.start(ORIGINAL);
      awaitRefill(cluster);
    }
  }

  /** The witness has no such start, as when the peer's folder is from a copy of the cluster. */
  @Test
  void aProcessThatHasReadTheWitnessWaitsForItAgainAfterAReport() throws Exception {
    DiskMark clone = cloneMark();
    try (var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1")) {
      set(cluster, ORIGINAL, "k", "saved");
      cluster.await("its start is seen", _ -> !seenByObserver(cluster).isEmpty());
      // A later read has ended once it has stored another node's next start.
      long before = System.currentTimeMillis();
      cluster.kill(1);
      cluster.start(1);
      cluster.await(
          "it has read the witness since",
          _ ->
              new PeerStarts(cluster.data(ORIGINAL))
                  .serialsOf(1, 0).stream().anyMatch(it -> it >= before));
      Scenes.unmount(cluster.witness());
      cluster.kill(OBSERVER);
      Files.delete(cluster.data(OBSERVER).resolve("peer-starts"));
      startObserverWith(clone, cluster);

      cluster.await("it is told", _ -> cluster.log(ORIGINAL).contains("a peer has seen another"));
      assertThat(cluster.run("witness", dir.resolve("next"), "--timeout=10s").err())
          .contains("clones may have replaced node 0");
      Scenes.assertNeverAnswers(cluster.connect(ORIGINAL), "k");
      Scenes.mount(cluster.witness());
      assertHolds(cluster, ORIGINAL, "k", "saved");
      assertThat(cluster.log(ORIGINAL)).doesNotContain("so the disk is old");
    }
  }

  private static List<Long> seenByObserver(TestCluster cluster) {
    return new PeerStarts(cluster.data(OBSERVER)).serialsOf(ORIGINAL, 0);
  }

  private TestCluster startAndLoseTheShare() throws IOException {
    var cluster = TestCluster.start(dir, 3, 1, "--coordinators=1");
    set(cluster, ORIGINAL, "k", "saved");
    Scenes.unmount(cluster.witness());
    return cluster;
  }

  private static void observeAClone(TestCluster cluster) throws IOException {
    cluster.kill(OBSERVER);
    startObserverWith(cloneMark(), cluster);
  }

  private static void startObserverWith(DiskMark clone, TestCluster cluster) throws IOException {
    var seen = new PeerStarts(cluster.data(OBSERVER));
    seen.note(clone, 0);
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
