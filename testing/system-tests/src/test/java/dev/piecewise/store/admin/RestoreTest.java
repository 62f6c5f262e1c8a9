package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.assertAllRead;
import static dev.piecewise.store.admin.PlacementTest.insist;
import static dev.piecewise.store.admin.PlacementTest.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.shard.Resharding;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups come back, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreTest {
  private static final String[] STILL = {"--no-balance", "--repair-after=3600"};

  private static final String ON_SHARD_0 = "b";
  private static final String ON_SHARD_1 = "a";

  @TempDir Path dir;
  @TempDir Path backups;

  /** If the witness goes back too, the cluster starts unattended, and in the same generation. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aDiskFromTheHistoryBeforeARestoreCatchesUp(boolean allRestart, boolean witnessToo)
      throws Exception {
    List<Integer> all = List.of(0, 1, 2, 3);
    try (var cluster = TestCluster.start(dir, all.size(), 1, STILL)) {
      backUp(cluster, "monday", all);
      startAll(cluster);
      cluster.run("move", 0, "--to", "1,2,3").succeeds();
      cluster.run("split", 0).succeeds();
      set(cluster, "tuesday");
      backUp(cluster, "tuesday", all);
      for (int node : all) {
        Snapshot.putBack(backups.resolve("monday-" + node), cluster.data(node));
      }
      if (witnessToo) {
        putBackWitness(cluster, "monday");
      } else {
        all.forEach(cluster::start);
        assertRefuses(cluster, "GET", ON_SHARD_0);
        recover(cluster);
      }
      startAll(cluster);
      write(cluster, 0);

      (allRestart ? all : List.of(2)).forEach(cluster::kill);
      Snapshot.putBack(backups.resolve("tuesday-2"), cluster.data(2));
      startAll(cluster);
      assertThat(cluster.status().shards())
          .singleElement()
          .matches(it -> it.replicas().contains(0));
      cluster.kill(0);
      assertAllRead(cluster, 2);
    }
  }

  @Test
  void disksFromEitherSideOfATransactionServeOnlyOnAnOperatorsWord() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, STILL)) {
      putBackShardZeroAlone(cluster);
      try (var client = cluster.connect(0)) {
        for (Instant end = Instant.now().plusSeconds(5); Instant.now().isBefore(end); ) {
          assertThat(client.call("MGET", ON_SHARD_0, ON_SHARD_1)).matches(Reply::asksAgain);
        }
      }
      assertThat(cluster.run("status").out()).contains("the disks are from different moments");

      // A key of shard 0 that no attempt in doubt holds.
      try (var watcher = cluster.connect(0)) {
        assertThat(insist(watcher, "WATCH", "{b}free")).isEqualTo(new Reply.Status("OK"));
        assertThat(recover(cluster).out())
            .contains("Shard 1 restarts", "half applied, since shards [0] have lost their parts");
        watcher.call("MULTI");
        watcher.call("SET", "{b}free", "unprotected");
        assertThat(watcher.call("EXEC")).matches(it -> it instanceof Reply.Nil || it.asksAgain());
      }
      cluster.killAll();
      startAll(cluster);
    }
  }

  @Test
  void aSplitWaitsForThatRecoveryAndNoWatchOutlivesTheLossInItsChild() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, STILL)) {
      putBackShardZeroAlone(cluster);
      assertThat(cluster.run("split", 0, "--at", 1, "--timeout=8s").exitCode())
          .isEqualTo(Exit.INCONCLUSIVE);
      cluster.await(
          "the split waits", _ -> cluster.marks("split waits for an unchecked shard", 0, 1, 2) > 0);

      try (var watcher = cluster.connect(0)) {
        assertThat(insist(watcher, "WATCH", "{b}free")).isEqualTo(new Reply.Status("OK"));
        assertThat(recover(cluster).out())
            .containsPattern("since shards \\[0(, 2)?] have lost their parts")
            .contains("in slots 0-8191 of shard 0");
        cluster.run("split", 0, "--at", 1).succeeds();
        watcher.call("MULTI");
        watcher.call("SET", "{b}free", "unprotected");
        assertThat(watcher.call("EXEC")).matches(it -> it instanceof Reply.Nil || it.asksAgain());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoDisksThatGoBackWhileTheOtherShardKeepsRunning(boolean paused) throws Exception {
    List<Integer> first = List.of(0, 1, 2);
    List<Integer> second = List.of(3, 4, 5);
    try (var cluster = TestCluster.start(dir, 6, 2, STILL)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      setBoth(cluster, "before");
      backUp(cluster, "before", first);
      startAll(cluster);
      setBoth(cluster, "after");
      first.forEach(cluster::kill);
      for (int node : first) {
        Snapshot.putBack(backups.resolve("before-" + node), cluster.data(node));
      }
      putBackWitness(cluster, "before");
      if (paused) {
        second.forEach(cluster::pause);
      }
      first.forEach(cluster::start);
      if (paused) {
        cluster.await("shard 0 goes on alone", it -> it.ownerOf(0).leader() != null);
        second.forEach(cluster::resume);
        assertRefuses(cluster, "MGET", ON_SHARD_0, ON_SHARD_1);
        cluster.await("shard 0 has stopped", it -> it.ownerOf(0).leader() == null);
      }
      assertRefuses(cluster, "GET", ON_SHARD_0);
      assertThat(cluster.run("status").out()).contains("the disks are from different moments");
      assertThat(recover(cluster).out()).contains("Shard 0 restarts", "latest writes may be lost");
      cluster.killAll();
      startAll(cluster);
    }
  }

  private static void assertRefuses(TestCluster cluster, String... command) throws IOException {
    try (var client = cluster.connect(0)) {
      for (Instant end = Instant.now().plusSeconds(8); Instant.now().isBefore(end); ) {
        assertThat(client.call(command)).matches(Reply::asksAgain);
      }
    }
  }

  private void putBackShardZeroAlone(TestCluster cluster) throws Exception {
    cluster.run("move", 0, "--to", "0,1,2").succeeds();
    cluster.run("move", 1, "--to", "3,4,5").succeeds();
    setBoth(cluster, "before");
    backUp(cluster, "before", List.of(0, 1, 2));
    startAll(cluster);
    setBoth(cluster, "after");
    cluster.killAll();
    startAll(cluster);
    cluster.killAll();
    for (int node : List.of(0, 1, 2)) {
      Snapshot.putBack(backups.resolve("before-" + node), cluster.data(node));
    }
    putBackWitness(cluster, "before");
    IntStream.range(0, 6).forEach(cluster::start);
    assertRefuses(cluster, "MGET", ON_SHARD_0, ON_SHARD_1);
    // The other disks are well ahead of that witness.
    cluster.run("resume").succeeds();

    cluster.await("shard 0 serves", it -> it.shards().getFirst().leader() != null);
  }

  /** The second transaction waits for the first, so that one's decision is in both logs. */
  private static void setBoth(TestCluster cluster, String value) throws IOException {
    try (var client = cluster.connect(0)) {
      for (int time = 0; time < 2; time++) {
        assertThat(insist(client, "MSET", ON_SHARD_0, value, ON_SHARD_1, value))
            .isEqualTo(new Reply.Status("OK"));
      }
    }
  }

  @Test
  void copiesOfMostFoldersServeOnlyOnAnOperatorsWord() throws Exception {
    List<Integer> all = List.of(0, 1, 2);
    try (var cluster = TestCluster.start(dir, all.size(), 1, STILL)) {
      write(cluster, 0);
      backUp(cluster, "monday", all);
      for (int node : List.of(0, 1)) {
        Folders.erase(cluster.data(node));
        DurabilityTest.copy(backups.resolve("monday-" + node), cluster.data(node));
      }
      all.forEach(cluster::start);
      try (var client = cluster.connect(2)) {
        for (Instant end = Instant.now().plusSeconds(8); Instant.now().isBefore(end); ) {
          assertThat(client.call("GET", "key0")).matches(Reply::asksAgain);
        }
      }
      assertThat(cluster.run("status").out())
          .contains("odes 0 and 1 are on a copied folder", "`recover --accept-data-loss`");

      recover(cluster);
      assertAllRead(cluster, 0);
      cluster.awaitHealthy();
      cluster.killAll();
      startAll(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerReplicaStaysWhileItMayBeTheLastCopy(boolean othersReturnEmpty) throws Exception {
    List<Integer> present = List.of(3, 4, 5);
    try (var cluster = TestCluster.start(dir, 6, 1, STILL)) {
      write(cluster, 0);
      cluster.awaitHealthy();
      Scenes.awaitWritesOn(cluster, 0);
      backUp(cluster, "before", List.of(0));
      startAll(cluster);
      cluster.run("move", 0, "--to", "3,4,5").succeeds();
      cluster.await(
          "the others have erased theirs", _ -> cluster.marks("replica erased", 1, 2) == 2);
      cluster.kill(0);
      for (int node : present) {
        cluster.kill(node);
        Folders.erase(cluster.data(node));
      }
      Snapshot.putBack(backups.resolve("before-0"), cluster.data(0));
      cluster.start(0);
      if (othersReturnEmpty) {
        present.forEach(cluster::start);
      }
      cluster.await("node 0 has caught up", it -> it.nodes().getFirst().state() == Life.UP);

      Verb recovery = othersReturnEmpty ? recover(cluster) : recover(cluster, "--lost", "3,4,5");
      assertThat(recovery.out())
          .contains("Shard 0 restarts from node 0", "latest writes may be lost");
      assertAllRead(cluster, 1);
      cluster.awaitHealthy();
    }
  }

  /** The two have most of the directory, in an era that the backup knows nothing of. */
  @Test
  void nodesThatARecoveryHasGivenUpDoNotOverruleItWhenTheyWake() throws Exception {
    List<Integer> all = List.of(0, 1, 2);
    try (var cluster = TestCluster.start(dir, all.size(), 1, STILL)) {
      backUp(cluster, "monday", all);
      startAll(cluster);
      cluster.kill(2);
      cluster.await("the others serve", it -> it.shards().getFirst().leader() != null);
      set(cluster, "tuesday");
      List.of(0, 1).forEach(cluster::pause);
      Snapshot.putBack(backups.resolve("monday-2"), cluster.data(2));
      cluster.start(2);
      recover(cluster, "--lost", "0,1");
      write(cluster, 2);

      List.of(0, 1).forEach(cluster::resume);

      cluster.await("the two have stopped", _ -> !cluster.runs(0) && !cluster.runs(1));
      assertAllRead(cluster, 2);
    }
  }

  /** Only node 3's table is left of the first child, so the cluster needs no recovery. */
  @Test
  void aNewChildNeverMeetsTheTableOfAForgottenOne() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, "--no-balance", "--save-every=2")) {
      backUp(cluster, "monday", List.of(0, 1, 2, 3));
      startAll(cluster);
      cluster.run("split", 0).succeeds();
      cluster.run("move", 1, "--to", "1,2,3").succeeds();
      write(cluster, 0);
      cluster.killAll();
      for (int node : List.of(0, 1, 2)) {
        Snapshot.putBack(backups.resolve("monday-" + node), cluster.data(node));
      }
      Folders.erase(cluster.data(3).resolve("log"));
      DurabilityTest.copy(backups.resolve("monday-3/log"), cluster.data(3).resolve("log"));
      putBackWitness(cluster, "monday");
      startAll(cluster);
      write(cluster, 0);

      cluster.run("split", 0).succeeds();

      int child =
          cluster.await("the split shows", it -> it.shards().size() == 2).shards().getLast().id();
      assertThat(child).isGreaterThanOrEqualTo(Resharding.FIRST_UNRELATED_CHILD);
      cluster.run("move", child, "--to", "1,2,3").succeeds();
      assertAllRead(cluster, 3);
    }
  }

  private void backUp(TestCluster cluster, String name, List<Integer> nodes) throws IOException {
    nodes.forEach(cluster::kill);
    for (int node : nodes) {
      DurabilityTest.copy(cluster.data(node), backups.resolve(name + "-" + node));
    }
    if (nodes.containsAll(List.of(0, 1, 2))) {
      cluster.pauseWitness(0);
      DurabilityTest.copy(cluster.witnessData(0), backups.resolve(name + "-witness"));
      cluster.resumeWitness(0);
    }
  }

  /** Disk marks then show nothing, as after snapshots from a cluster's last second. */
  private void putBackWitness(TestCluster cluster, String name) throws IOException {
    cluster.killWitness(0);
    Snapshot.putBack(backups.resolve(name + "-witness"), cluster.witnessData(0));
    cluster.startWitness(0);
  }

  private static void startAll(TestCluster cluster) {
    cluster.run("up").succeeds();
    cluster.await(
        "every node is up",
        it -> it.allHealthy() && it.nodes().stream().allMatch(node -> node.state() == Life.UP));
  }

  private static void set(TestCluster cluster, String key) throws IOException {
    try (var client = cluster.connect(0)) {
      assertThat(insist(client, "SET", key, "1")).isEqualTo(new Reply.Status("OK"));
    }
  }

  private static Verb recover(TestCluster cluster, Object... flags) {
    return cluster.run("recover", "--accept-data-loss", "--timeout", "90s", flags).succeeds();
  }
}
