package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B236: a record that had stopped vouches for no disk, and a silent directory does not stop it. */
class StaleRecordTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  /** A running node makes a mark each second, and three make a record stale. */
  private static final Duration SEVERAL_MARKS = Duration.ofSeconds(8);

  @TempDir Path dir;
  @TempDir Path attic;

  @Test
  void disksFromAnOutageOfTheShareWaitForResume() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      Scenes.unmount(cluster.witness());
      Thread.sleep(SEVERAL_MARKS);
      ALL.forEach(cluster::pause);
      backups.take(ALL);
      ALL.forEach(cluster::resume);
      set(cluster, 0, "k", "new");
      cluster.killAll();
      backups.putBack(ALL);
      Scenes.mount(cluster.witness());

      ALL.forEach(cluster::start);
      assertNeverAnswers(cluster.connect(0), "k");
      Status status =
          cluster.await(
              "all wait",
              it ->
                  String.valueOf(it.witness().reason())
                      .contains("0, 1 and 2, the record had stopped"));
      assertThat(status.ownerOf(0).diagnosis().cure())
          .contains("`resume`")
          .doesNotContain("witness back");

      cluster.run("resume").succeeds();
      assertHolds(cluster, 0, "k", "old");
    }
  }

  /** B208. The former witness returns only together with the old disks. */
  @Test
  void aFormerWitnessThatWasNeverToldConfirmsNoDisk() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      Scenes.unmount(cluster.witness());
      Thread.sleep(SEVERAL_MARKS);
      cluster.pause(0);
      backups.take(List.of(0));
      cluster.resume(0);
      // On a slow machine the pause is long enough to need this.
      cluster.run("resume").succeeds();
      cluster.run("witness", dir.resolve("next")).succeeds();
      set(cluster, 0, "k", "new");
      cluster.killAll();
      backups.putBack(List.of(0));
      Scenes.mount(cluster.witness());

      cluster.start(0);
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  @Test
  void aPowerCutAfterAnOutageOfTheDirectoryHealsUnattended() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      List.of(1, 2).forEach(cluster::kill);
      Thread.sleep(SEVERAL_MARKS);
      cluster.kill(0);

      for (int node : ALL) {
        reboot(cluster, node);
      }
      assertHolds(cluster, 0, "k", "saved");
      assertThat(cluster.marks("lease outwaited", 0, 1, 2)).isEqualTo(3);
    }
  }

  @Test
  void peersThatKeptRunningVouchForANodeWhileTheShareIsOut() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      Scenes.unmount(cluster.witness());
      cluster.kill(2);

      reboot(cluster, 2);
      cluster.await("it is up", it -> it.nodes().getLast().state() == Status.Life.UP);
      assertHolds(cluster, 2, "k", "saved");
    }
  }

  @Test
  void oneDiskWithAStaleRecordStopsNoElection() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--demote-after=0")) {
      set(cluster, 0, "k", "saved");
      List.of(0, 1).forEach(cluster::kill);
      Scenes.unmount(cluster.witness());
      Thread.sleep(SEVERAL_MARKS);
      cluster.kill(2);
      Scenes.mount(cluster.witness());

      ALL.forEach(cluster::start);
      assertHolds(cluster, 2, "k", "saved");
      assertThat(cluster.marks("stale record found", 2)).isPositive();
    }
  }

  private static void reboot(TestCluster cluster, int node) throws IOException {
    Files.writeString(cluster.data(node).resolve("running"), "an earlier boot");
    cluster.start(node);
  }
}
