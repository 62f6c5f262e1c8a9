package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.RunFile;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B236: witnesses that lack a disk's last marks cannot vouch for it. */
class StaleRecordTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  /** A running node makes a mark each second, and two make a record stale. */
  private static final Duration SEVERAL_MARKS = Duration.ofSeconds(5);

  @TempDir Path dir;
  @TempDir Path attic;

  @Test
  void disksThatAreWellAheadOfTheWitnessWaitForResume() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      copyTheWitnessAndRunOn(cluster);
      ALL.forEach(cluster::pause);
      backups.take(ALL);
      ALL.forEach(cluster::resume);
      set(cluster, 0, "k", "new");
      cluster.killNodes();
      backups.putBack(ALL);
      putTheWitnessBack(cluster);
      ALL.forEach(cluster::start);

      Status status =
          cluster.await(
              "all wait for resume",
              it ->
                  Scenes.nodesThat(Status.Node::waiting, it).equals(ALL)
                      && it.ownerOf(0).diagnosis() != null
                      && it.ownerOf(0).diagnosis().cure().contains("`resume`"));
      assertNeverAnswers(cluster.connect(0), "k");
      assertThat(status.ownerOf(0).diagnosis().cure()).contains("record had stopped", "`resume`");

      cluster.run("resume").succeeds();
      assertHolds(cluster, 0, "k", "old");
    }
  }

  /** B208. The former witness returns only together with the old disk. */
  @Test
  void aFormerWitnessThatWasNeverToldConfirmsNoDisk() throws Exception {
    var members = List.of(Ports.member(0, Ports.freeFor(1), false));
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null));
        var next = new SeparateWitnesses(dir.resolve("next"), SeparateWitnesses.freeAddresses(1))) {
      var backups = new Backups(attic, nodes::data);
      nodes.found(0);
      nodes.restartAll();
      assertThat(nodes.call(0, "SET", "k", "old")).isEqualTo(new Reply.Status("OK"));
      nodes.witnesses().kill(0);
      next.start(0);
      Verb.run(
              "witness",
              "reset",
              next.list(),
              "--old-are-off",
              "--connect",
              members.getFirst().client())
          .succeeds();
      nodes.awaitAllUp();
      Thread.sleep(SEVERAL_MARKS);
      nodes.pause(0);
      backups.take(List.of(0));
      nodes.resume(0);
      assertThat(nodes.call(0, "SET", "k", "new")).isEqualTo(new Reply.Status("OK"));
      nodes.killAll();
      next.kill(0);

      backups.putBack(List.of(0));
      nodes.witnesses().start(0);
      nodes.restartAll();
      Thread.sleep(LeaseTimes.SILENCE);

      assertNeverAnswers(nodes.connect(0), "k");
    }
  }

  @Test
  void aPowerCutAfterAnOutageOfTheDirectoryHealsUnattended() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      List.of(1, 2).forEach(cluster::kill);
      Thread.sleep(SEVERAL_MARKS);
      cluster.killAll();
      for (int node : ALL) {
        Files.delete(RunFile.pathFor(cluster.data(node)));
        cluster.start(node);
      }
      assertHolds(cluster, 0, "k", "saved");
      cluster.awaitMark("disk judged current", 0, 1, 2);
      assertThat(cluster.marks("disk judged current", 0, 1, 2)).isEqualTo(3);
    }
  }

  @Test
  void peersThatKeptRunningVouchForANodeThatTheWitnessCannot() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      copyTheWitnessAndRunOn(cluster);
      cluster.kill(2);
      putTheWitnessBack(cluster);
      cluster.start(2);
      cluster.await("it is up", it -> it.nodes().getLast().state() == Status.Life.UP);
      assertHolds(cluster, 2, "k", "saved");
      cluster.awaitMark("unvouched disk found", 2);
    }
  }

  @Test
  void oneDiskWithAStaleRecordStopsNoElection() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--demote-after=0")) {
      set(cluster, 0, "k", "saved");
      List.of(0, 1).forEach(cluster::kill);
      copyTheWitnessAndRunOn(cluster);
      cluster.kill(2);
      putTheWitnessBack(cluster);

      ALL.forEach(cluster::start);
      assertHolds(cluster, 2, "k", "saved");
      cluster.awaitMark("unvouched disk found", 2);
    }
  }

  private void copyTheWitnessAndRunOn(TestCluster cluster) throws Exception {
    cluster.pauseWitness(0);
    DurabilityTest.copy(cluster.witnessData(0), attic.resolve("witness"));
    cluster.resumeWitness(0);
    Thread.sleep(SEVERAL_MARKS);
  }

  private void putTheWitnessBack(TestCluster cluster) throws IOException {
    cluster.killWitness(0);
    Folders.erase(cluster.witnessData(0));
    DurabilityTest.copy(attic.resolve("witness"), cluster.witnessData(0));
    cluster.startWitness(0);
  }
}
