package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A paused node is replaced by a process with the same id at another address, and then wakes. */
class DuplicateIdTest {
  private static final int NODES = 3;
  private static final int SHARDS = 2;

  /** Long enough for several elections. */
  private static final Duration OBSERVATION = Duration.ofSeconds(8);

  enum Folder {
    EMPTY,
    COPY
  }

  @TempDir Path dir;
  @TempDir Path otherMachine;

  /**
   * Node 1 and the replacement of node 0 acknowledge a write that node 2 has not seen, and then
   * fall silent. The first node 0 has never restarted, so it still believes that it is trusted.
   */
  @ParameterizedTest
  @EnumSource
  void aReplacedProcessThatWakesDoesNotCountUntilItHasCaughtUp(Folder folder) throws Exception {
    // Node 2 must keep its vote, however long a slow machine makes its pause.
    try (var cluster = TestCluster.start(dir, NODES, SHARDS, "--demote-after=0");
        var load = new Background(cluster)) {
      load.awaitCommits();
      set(cluster, "old");
      cluster.pause(0);
      LocalCluster replaced = withNodeZeroElsewhere(cluster, folder);
      try {
        replaced.start(0);
        await(replaced, Status::allHealthy);
        cluster.pause(2);
        load.awaitCommits();
        await(replaced, status -> status.count(Health.DEGRADED) == SHARDS);
        set(cluster, "new");
        cluster.pause(1);
      } finally {
        replaced.kill(List.of(0));
      }
      cluster.resume(0);
      cluster.resume(2);

      assertNeitherAnswers(cluster);

      cluster.resume(1);
      cluster.awaitHealthy();
      cluster.awaitMark("old disk found", 0);
      cluster.kill(1);
      load.awaitCommits();
      assertThat(cluster.insist(0, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
      load.stopAndAudit();
    }
  }

  /** The same by default: node 2 has lost its vote meanwhile, and does not know it. */
  @ParameterizedTest
  @EnumSource
  void norDoesItMakeAQuorumWithADemotedMember(Folder folder) throws Exception {
    try (var cluster = TestCluster.start(dir, NODES, 1)) {
      set(cluster, "old");
      cluster.pause(0);
      LocalCluster replaced = withNodeZeroElsewhere(cluster, folder);
      try {
        replaced.start(0);
        await(replaced, Status::allHealthy);
        long before = demotions(replaced);
        cluster.pause(2);
        int groups = 2;
        await(replaced, _ -> demotions(replaced) >= before + groups);
        set(cluster, "new");
        long replacement = replaced.process(0).orElseThrow().pid();
        cluster.pause(1);
        TestCluster.signal("STOP", replacement);
        cluster.resume(0);
        cluster.resume(2);

        assertNeitherAnswers(cluster);

        cluster.kill(0);
        cluster.resume(1);
        TestCluster.signal("CONT", replacement);
        await(replaced, Status::allHealthy);
        try (var client = cluster.connect(2)) {
          assertThat(insist(client, "GET", "k")).isEqualTo(new Reply.Bulk("new"));
        }
      } finally {
        replaced.kill(List.of(0));
      }
    }
  }

  /** B683. The originals have never restarted, and so still take their disks for the latest. */
  @Test
  void newWitnessesDoNotVouchForReplacedProcesses() throws Exception {
    try (var cluster = TestCluster.start(dir, NODES, 1)) {
      set(cluster, "old");
      String[] payment = {"TXN", "payment", "ADD", "bob", "30"};
      ClusterConfig config = LocalCluster.in(new ClusterFolder(dir)).config();
      var members = new ArrayList<>(config.nodes());
      var elsewhere = new ClusterFolder(otherMachine);
      try {
        for (int node : List.of(0, 1)) {
          cluster.pause(node);
          members.set(node, Ports.member(NODES + node, cluster.port(0), false));
          Folders.writeConfig(elsewhere.configFile(), config.withNodes(members));
          LocalCluster.in(elsewhere).start(node);
          await(LocalCluster.in(elsewhere), Status::allHealthy);
        }
        try (var client = cluster.connect(2)) {
          assertThat(insist(client, payment)).isEqualTo(new Reply.Status("COMMITTED"));
        }
      } finally {
        LocalCluster.in(elsewhere).kill(List.of(0, 1));
      }
      cluster.killWitness(0);
      cluster.kill(2);
      cluster.resume(0);
      cluster.resume(1);
      cluster.await("node 2 is missed", it -> it.nodes().get(2).state() == Status.Life.DOWN);

      Object[] words = {"--lost=2", "--lost-are-off", "--accept-data-loss", "--timeout=150s"};
      Verb recovery = cluster.run("recover", words, "--witness=witness-1");

      assertThat(recovery.succeeds().out()).contains("its latest writes may be lost");
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "GET", "bob"))
            .as("the payment is indeed lost")
            .isEqualTo(new Reply.Nil());
      }
    }
  }

  private static void assertNeitherAnswers(TestCluster cluster) throws IOException {
    for (Instant end = Instant.now().plus(OBSERVATION); Instant.now().isBefore(end); ) {
      try {
        assertThat(call(cluster, 0, "GET", "k")).matches(Reply::asksAgain);
      } catch (SocketTimeoutException hang) {
        throw hang;
      } catch (IOException _) {
        // It closes its clients' connections when it learns that it was replaced, and starts again.
        assertThat(cluster.runs(0)).isTrue();
      }
      assertThat(call(cluster, 2, "GET", "k")).matches(Reply::asksAgain);
    }
  }

  /** Without those by node 2, which cannot tell of them while it is paused. */
  private static long demotions(LocalCluster cluster) {
    return cluster.survey().reports().values().stream()
        .filter(report -> report.id() != 2)
        .mapToLong(report -> report.marks().getOrDefault("member demoted", 0L))
        .sum();
  }

  private static void set(TestCluster cluster, String value) throws IOException {
    try (var client = cluster.connect(1)) {
      assertThat(insist(client, "SET", "k", value)).isEqualTo(new Reply.Status("OK"));
    }
  }

  private LocalCluster withNodeZeroElsewhere(TestCluster cluster, Folder folder)
      throws IOException {
    ClusterConfig config = LocalCluster.in(new ClusterFolder(dir)).config();
    var members = new ArrayList<>(config.nodes());
    members.set(0, Ports.member(NODES, cluster.port(0), false));
    var elsewhere = new ClusterFolder(otherMachine);
    Folders.writeConfig(elsewhere.configFile(), config.withNodes(members));
    if (folder == Folder.COPY) {
      try (var paths = Files.walk(cluster.data(0))) {
        for (Path path : paths.toList()) {
          Files.copy(path, elsewhere.data(0).resolve(cluster.data(0).relativize(path)));
        }
      }
    }
    return LocalCluster.in(elsewhere);
  }

  private static void await(LocalCluster cluster, Predicate<Status> condition)
      throws InterruptedException {
    assertThat(cluster.await(TestCluster.PATIENCE, condition))
        .as(() -> cluster.status().toString())
        .isPresent();
  }

  private static Reply call(TestCluster cluster, int node, String... command) throws IOException {
    try (var client = cluster.connect(node)) {
      return client.call(command);
    }
  }
}
