package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.filesIn;
import static dev.piecewise.store.admin.Scenes.latestIndexIn;
import static dev.piecewise.store.admin.Scenes.nodesThat;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.witness.WitnessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What an operator sees of the witness: when it is there, away, hung, replaced, moved or copied.
 */
class WitnessTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  @TempDir Path dir;
  @TempDir Path attic;

  @Test
  void aRestartOfAllWaitsForAWitnessThatIsAwayAndNothingElseDoes() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      Scenes.unmount(cluster.witness());
      cluster.await("it is missed", it -> it.witness().state() == WitnessStatus.State.OUT_OF_REACH);
      assertThat(cluster.run("status").out()).contains("is out of reach", "`witness FOLDER`");
      cluster.kill(1);
      cluster.start(1);
      cluster.awaitHealthy();
      set(cluster, 1, "k", "saved");

      for (int stop = 0; stop < 2; stop++) {
        ALL.forEach(cluster::terminate);
        ALL.forEach(cluster::start);
      }
      Status status = awaitWaiting(cluster);
      assertThat(status.ownerOf(0).diagnosis().cure()).contains("`resume`");
      assertNeverAnswers(cluster.connect(0), "k");

      Scenes.mount(cluster.witness());
      assertHolds(cluster, 0, "k", "saved");
      cluster.await("it is back", it -> it.witness().state() == WitnessStatus.State.OK);
    }
  }

  @Test
  void anErasedWitnessIsNotMadeAnewButResumeAndTheVerbMendIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, "--coordinators=1")) {
      set(cluster, 0, "k", "saved");
      cluster.killAll();
      Folders.erase(cluster.witness());
      ALL.forEach(cluster::start);
      awaitWaiting(cluster);
      assertThat(cluster.witness()).doesNotExist();
      assertThat(cluster.run("witness", cluster.witness()).err()).contains("run resume first");

      assertThat(cluster.run("resume").succeeds().out())
          .contains("Resumed nodes 0, 1 and 2", "No answer came from node 3", "Every shard serves");
      assertHolds(cluster, 0, "k", "saved");
      cluster.run("witness", cluster.witness()).succeeds();
      cluster.await("it is back", it -> it.witness().state() == WitnessStatus.State.OK);

      restartAll(cluster);
      assertHolds(cluster, 0, "k", "saved");
    }
  }

  @Test
  void aWitnessFromBeforeARecoveryIsNotNamedAgainUntilItIsErased() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 3, 1)) {
      Path earlier = dir.resolve("earlier");
      cluster.killAll();
      DurabilityTest.copy(cluster.witness(), earlier);
      Folders.erase(cluster.data(0));
      Folders.erase(cluster.data(1));
      ALL.forEach(cluster::start);
      cluster.run("recover", "--accept-data-loss").succeeds();
      cluster.awaitHealthy();

      Files.move(cluster.witness(), dir.resolve("later"));
      Files.move(earlier, cluster.witness());
      cluster.run("witness", cluster.witness()).isRefused("of another generation");

      Folders.erase(cluster.witness());
      cluster.run("witness", cluster.witness()).succeeds();
      cluster.await("it is back", it -> it.witness().state() == WitnessStatus.State.OK);
    }
  }

  @Test
  void withoutAWitnessEachRestartOfAllWaitsForResumeUntilOneIsNamed() throws Exception {
    int port = Ports.freeFor(ALL.size());
    var members = ALL.stream().map(id -> Ports.member(id, port, false)).toList();
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null))) {
      ALL.forEach(node -> nodes.foundWith("none", node).succeeds());
      nodes.restartAll();
      assertThat(nodes.call(0, "SET", "k", "saved")).isEqualTo(new Reply.Status("OK"));
      assertThat(nodes.status().witness().state()).isEqualTo(WitnessStatus.State.NONE);

      for (int round = 0; round < 2; round++) {
        nodes.restartAll();
        assertThat(nodesThat(Status.Node::waiting, nodes.status())).isEqualTo(ALL);
        assertThat(nodes.run(0, "resume", "--json").succeeds().json().get("resumed")).hasSize(3);
        assertThat(nodes.call(0, "GET", "k")).isEqualTo(new Reply.Bulk("saved"));
      }

      nodes.run(0, "witness", nodes.data(1).resolve("witness")).isRefused("go back with it");
      nodes.run(0, "witness", nodes.witness()).succeeds();
      nodes.run(0, "witness", nodes.witness()).succeeds();
      nodes.restartAll();
      assertThat(nodes.call(0, "GET", "k")).isEqualTo(new Reply.Bulk("saved"));
    }
  }

  @Test
  void aWitnessThatHangsStopsOnlyChangesAndCanBeReplaced() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2);
        var load = new Background(cluster)) {
      hang(cluster.witness());
      cluster.await("it is missed", it -> it.witness().state() == WitnessStatus.State.OUT_OF_REACH);
      load.awaitCommits();
      assertThat(cluster.run("split", 0, "--timeout=3s").exitCode()).isNotEqualTo(Exit.HELD);
      assertThat(cluster.status().shards()).hasSize(2);

      cluster.run("witness", attic.resolve("next")).succeeds();
      cluster.run("split", 1).succeeds();
      cluster.killAll();
      cluster.run("up").succeeds();
      assertThat(cluster.status().witness().folder()).isEqualTo(attic.resolve("next").toString());
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /** The old disks know only the first witness, whose last record they had come close to. */
  @Test
  void disksFromBeforeAChangeOfWitnessDoNotServeByTheFormerOne() throws Exception {
    assertOldDisksDoNotServeAfter((cluster, next) -> cluster.run("witness", next).succeeds());
  }

  /** B208. */
  @Test
  void norAfterTwoChangesAndARestart() throws Exception {
    assertOldDisksDoNotServeAfter(
        (cluster, next) -> {
          cluster.run("witness", dir.resolve("second")).succeeds();
          cluster.run("witness", next).succeeds();
          restartAll(cluster);
        });
  }

  /** B208. */
  @Test
  void norAfterARecoveryThatNamesAnother() throws Exception {
    assertOldDisksDoNotServeAfter(
        (cluster, next) ->
            cluster.run("recover", "--witness", next, "--accept-data-loss").succeeds());
  }

  /** B371. */
  @Test
  void aNewWitnessVouchesForEveryDiskOnceItIsNamed() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      set(cluster, 0, "k", "saved");
      Scenes.unmount(cluster.witness());
      cluster.run("witness", dir.resolve("next")).succeeds();
      cluster.killAll();
      for (int node : ALL) {
        assertThat(dir.resolve("next"))
            .isDirectoryContaining("glob:**-%08x-*.start".formatted(node));
      }

      ALL.forEach(cluster::start);
      assertHolds(cluster, 0, "k", "saved");
    }
  }

  @Test
  void aFormerWitnessThatIsGoneForGoodCanBeForgotten() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      Scenes.unmount(cluster.witness());
      cluster.run("witness", dir.resolve("next")).succeeds();
      cluster.await("it is missed", it -> !it.witness().former().isEmpty());
      assertThat(cluster.run("status").out()).contains("former witness " + cluster.witness());
      cluster.run("witness", dir.resolve("next"), "--forget-former").succeeds();
      cluster.await("it is forgotten", it -> it.witness().former().isEmpty());
    }
  }

  /** The change is made while the first witness is away, and the snapshots are of that time. */
  private void assertOldDisksDoNotServeAfter(BiConsumer<TestCluster, Path> change)
      throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      Path next = dir.resolve("next");
      set(cluster, 0, "k", "old");
      Scenes.unmount(cluster.witness());
      ALL.forEach(cluster::pause);
      backups.take(ALL);
      ALL.forEach(cluster::resume);
      // On a slow machine the pause is long enough to need this.
      cluster.run("resume").succeeds();
      change.accept(cluster, next);
      set(cluster, 0, "k", "new");
      long written = latestIndexIn(next);
      cluster.await("the former witness is missed", it -> !it.witness().former().isEmpty());

      Scenes.mount(cluster.witness());
      cluster.await(
          "the former witness is told",
          it -> it.witness().state() == WitnessStatus.State.OK && it.witness().former().isEmpty());
      // Snapshots that are newer than the last record pass, by the first limit of the promises.
      cluster.await("later marks are on record", _ -> latestIndexIn(next) > written + 5);
      cluster.killAll();
      backups.putBack(ALL);
      ALL.forEach(cluster::start);
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  @Test
  void aLocalClusterCanBeMovedAndItsCopyLeavesItsWitnessAlone() throws Exception {
    Path moved = attic.resolve("moved");
    Path copy = attic.resolve("copy");
    try (var cluster = TestCluster.start(dir.resolve("first"), 3, 1)) {
      set(cluster, 0, "k", "saved");
    }
    Files.move(dir.resolve("first"), moved);
    DurabilityTest.copy(moved, copy);
    List<Path> before = filesIn(moved.resolve("witness"));

    try {
      ALL.forEach(node -> Verb.run("start", "--dir", copy, node).succeeds());
      Verb.run("recover", "--dir", copy, "--accept-data-loss").succeeds();
      Verb.run("split", "--dir", copy, 0).succeeds();
    } finally {
      Verb.run("down", "--dir", copy);
    }
    assertThat(filesIn(moved.resolve("witness"))).isEqualTo(before);

    try (var cluster = TestCluster.start(moved, 3, 1)) {
      assertHolds(cluster, 0, "k", "saved");
      assertThat(cluster.status().witness().folder()).isEqualTo(cluster.witness().toString());
      cluster.run("witness", copy.resolve("witness")).isRefused("already the witness of a cluster");
    }
  }

  private static void restartAll(TestCluster cluster) {
    cluster.killAll();
    ALL.forEach(cluster::start);
  }

  private static Status awaitWaiting(TestCluster cluster) {
    return cluster.await("all wait", it -> nodesThat(Status.Node::waiting, it).equals(ALL));
  }

  /** The latest file becomes a pipe that nobody writes, so whoever opens it blocks for ever. */
  private static void hang(Path witness) throws Exception {
    String founding = filesIn(witness).getFirst().getFileName().toString().substring(0, 16);
    Path pipe = witness.resolve(new WitnessFile.Name(founding, 0, 1L << 60).toString());
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
  }
}
