package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.assertAllRead;
import static dev.piecewise.store.admin.PlacementTest.insist;
import static dev.piecewise.store.admin.PlacementTest.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.identity.quorum.GenerationRaise;
import dev.piecewise.store.identity.quorum.Procedure;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import dev.piecewise.store.node.NodeReport;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Each recovery begins a generation, in which what it has given up has no say. */
@Execution(ExecutionMode.CONCURRENT)
class GenerationTest {
  private static final String[] STILL = {"--no-balance", "--repair-after=3600"};
  private static final List<Integer> THREE = List.of(0, 1, 2);
  private static final Reply OK = new Reply.Status("OK");

  @TempDir Path dir;
  @TempDir Path backups;

  /**
   * B189. Only the witness can tell them. The survivor is down when they wake, and has been cut
   * off, or its new generation would be waiting in their sockets.
   */
  @Test
  void aMajorityThatWasGivenUpConfirmsNothingWhenItWakes() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    try (var cluster = TestCluster.start(dir, 3, 1, STILL)) {
      write(cluster, 0);
      cluster.awaitHealthy();
      Scenes.awaitWritesOn(cluster, 2);
      List.of(0, 1).forEach(cluster::pause);
      Firewall firewall = cluster.firewall();
      firewall.cutOff(2);
      try {
        assertThat(recover(cluster, "--lost", "0,1").out()).contains("begins, on nodes [2]");
        cluster.kill(2);

        List.of(0, 1).forEach(cluster::resume);

        assertConfirmsNothing(cluster, 0);
      } finally {
        firewall.heal();
      }
      cluster.start(2);
      cluster.await("the two have stopped", _ -> !cluster.runs(0) && !cluster.runs(1));
      assertAllRead(cluster, 2);
    }
  }

  /** B189. The witness gives them no lease, and the survivor tells them why. */
  @Test
  void nodesThatWereGivenUpStopThoughTheirIdsAreReused() throws Exception {
    int port = Ports.freeFor(4);
    List<Member> all =
        IntStream.range(0, 4)
            .mapToObj(id -> Ports.member(id, port, false))
            .map(it -> it.client().port() == port ? it : it.asJoined())
            .toList();
    var founded = new ClusterConfig("books", 1, all.subList(0, 1), null);
    try (var nodes = new SeparateNodes(dir, founded)) {
      nodes.found(0);
      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      assertThat(nodes.call(0, "SET", "k", "backup")).isEqualTo(OK);
      nodes.pause(0);
      DurabilityTest.copy(nodes.data(0), backups.resolve("0"));
      nodes.resume(0);
      nodes.describe(founded.withNodes(all.subList(0, 3)));
      for (int node : List.of(1, 2)) {
        nodes.join(node, 0);
        nodes.awaitLog(node, "serves clients");
      }
      nodes.await("the shard is on all", () -> nodes.status().heldBy(2) == 1);
      nodes.awaitAllUp();
      assertThat(nodes.call(1, "SET", "k", "given up")).isEqualTo(OK);
      nodes.pause(1);
      nodes.pause(2);

      nodes.kill(0);
      Folders.erase(nodes.data(0));
      DurabilityTest.copy(backups.resolve("0"), nodes.data(0));
      nodes.describe(founded);
      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      Verb.run("recover", "--connect", all.getFirst().client(), "--accept-data-loss").succeeds();
      nodes.describe(founded.withNodes(all));
      nodes.join(3, 0);
      nodes.awaitLog(3, "Node 1 serves clients");
      nodes.resume(1);
      nodes.resume(2);

      nodes.awaitRefusal(1, "has no node with its id and address");
      nodes.awaitRefusal(2, "has no node with its id and address");
      assertThat(nodes.call(3, "GET", "k")).isEqualTo(new Reply.Bulk("backup"));
    }
  }

  /** B16. Node 3 was given the shard after the snapshots, and is off while they are put back. */
  @Test
  void aLateNodeDoesNotBringBackTheTopologyThatWasGivenUp() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 1, STILL)) {
      write(cluster, 0);
      backUp(cluster);
      cluster.run("up").succeeds();
      cluster.run("move", 0, "--to", "3,0,1").succeeds();
      cluster.killAll();
      DurabilityTest.copy(cluster.data(3), backups.resolve("tuesday"));
      Folders.erase(cluster.data(3));
      putBack(cluster);
      cluster.start(3);
      assertConfirmsNothing(cluster, 0);
      assertThat(recover(cluster).out()).contains("UNKNOWN: in slots 0-16383 of shard 0");
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "SET", "key0", "wednesday")).isEqualTo(OK);
        cluster.kill(3);
        Snapshot.putBack(backups.resolve("tuesday"), cluster.data(3));

        cluster.start(3);

        cluster.await("node 3 is up", it -> it.nodes().getLast().state() == Status.Life.UP);
        assertThat(cluster.data(3).resolve("log.abandoned-1")).isNotEmptyDirectory();
        assertThat(cluster.status().shards().getFirst().replicas()).isEqualTo(THREE);
        assertThat(insist(client, "GET", "key0")).isEqualTo(new Reply.Bulk("wednesday"));
      }
    }
  }

  @Test
  void aBackupFromBeforeTheLastRecoveryIsKeptUntilItIsRecovered() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, STILL)) {
      write(cluster, 0);
      backUp(cluster);
      Folders.erase(cluster.data(0));
      Folders.erase(cluster.data(1));
      THREE.forEach(cluster::start);
      recover(cluster);
      cluster.killAll();

      putBack(cluster);

      assertThat(cluster.run("status").out())
          .contains("from before the last recovery", "`recover --accept-data-loss`");
      cluster.run("resume").isRefused("from before the last recovery");
      assertThat(recover(cluster).out()).contains("written since then is LOST");
      assertAllRead(cluster, 0);
    }
  }

  /** The nodes that it gives up renew only with the present ones. */
  @Test
  void aBackupThatNamesAFormerWitnessBeginsItsGenerationInThePresentOnes() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, STILL[0], STILL[1], "--witnesses=3")) {
      write(cluster, 0);
      backUp(cluster);
      cluster.run("up").succeeds();
      cluster.killWitness(0);
      Folders.erase(cluster.witnessData(0));
      cluster.startWitness(0);
      Object refilled = LocalCluster.in(new ClusterFolder(dir)).config().witnesses().getFirst();
      Verb.run("witness", "replace", refilled, refilled, "--dir", dir).succeeds();
      cluster.killAll();
      putBack(cluster);

      recover(cluster);

      assertThat(generations()).hasSize(1).doesNotContain(Generation.FIRST.id());
      cluster.killNodes();
      cluster.pauseWitness(1);
      THREE.forEach(cluster::start);
      assertAllRead(cluster, 0);
    }
  }

  /** As a recovery does that dies before it has told any node. */
  private void raise(TestCluster cluster, long generation) throws InterruptedException {
    ClusterConfig config = LocalCluster.in(new ClusterFolder(dir)).config();
    try (var client = Witnesses.client(config.connectivity(), cluster.secret())) {
      assertThat(client.run(new GenerationRaise(Witnesses.addressesOf(config), generation)))
          .isInstanceOf(Procedure.Done.class);
    }
  }

  @Test
  void aRecoveryThatIsInterruptedAsItBeginsItsGenerationHarmsNobody() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, STILL)) {
      write(cluster, 0);
      long neverRecorded = Generation.idAfter(0, 1);
      long recorded = Generation.idAfter(neverRecorded, 2);
      prepare(cluster, neverRecorded, List.of(0, 1));
      prepare(cluster, recorded, THREE);
      assertAllRead(cluster, 2);
      cluster.kill(2);

      raise(cluster, recorded);

      cluster.start(2);
      cluster.await("all have entered it", _ -> generations().equals(List.of(recorded)));
      cluster.awaitHealthy();
      assertThat(recover(cluster, "--json").json().get("forced")).isEmpty();
      THREE.forEach(
          node -> assertThat(cluster.data(node).resolve("log.abandoned-1")).doesNotExist());
      assertAllRead(cluster, 2);
    }
  }

  /** B241. */
  @Test
  void survivorsThatRestartAsTheirGenerationBeginsKeepTheirLogs() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, STILL)) {
      List<Integer> survivors = List.of(0, 1);
      write(cluster, 0);
      cluster.killAll();
      survivors.forEach(cluster::start);
      cluster.await("both are current", _ -> areCurrent(survivors));
      long id = Generation.idAfter(0, 1);
      prepare(cluster, id, survivors);
      cluster.killNodes();
      raise(cluster, id);
      survivors.forEach(cluster::start);
      cluster.await("both are current again", _ -> areCurrent(survivors));

      assertThat(recover(cluster, "--lost", 2).out()).doesNotContain("may be lost");
      assertAllRead(cluster, 0);
    }
  }

  private boolean areCurrent(List<Integer> nodes) {
    return reports().stream().filter(it -> it.disk().verdict() == DiskVerdict.CURRENT).count()
        == nodes.size();
  }

  @Test
  void aHealthyShardKeepsItsLeaderThroughTheRecoveryOfAnother() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 2, STILL[0], STILL[1], "--suspect-after=1500")) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "2,3,4").succeeds();
      cluster.await(
          "node 0 leads", it -> Integer.valueOf(0).equals(it.shards().getFirst().leader()));
      List.of(3, 4).forEach(cluster::kill);
      long term = termOfShardZero();
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "SET", "b", "1")).isEqualTo(OK);

        assertThat(recover(cluster, "--lost", "3,4").out()).contains("Generation 1-");

        assertThat(insist(client, "GET", "b")).isEqualTo(new Reply.Bulk("1"));
        assertThat(termOfShardZero()).isEqualTo(term);
      }
    }
  }

  /** B199. */
  @Test
  void aHealthyClusterStaysAsItIs() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, STILL)) {
      recover(cluster);

      assertThat(generations()).containsExactly(Generation.FIRST.id());
      assertThat(cluster.run("split", 0, "--json").succeeds().json().get("child").asInt())
          .isEqualTo(2);
    }
  }

  private Collection<NodeReport> reports() {
    return LocalCluster.in(new ClusterFolder(dir)).survey().reports().values();
  }

  private List<Long> generations() {
    return reports().stream().map(it -> it.generation().current().id()).distinct().toList();
  }

  private long termOfShardZero() {
    return reports().stream()
        .flatMap(it -> it.replicas().stream())
        .filter(it -> it.shard() == 0)
        .mapToLong(NodeReport.Replica::term)
        .max()
        .orElseThrow();
  }

  private static void prepare(TestCluster cluster, long id, List<Integer> nodes)
      throws IOException {
    for (int node : nodes) {
      try (var operator = cluster.connectAsOperator(node)) {
        assertThat(
                operator.call("PIECEWISE", "GENERATION", "PREPARE", "0", "0", "" + id).toString())
            .contains("" + id);
      }
    }
  }

  /** A node closes its clients' connections when it restarts. */
  private static void assertConfirmsNothing(TestCluster cluster, int node) throws Exception {
    int refusals = 0;
    for (Instant end = Instant.now().plusSeconds(8);
        refusals == 0 || Instant.now().isBefore(end); ) {
      assertThat(cluster.runs(node)).isTrue();
      try (var client = cluster.connect(node)) {
        assertThat(client.call("SET", "key0", "lost")).matches(Reply::asksAgain);
        refusals++;
      } catch (IOException _) {
        Thread.sleep(50);
      }
    }
  }

  private void backUp(TestCluster cluster) throws IOException {
    cluster.killAll();
    for (int node : THREE) {
      DurabilityTest.copy(cluster.data(node), backups.resolve("monday-" + node));
    }
  }

  private void putBack(TestCluster cluster) throws IOException {
    for (int node : THREE) {
      Snapshot.putBack(backups.resolve("monday-" + node), cluster.data(node));
    }
    THREE.forEach(cluster::start);
  }

  private static Verb recover(TestCluster cluster, Object... flags) {
    return cluster.run("recover", "--accept-data-loss", "--timeout", "90s", flags).succeeds();
  }
}
