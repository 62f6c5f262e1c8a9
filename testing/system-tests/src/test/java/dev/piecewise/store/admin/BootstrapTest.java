package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A founding has an id and a retention time, and no node serves with those of another. */
class BootstrapTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final String FOREIGN = "its witnesses belong to another cluster";

  private static final String TAKEN = "witnesses belong to a cluster that was founded without it";

  @TempDir Path dir;

  private SeparateNodes threeNodes() throws IOException {
    int port = Ports.freeFor(ALL.size());
    var members = ALL.stream().map(id -> Ports.member(id, port, false)).toList();
    return new SeparateNodes(dir, new ClusterConfig("books", 1, members, null));
  }

  private static void foundAndStart(SeparateNodes nodes, String... flags) throws Exception {
    for (int node : ALL) {
      nodes.found(node, flags);
    }
    for (int node : ALL) {
      nodes.start(node);
    }
    nodes.awaitAllUp();
  }

  @Test
  void aFolderOfAnEarlierFoundingIsNeverMixedIn() throws Exception {
    Path trial = dir.resolve("trial");
    try (var nodes = threeNodes()) {
      foundAndStart(nodes);
      nodes.call(0, "SET", "key", "trial");
      nodes.killAll();
      Files.move(nodes.data(0), trial);
      Folders.erase(nodes.data(1));
      Folders.erase(nodes.data(2));
      emptyTheWitness(nodes);

      // One machine is overlooked when the cluster is founded again.
      Files.move(trial, nodes.data(0));
      nodes.start(0);
      for (int node : List.of(1, 2)) {
        nodes.found(node);
        nodes.start(node);
      }
      nodes.awaitLog(1, "a new cluster needs all its founders");
      nodes.awaitLog(0, "is empty");
      nodes.awaitLog(0, "serves clients");
      Scenes.assertNeverAnswers(nodes.connect(0), "key");
      nodes.kill(0);
      Files.move(nodes.data(0), trial);
      nodes.found(0);
      nodes.start(0);
      nodes.awaitAllUp();
      assertThat(nodes.call(0, "EXISTS", "key")).isEqualTo(new Reply.Numeral(0));
      nodes.call(0, "SET", "key", "real");

      // The wrong backup is restored, on a machine that knows no better.
      nodes.kill(0);
      nodes.replaceMachines();
      Folders.erase(nodes.data(0));
      Files.move(trial, nodes.data(0));
      nodes.start(0);
      nodes.awaitRefusal(0, FOREIGN);
      assertThat(nodes.status().nodes().getFirst().state()).isEqualTo(Life.DOWN);
      assertThat(nodes.call(1, "GET", "key")).isEqualTo(new Reply.Bulk("real"));

      // An empty folder takes the witnesses' founding.
      Folders.erase(nodes.data(0));
      nodes.start(0);
      nodes.awaitAllUp();
      assertThat(nodes.call(0, "GET", "key")).isEqualTo(new Reply.Bulk("real"));
    }
  }

  /** The nodes that could refuse the folder hold no shard, and are slow to start. */
  @Test
  void aForeignFolderDoesNotServeWhileNoOtherNodeHasSeenIt() throws Exception {
    int port = Ports.freeFor(ALL.size());
    var members = ALL.stream().map(id -> Ports.member(id, port, id > 0)).toList();
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null))) {
      foundAndStart(nodes);
      nodes.call(0, "SET", "key", "trial");
      nodes.killAll();
      Path trial = Files.move(nodes.data(0), dir.resolve("trial"));
      Folders.erase(nodes.data(1));
      Folders.erase(nodes.data(2));
      emptyTheWitness(nodes);
      foundAndStart(nodes);
      nodes.killAll();

      Folders.erase(nodes.data(0));
      Files.move(trial, nodes.data(0));
      nodes.replaceMachines();
      nodes.start(0);
      nodes.awaitRefusal(0, FOREIGN);
    }
  }

  /** B207. Node 0 holds the only replica, and the first witness still confirms its first folder. */
  @Test
  void aFolderOfAnEarlierFoundingDoesNotServeByItsOwnWitness() throws Exception {
    int port = Ports.freeFor(ALL.size());
    var config =
        new ClusterConfig(
            "books", 1, ALL.stream().map(id -> Ports.member(id, port, id > 0)).toList(), null);
    try (var nodes = new SeparateNodes(dir, config);
        var another = anotherWitness()) {
      foundAndStart(nodes);
      nodes.call(0, "SET", "key", "first");
      nodes.killAll();
      Path first = Files.move(nodes.data(0), dir.resolve("first"));
      Folders.erase(nodes.data(1));
      Folders.erase(nodes.data(2));
      nodes.describe(config.withWitnesses(another.startOnce().addresses()));
      nodes.found(0);
      nodes.restartAll();
      nodes.call(0, "SET", "key", "second");
      nodes.killAll();
      Path second = Files.move(nodes.data(0), dir.resolve("second"));

      Files.move(first, nodes.data(0));
      nodes.start(0);
      assertNeverShows(nodes, "first");

      nodes.awaitRefusal(0, FOREIGN);

      Folders.erase(nodes.data(0));
      Files.move(second, nodes.data(0));
      nodes.replaceMachines();
      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      assertThat(nodes.call(0, "GET", "key")).isEqualTo(new Reply.Bulk("second"));
    }
  }

  private static void assertNeverShows(SeparateNodes nodes, String value)
      throws InterruptedException {
    for (Instant end = Instant.now().plusSeconds(8); Instant.now().isBefore(end); ) {
      try (var client = nodes.connect(0)) {
        assertThat(client.call("GET", "key")).isNotEqualTo(new Reply.Bulk(value));
      } catch (IOException _) {
        // The node does not listen yet, or has exited.
        Thread.sleep(10);
      }
    }
  }

  private SeparateWitnesses anotherWitness() {
    return new SeparateWitnesses(dir.resolve("another"), SeparateWitnesses.freeAddresses(1));
  }

  private static void emptyTheWitness(SeparateNodes nodes) throws IOException {
    nodes.witnesses().kill(0);
    Folders.erase(nodes.witnesses().data(0));
    nodes.witnesses().start(0);
  }

  /** B235. */
  @Test
  void aSoleFounderIsNotFoundedAgainBesideItsPeers() throws Exception {
    int port = Ports.freeFor(ALL.size());
    var members = ALL.stream().map(id -> Ports.member(id, port, id > 0)).toList();
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null))) {
      foundAndStart(nodes);
      nodes.kill(0);
      Folders.erase(nodes.data(0));
      nodes.found(0);
      nodes.start(0);
      nodes.awaitRefusal(0, "belong to a cluster that was founded without it");
      assertThat(nodes.log(0)).doesNotContain("serves clients");

      // Nodes that have joined show that there is a cluster, even while they are down.
      nodes.killAll();
      Folders.erase(nodes.data(0));
      var joined = Ports.member(1, port, false).asJoined();
      nodes.describe(new ClusterConfig("books", 1, List.of(members.getFirst(), joined), null));
      nodes.tryToFound(0).isRefused("have joined");
    }
  }

  /** B297 and B318. */
  @Test
  void aFoundingRefusesRemovedNodesButNotAnEmptyVolumeForTheLog() throws Exception {
    int port = Ports.freeFor(2);
    var members = List.of(Ports.member(0, port, false), Ports.member(1, port, false).asRemoved());
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null))) {
      nodes.tryToFound(0).isRefused("delete the removed entries");

      nodes.describe(new ClusterConfig("books", 1, members.subList(0, 1), null));
      Files.createDirectories(nodes.data(0).resolve("log/lost+found"));
      nodes.found(0);
      nodes.restartAll();
      assertThat(nodes.call(0, "SET", "key", "saved")).isEqualTo(new Reply.Status("OK"));
    }
  }

  /** Node 1 joins when only the founder is there, so its description lists just the two. */
  @Test
  void aSecondFoundingNeitherReplacesAGrownClusterNorStopsItsMembers() throws Exception {
    int port = Ports.freeFor(ALL.size());
    var members = ALL.stream().map(id -> Ports.member(id, port, false)).toList();
    var founder = new ClusterConfig("books", 1, members.subList(0, 1), null);
    var grown =
        founder.withNodes(
            List.of(members.get(0), members.get(1).asJoined(), members.get(2).asJoined()));
    try (var nodes = new SeparateNodes(dir, founder);
        var another = anotherWitness()) {
      nodes.found(0);
      nodes.start(0);
      nodes.awaitAllUp();
      nodes.call(0, "SET", "key", "real");
      nodes.describe(grown);
      for (int node : List.of(1, 2)) {
        nodes.join(node, 0);
        nodes.awaitLog(node, "serves clients");
      }
      nodes.awaitAllUp();
      nodes.await("the cluster has grown", () -> nodes.status().heldBy(2) == 1);
      nodes.awaitAllUp();

      nodes.killAll();
      Folders.erase(nodes.data(0));
      nodes.describe(founder);
      nodes.found(0);
      nodes.start(0);
      nodes.awaitRefusal(0, TAKEN);
      Folders.erase(nodes.data(0));

      // With a witness of its own it is another cluster, which the members must outlive.
      nodes.describe(founder.withWitnesses(another.startOnce().addresses()));
      nodes.found(0);
      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      nodes.describe(grown);
      for (int node : List.of(1, 2)) {
        nodes.join(node, 0);
        nodes.awaitLog(node, "serves clients");
      }

      nodes.kill(0);
      Folders.erase(nodes.data(0));
      nodes.join(0, 1);
      assertThat(nodes.call(1, "GET", "key")).isEqualTo(new Reply.Bulk("real"));
    }
  }

  @Test
  void foundersThatWerePreparedBeforeTheWitnessWasTakenFoundNothing() throws Exception {
    var members = List.of(Ports.member(0, Ports.freeFor(1), false));
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 1, members, null))) {
      nodes.found(0);
      Path late = Files.move(nodes.data(0), dir.resolve("late"));
      nodes.found(0);
      nodes.start(0);
      nodes.awaitAllUp();
      nodes.kill(0);

      Folders.erase(nodes.data(0));
      Files.move(late, nodes.data(0));
      nodes.start(0);
      nodes.awaitRefusal(0, TAKEN);
    }
  }

  @Test
  void theRetentionTimeIsThatOfTheFounding() throws Exception {
    String fixed = "retention time was fixed at 600 s";
    try (var nodes = threeNodes()) {
      foundAndStart(nodes, "--retention=600");
      assertRetainsFor600Seconds(nodes);

      nodes.kill(0);
      nodes.start(0, "--retention=2");
      nodes.awaitRefusal(0, fixed);
      Folders.erase(nodes.data(0));
      nodes.start(0, "--retention=2");
      nodes.awaitRefusal(0, fixed);
      nodes.join(0, 1, "--retention=2");
      nodes.awaitRefusal(0, fixed);

      nodes.join(0, 1);
      nodes.awaitAllUp();
      assertRetainsFor600Seconds(nodes);
      nodes.kill(0);
      Folders.erase(nodes.data(0));
      nodes.start(0);
      nodes.awaitAllUp();
      assertRetainsFor600Seconds(nodes);
    }
  }

  private static void assertRetainsFor600Seconds(SeparateNodes nodes) throws IOException {
    assertThat(nodes.call(0, "TXN", "t", "UNTIL", "99999999999999", "DEL", "key").toString())
        .contains("retention time of 600000 ms");
  }

  @Test
  void benchRefusesARetentionTimeThatItsResendsCouldOutlast() {
    try (var cluster = TestCluster.start(dir, 1, 2, "--retention=10")) {
      String reason = "retention time is 10 s";
      cluster.run("bench", "--accounts=100", "--warm-up=1s", "--time=1s").isRefused(reason);
    }
  }

  @Test
  void aLocalClusterKeepsItsFoundingToo() {
    try (var cluster = TestCluster.start(dir, 1, 1, "--retention=600")) {
      cluster.killAll();

      cluster.run("up", "--retention=2").isRefused("fixed at 600 s");
      Path file = dir.resolve("cluster.json");
      Verb.run("node", "--config", file, "--id=0", "--data", dir.resolve("new"), "--found")
          .isRefused("has been founded");
    }
  }
}
