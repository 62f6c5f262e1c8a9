package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.assertAllRead;
import static dev.piecewise.store.admin.PlacementTest.insist;
import static dev.piecewise.store.admin.PlacementTest.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.recovery.RecoveryState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One command brings a cluster back after machines or disks are lost, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class RecoverTest {
  private static final String[] STILL = {"--no-balance", "--repair-after=3600"};

  @TempDir Path dir;
  @TempDir Path backups;

  @Test
  void oneMachineIsLostAndAnotherHasRestarted() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      write(cluster, 0);
      cluster.kill(2);
      cluster.kill(1);
      cluster.start(1);
      try (var client = cluster.connect(0)) {
        assertThat(client.call("GET", "key0")).matches(Reply::asksAgain);
      }
      assertThat(cluster.status().nodes().get(1).state()).isEqualTo(Life.RECOVERING);

      cluster.run("recover", "--lost", 2).isRefused("--accept-data-loss");
      cluster.run("recover", "--lost", "1,2", "--accept-data-loss").isRefused("node 1 answers");
      assertThat(cluster.status().count(Health.UNAVAILABLE)).isEqualTo(2);
      assertThat(recover(cluster, "--lost", 2).out()).contains("nothing is lost");
      assertAllRead(cluster, 0);
      assertThat(recover(cluster, "--lost", 2, "--json").json().get("forced")).isEmpty();

      cluster.run("start", 2).isRefused("removed");
      cluster.run("add", 1).succeeds();
      cluster.await("both are repaired", it -> it.heldBy(3) == 2 && it.allHealthy());
    }
  }

  @Test
  void aDirectoryThatHasLostItsLastChangesLearnsThemFromTheHosts() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 1, STILL)) {
      write(cluster, 0);
      cluster.kill(2);
      cluster.run("move", 0, "--to", "3,4,0").succeeds();
      for (int node : List.of(0, 1)) {
        cluster.kill(node);
        Folders.erase(cluster.data(node));
      }
      List.of(0, 1, 2).forEach(cluster::start);
      recover(cluster);
      assertThat(LocalCluster.in(new ClusterFolder(dir)).survey().atlas().epoch())
          .as("above the epoch of any order that was lost")
          .isGreaterThan(1_000_000);

      cluster.run("move", 0, "--to", "3,4,1", "--timeout", "60s").succeeds();
      assertAllRead(cluster, 3);
    }
  }

  @Test
  void nothingIsForcedWhileNodesThatMayKnowBetterAreAway() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, STILL)) {
      write(cluster, 0);
      cluster.kill(2);
      cluster.run("move", 0, "--to", "3,4,5").succeeds();
      List.of(0, 1, 3, 4, 5).forEach(cluster::kill);
      for (int node : List.of(0, 1)) {
        Folders.erase(cluster.data(node));
        cluster.start(node);
      }
      cluster.start(2);
      cluster.run("recover", "--accept-data-loss").isRefused("nodes [3, 4, 5] do not answer");

      // Pinning the shard to its old nodes would give an epoch a second meaning.
      assertThat(cluster.run("move", 0, "--to", "0,1,2", "--timeout", "8s").exitCode())
          .isEqualTo(3);
      List.of(3, 4, 5).forEach(cluster::start);
      recover(cluster);
      cluster.run("move", 0, "--to", "3,4,1", "--timeout", "60s").succeeds();
      assertAllRead(cluster, 2);
    }
  }

  @Test
  void aFolderFromTheAbandonedHistoryIsReplacedAndLosesNoLaterWrite() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--save-every=20")) {
      cluster.kill(2);
      try (var client = cluster.connect(0)) {
        for (int key = 0; key < 100; key++) {
          insist(client, "SET", "abandoned" + key, "1");
        }
      }
      cluster.killAll();
      DurabilityTest.copy(cluster.data(0), backups.resolve("node-0"));
      Folders.erase(cluster.data(0));
      Folders.erase(cluster.data(1));
      List.of(0, 1, 2).forEach(cluster::start);
      assertThat(recover(cluster).out()).contains("latest writes may be lost");
      write(cluster, 2);
      cluster.awaitHealthy();

      cluster.kill(0);
      Snapshot.putBack(backups.resolve("node-0"), cluster.data(0));
      cluster.start(0);
      awaitLeader(cluster, 0);
      assertAllRead(cluster, 0);
    }
  }

  @Test
  void tablesThatOutliveTheirLogsAreKeptAndSoAreLaterWrites() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--save-every=1")) {
      cluster.kill(2);
      try (var client = cluster.connect(0)) {
        for (int key = 0; key < 100; key++) {
          insist(client, "SET", "key" + key, "earlier");
        }
      }
      awaitSavedTables(cluster, List.of(0, 1));
      cluster.killAll();
      Folders.erase(cluster.data(0).resolve("log"));
      Folders.erase(cluster.data(1).resolve("log"));
      List.of(0, 1, 2).forEach(cluster::start);
      assertThat(recover(cluster).out()).containsPattern("Shard 0 restarts from node [01],");
      write(cluster, 2);
      awaitLeader(cluster, 0);
      assertAllRead(cluster, 0);
    }
  }

  @Test
  void theDirectoryAndAShardLoseEveryReplica() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, STILL)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,2,1").succeeds();
      cluster.awaitErasures();
      // Only a leader is sure to have a write.
      cluster.await("node 3 leads", it -> Objects.equals(it.shards().getLast().leader(), 3));
      try (var client = cluster.connect(3)) {
        insist(client, "SET", "{a}alone", "on shard 1");
        insist(client, "MSET", "b", "on shard 0", "a", "on shard 1");
      }
      List.of(0, 1, 2).forEach(cluster::kill);

      String said = recover(cluster, "--lost", "0,1,2").out();
      assertThat(said)
          .containsPattern("Shard 0 .* EMPTY")
          .contains("UNKNOWN: in slots 0-8191 of shard 0");
      cluster.await("both are repaired", it -> it.heldBy(5) == 2 && it.allHealthy());
      try (var client = cluster.connect(4)) {
        assertThat(insist(client, "EXISTS", "b")).isEqualTo(new Reply.Numeral(0));
        if (!insist(client, "DEL", "a").equals(new Reply.Numeral(1))) {
          assertThat(said).containsPattern("UNCERTAIN.* keys \\[a] on shard 1");
        }
        assertThat(insist(client, "DEL", "{a}alone", "b")).isEqualTo(new Reply.Numeral(1));
      }
      write(cluster, 4);
      assertAllRead(cluster, 5);
    }
  }

  @Test
  void aTransactionThatAwaitsTheVoteOfALostShardIsListedAndUnlocked() throws Exception {
    // The leader must not step down between the pause of its followers and the next request.
    try (var cluster =
        TestCluster.start(
            dir, 6, 2, "--no-balance", "--repair-after=3600", "--suspect-after=1500")) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      cluster.awaitErasures();
      cluster.awaitHealthy();
      try (var client = cluster.connect(3)) {
        // The coordinator then knows both leaders, and sends the next transaction to both at once.
        insist(client, "MSET", "a", "0", "b", "0");
        List.of(1, 2).forEach(cluster::pause);
        assertThat(client.call("TXN", "{a}t", "ADD", "a", "1", "ADD", "b", "1"))
            .matches(Reply::asksAgain);
        List.of(0, 1, 2).forEach(cluster::kill);

        assertThat(recover(cluster, "--lost", "0,1,2").out())
            .containsPattern("UNCERTAIN.* id \\{a}t, keys \\[a] on shard 1");
        assertThat(insist(client, "TXN.STATUS", "{a}t"))
            .isEqualTo(
                new Reply.Failure(
                    "UNCERTAIN recover may have given up some or all of this transaction; check its"
                        + " keys"));
        assertThat(insist(client, "SET", "a", "2")).isEqualTo(new Reply.Status("OK"));
      }
    }
  }

  /** Shard 0 lives on. Shard 1 goes back to node 5, and so to before the transfer. */
  @Test
  void aTransactionThatAShardHasLostWholeIsListed() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 2, STILL)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      cluster.awaitErasures();
      cluster.awaitHealthy();
      cluster.kill(5);
      try (var client = cluster.connect(0)) {
        insist(client, "TXN", "{b}alone", "ADD", "b", "100");
        insist(client, "TXN", "{b}transfer", "ADD", "b", "-30", "ADD", "a", "30");
        insist(client, "TXN.STATUS", "{b}transfer");
        List.of(3, 4).forEach(cluster::kill);
        cluster.start(5);

        var report = recover(cluster, "--lost", "3,4", "--json").json();

        assertThat(report.get("at_risk").findValuesAsText("id"))
            .contains("{b}transfer")
            .doesNotContain("{b}alone");
        assertThat(report.get("unknown").findValuesAsText("first")).containsExactly("8192");
        assertThat(insist(client, "GET", "b")).isEqualTo(new Reply.Bulk("70"));
        assertThat(insist(client, "EXISTS", "a")).isEqualTo(new Reply.Numeral(0));
      }
    }
  }

  @Test
  void aFolderFromAnEarlierRecoveryIsReplacedThoughNoSurvivorKnewOfIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.killAll();
      DurabilityTest.copy(cluster.data(2), backups.resolve("before"));
      loseTwoDisksAndRecover(cluster);
      write(cluster, 0);
      cluster.killAll();
      DurabilityTest.copy(cluster.data(0), backups.resolve("between"));
      Snapshot.putBack(backups.resolve("before"), cluster.data(2));
      loseTwoDisksAndRecover(cluster);
      try (var client = cluster.connect(1)) {
        insist(client, "SET", "key0", "second");
        cluster.kill(0);
        Snapshot.putBack(backups.resolve("between"), cluster.data(0));
        cluster.start(0);
        awaitLeader(cluster, 0);
        assertThat(insist(client, "GET", "key0")).isEqualTo(new Reply.Bulk("second"));
        assertThat(insist(client, "DBSIZE")).isEqualTo(new Reply.Numeral(1));
      }
    }
  }

  @Test
  void aSoleSurvivorDecidesDeadlinesByItsOwnClock() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      long until = System.currentTimeMillis();
      List.of(1, 2).forEach(cluster::kill);
      recover(cluster, "--lost", "1,2");
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "TXN", "t", "UNTIL", "" + until, "ADD", "a", "1").toString())
            .contains("EXPIRED");
      }
    }
  }

  @Test
  void anOldCopyOfALostLogIsNotElectedBesideNewerTables() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--save-every=1")) {
      cluster.killAll();
      DurabilityTest.copy(cluster.data(0).resolve("log"), backups.resolve("log"));
      cluster.run("up").succeeds();
      cluster.awaitHealthy();
      cluster.kill(2);
      write(cluster, 0);
      awaitSavedTables(cluster, List.of(0, 1));
      cluster.killAll();
      Folders.erase(cluster.data(0).resolve("log"));
      Folders.erase(cluster.data(1).resolve("log"));
      DurabilityTest.copy(backups.resolve("log"), cluster.data(0).resolve("log"));
      List.of(0, 1, 2).forEach(cluster::start);

      cluster.await("it is noticed", _ -> cluster.marks("log below a floor", 0, 1, 2) > 10);
      Status.Shard shard =
          cluster
              .await("all have leases", it -> Scenes.allAnswer(it) && Scenes.noneAwaitsALease(it))
              .ownerOf(0);
      assertThat(shard.state()).isEqualTo(Health.UNAVAILABLE);
      assertThat(shard.diagnosis().cure()).contains("recover --accept-data-loss");

      assertThat(recover(cluster).out())
          .containsPattern("Shard 0 restarts from node [01],.* may be lost");
      write(cluster, 2);
      awaitLeader(cluster, 0);
      assertAllRead(cluster, 0);
    }
  }

  @Test
  void aChildThatOnlyTheTablesRememberIsRestartedFromThem() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, "--no-balance", "--save-every=20")) {
      backUpAllButTheShardsTables(cluster);
      cluster.run("split", 0).succeeds();
      writeUntilSaved(cluster);
      putBackAllButTheShardsTables(cluster);

      recover(cluster);

      assertAllRead(cluster, 0);
    }
  }

  /** They are made again in another order, so the next free id is not the right one. */
  @Test
  void splitsThatOnlyTheTablesRememberGetTheirOwnChildren() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, "--no-balance", "--save-every=100")) {
      backUpAllButTheShardsTables(cluster);
      cluster.run("split", 0, "--at", 8192).succeeds();
      cluster.run("split", 1, "--at", 12288).succeeds();
      cluster.run("split", 0, "--at", 4096).succeeds();
      writeUntilSaved(cluster);
      putBackAllButTheShardsTables(cluster);

      assertThat(recover(cluster).out())
          .doesNotContain("had lost slots", "stale copy")
          .contains("The topology lacks the split of shard 0 at slot 8192");

      assertAllRead(cluster, 0);
    }
  }

  /** The log on nodes 0 and 1 has forgotten what only their tables held. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryEndsThoughTheLatestTablesAreLost(boolean thirdToo) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--save-every=1")) {
      write(cluster, 0);
      if (!thirdToo) {
        cluster.kill(2);
      }
      try (var client = cluster.connect(0)) {
        // More than node 2 can have logged.
        long beyond = shardLog(cluster, 0).stored() + shardLog(cluster, 1).stored();
        var end = Instant.now().plus(TestCluster.PATIENCE.multipliedBy(2));
        while (Math.min(shardLog(cluster, 0).forgotten(), shardLog(cluster, 1).forgotten())
            <= beyond) {
          assertThat(Instant.now()).as("the logs are cut").isBefore(end);
          for (int key = 0; key < 100; key++) {
            insist(client, "SET", "filler" + key, "x".repeat(1 << 16));
          }
        }
      }
      cluster.killAll();
      for (int node : thirdToo ? List.of(0, 1, 2) : List.of(0, 1)) {
        Folders.erase(cluster.data(node).resolve("table"));
      }
      List.of(0, 1, 2).forEach(cluster::start);

      assertThat(recover(cluster).out())
          .containsPattern(
              thirdToo ? "Shard 0 .* EMPTY" : "Shard 0 restarts from node 2,.* may be lost");
      write(cluster, 1);
      awaitLeader(cluster, 0);
    }
  }

  @Test
  void shardsThatKeptTheirQuorumSurviveARestartWithoutTheRemovedNode() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      write(cluster, 0);
      cluster.kill(2);
      assertThat(recover(cluster, "--lost", 2, "--json").json().get("forced")).isEmpty();

      cluster.killAll();
      cluster.run("up").succeeds();

      assertAllRead(cluster, 0);
    }
  }

  @Test
  void nodesThatOnlyTheOperatorCannotReachAreNotGivenUp() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      // The nodes have read their description, so only the subcommands are misled.
      String original = Files.readString(dir.resolve("cluster.json"));
      String description = original;
      for (int node : List.of(1, 2)) {
        description = description.replace("127.0.0.1:" + cluster.port(node), "127.0.0.1:" + node);
      }
      Files.writeString(dir.resolve("cluster.json"), description);

      assertThat(cluster.run("status").succeeds().out())
          .contains("running, but out of reach from here")
          .doesNotContain("recover --");
      cluster
          .run("recover", "--lost", "1,2", "--accept-data-loss")
          .isRefused("other nodes hear from node 1");
      Files.writeString(dir.resolve("cluster.json"), original);

      write(cluster, 1);
      cluster.awaitHealthy();
    }
  }

  /**
   * Node 2 has the parent from before the split, and node 3 has the child. The directory is down
   * while the split ends.
   */
  @Test
  void aParentThatHasForgottenItsSplitTakesNoWritesForItsChild() throws Exception {
    try (var cluster = TestCluster.start(dir, 7, 1, STILL[0], STILL[1], "--link-delay=20000")) {
      cluster.run("move", "directory", "--to", "4,5,6").succeeds();
      try (var client = cluster.connect(0)) {
        for (int key = 0; key < 80; key++) {
          insist(client, "SET", "{a}" + key, "x".repeat(1 << 17));
        }
      }
      cluster.kill(2);
      // A node is given no new replica once it has been silent for five seconds.
      Thread.sleep(Duration.ofSeconds(10));
      splitWithoutTheDirectory(cluster);
      Thread.sleep(Duration.ofSeconds(2));
      List.of(0, 1).forEach(cluster::kill);
      List.of(2, 4, 5, 6).forEach(cluster::start);
      assertThat(cluster.status().shards()).as("the topology lacks the end").hasSize(1);

      var recovery = CompletableFuture.supplyAsync(() -> recover(cluster, "--lost", "0,1"));
      var confirmed = new ConcurrentLinkedQueue<String>();
      try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int writer = 0; writer < 8; writer++) {
          String prefix = "{a}" + writer + ":";
          var _ = writers.submit(() -> writeUntil(recovery, cluster, prefix, confirmed));
        }
      }
      recovery.join();

      try (var client = cluster.connect(2)) {
        insist(client, "SET", "{a}last", "1");
        for (String key : confirmed) {
          assertThat(insist(client, "GET", key)).as(key).isEqualTo(new Reply.Bulk("1"));
        }
      }
    }
  }

  /**
   * Kills the directory as the copy begins, and returns once the child has its slots. Only the
   * directory tells a new leader of the split, so after an election it has to come back once more.
   */
  private static void splitWithoutTheDirectory(TestCluster cluster) throws Exception {
    long copies = 0;
    while (true) {
      try (var operator = cluster.connectAsOperator(4)) {
        while (cluster.marks("began a copy", 0, 1) == copies) {
          operator.call("PIECEWISE", "CHANGE", "1", "SPLIT", "0", "8192");
        }
      }
      List.of(4, 5, 6).forEach(cluster::kill);
      long term = shardLog(cluster, 0).term();
      var end = Instant.now().plus(TestCluster.PATIENCE);
      while (shardLog(cluster, 0).term() == term || cluster.marks("gave slots up", 0, 1) > 0) {
        if (cluster.marks("finished a split", 0, 1) > 0) {
          return;
        }
        assertThat(Instant.now()).as("the child has its slots").isBefore(end);
        Thread.sleep(100);
      }
      copies = cluster.marks("began a copy", 0, 1);
      assertThat(copies).as("copies that elections have ended").isLessThan(4);
      List.of(4, 5, 6).forEach(cluster::start);
    }
  }

  /** Shard 1 came from a split, so once it is empty it has no slots that it could answer for. */
  @Test
  void aSplitEndsThoughItsParentAndItsChildAreLost() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, STILL[0], STILL[1], "--link-delay=20000")) {
      cluster.run("move", "directory", "--to", "3,4,5").succeeds();
      cluster.run("split", 0).succeeds();
      try (var client = cluster.connect(3);
          var operator = cluster.connectAsOperator(3)) {
        for (int key = 0; key < 80; key++) {
          insist(client, "SET", "{a}" + key, "x".repeat(1 << 17));
        }
        long copies = cluster.marks("began a copy", 0, 1, 2);
        var end = Instant.now().plus(TestCluster.PATIENCE);
        while (cluster.marks("began a copy", 0, 1, 2) == copies) {
          assertThat(Instant.now()).as("the copy begins").isBefore(end);
          operator.call("PIECEWISE", "CHANGE", "1", "SPLIT", "1", "12288");
        }
        List.of(0, 1, 2).forEach(cluster::kill);

        recover(cluster, "--lost", "0,1,2");

        write(cluster, 3);
        assertAllRead(cluster, 4);
      }
    }
  }

  @Test
  void nodesThatWakeAfterTheDirectoryWasForcedAreRemovedAllTheSame() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      write(cluster, 0);
      Scenes.awaitWritesOn(cluster, 0);
      List.of(1, 2).forEach(cluster::pause);
      var recovery = CompletableFuture.supplyAsync(() -> recover(cluster, "--lost", "1,2"));
      var end = Instant.now().plus(TestCluster.PATIENCE);
      try (var operator = cluster.connectAsOperator(0)) {
        while (!operator.call("PIECEWISE", "NODE").toString().contains("forced restart")
            && !recovery.isDone()) {
          assertThat(Instant.now()).as("the directory is forced").isBefore(end);
          Thread.sleep(10);
        }
      }
      cluster.resume(1);

      assertThat(recovery.join().out()).contains("Node 1 is removed");
      assertAllRead(cluster, 0);
    }
  }

  @Test
  void aDirectoryThatAnInterruptedRunLeftAloneGetsItsMembersBack() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      write(cluster, 0);
      List.of(1, 2).forEach(cluster::kill);
      // All that a run has done if it is killed after its first step.
      try (var operator = cluster.connectAsOperator(0)) {
        var end = Instant.now().plus(TestCluster.PATIENCE);
        while (cluster.marks("forced restart", 0) == 0) {
          assertThat(Instant.now()).as("the directory is forced").isBefore(end);
          long highest = System.currentTimeMillis() << 20;
          var state = (Reply.Bulk) operator.call("PIECEWISE", "RECOVER", "WAITING");
          RecoveryState.ReplicaLog log =
              Json.read(state.text(), RecoveryState.class).replicas().stream()
                  .filter(it -> it.group() == -1)
                  .findAny()
                  .orElseThrow();
          String order = "PIECEWISE RECOVER RESTART -1 %d %d %d 0";
          operator.call(List.of(order.formatted(log.term(), log.stored(), highest).split(" ")));
          Thread.sleep(100);
        }
      }
      List.of(1, 2).forEach(cluster::start);

      recover(cluster);

      cluster.await(
          "it has its members",
          it -> cluster.marks("directory moved", 0, 1, 2) > 0 && it.allHealthy());
      cluster.kill(0);
      cluster.await(
          "another leads", it -> it.directoryLeader() != null && it.directoryLeader() != 0);
      assertAllRead(cluster, 1);
    }
  }

  /** The directory gets nodes of its own, since it saves its table within a minute. */
  private void backUpAllButTheShardsTables(TestCluster cluster) throws IOException {
    cluster.run("move", "directory", "--to", "3,4,5").succeeds();
    cluster.await(
        "its first nodes have erased it", _ -> cluster.marks("replica erased", 0, 1, 2) == 3);
    cluster.awaitHealthy();
    cluster.killAll();
    new Backups(backups, cluster::data).take(List.of(0, 1, 2, 3, 4, 5));
    cluster.run("up").succeeds();
  }

  /** A stop saves no table, and a log forgets only what its table has saved. */
  private static void writeUntilSaved(TestCluster cluster) throws Exception {
    write(cluster, 0);
    Scenes.writeUntilLogsAreCut(cluster, () -> write(cluster, 0));
  }

  private void putBackAllButTheShardsTables(TestCluster cluster) throws IOException {
    cluster.run("down").succeeds();
    for (int node = 0; node < 6; node++) {
      for (String store : node < 3 ? List.of("log") : List.of("log", "table")) {
        Folders.erase(cluster.data(node).resolve(store));
        DurabilityTest.copy(
            backups.resolve("node-" + node, store), cluster.data(node).resolve(store));
      }
      cluster.start(node);
    }
    cluster.await("the topology lacks the splits", it -> it.shards().size() == 1);
  }

  private static int writeUntil(
      Future<?> end, TestCluster cluster, String prefix, Queue<String> confirmed) throws Exception {
    int tries = 0;
    try (var client = cluster.connect(2)) {
      for (; !end.isDone(); tries++) {
        if (client.call("SET", prefix + tries, "1").asksAgain()) {
          Thread.sleep(10);
        } else {
          confirmed.add(prefix + tries);
        }
      }
    }
    return tries;
  }

  /**
   * Flushes are one to six seconds apart, and one has ended when the next begins. The collection of
   * the last votes keeps them coming for ten seconds, if the nodes save after every command.
   */
  private static void awaitSavedTables(TestCluster cluster, List<Integer> nodes) {
    for (long gapMillis : List.of(0L, 1_000L)) {
      long since = System.currentTimeMillis() + gapMillis;
      cluster.await(
          "the tables are flushed",
          _ -> nodes.stream().allMatch(node -> hasFlushedSince(cluster.data(node), since)));
    }
  }

  private static boolean hasFlushedSince(Path data, long millis) {
    return data.resolve("table")
            .toFile()
            .listFiles(file -> file.getName().endsWith(".sst") && file.lastModified() > millis)
            .length
        > 0;
  }

  private static RecoveryState.ReplicaLog shardLog(TestCluster cluster, int node) throws Exception {
    return Scenes.shardLogs(cluster, List.of(node)).stream()
        .filter(log -> log.group() == 0)
        .findFirst()
        .orElseThrow();
  }

  private static void loseTwoDisksAndRecover(TestCluster cluster) throws Exception {
    Folders.erase(cluster.data(0));
    Folders.erase(cluster.data(1));
    List.of(0, 1, 2).forEach(cluster::start);
    recover(cluster);
    cluster.awaitHealthy();
  }

  private static void awaitLeader(TestCluster cluster, Integer node) {
    cluster.await(
        "node " + node + " leads",
        status -> status.allHealthy() && node.equals(status.shards().getFirst().leader()));
  }

  private static Verb recover(TestCluster cluster, Object... flags) {
    return cluster.run("recover", "--accept-data-loss", "--timeout", "90s", flags).succeeds();
  }
}
