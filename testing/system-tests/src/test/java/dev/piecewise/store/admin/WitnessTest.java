package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Scenes.assertHolds;
import static dev.piecewise.store.admin.Scenes.assertNeverAnswers;
import static dev.piecewise.store.admin.Scenes.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Http;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.WitnessStatus.State;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.quorum.LeaseTimes;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of witnesses that are dead, hung, erased, replaced, moved or copied. */
class WitnessTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);
  private static final String THREE = "--witnesses=3";

  @TempDir Path dir;
  @TempDir Path attic;

  /** B519. */
  @Test
  void oneThatHangsStopsNothingAndIsReported() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, THREE)) {
      cluster.pauseWitness(1);
      assertEveryWriteSucceedsPastALease(cluster, 0);
      String lost = cluster.witnesses().address(1).toString();
      cluster.await("it is logged", _ -> cluster.log(0).contains("Witness lost: " + lost));
      cluster.awaitMetric(0, "piecewise_witnesses_unreachable", 1);
      cluster.awaitStatusText(Pattern.quote(lost + " is down"), "`witness replace");
      Http scrape = Http.get(cluster.witnesses().http(0), "/metrics");
      assertThat(scrape.metric("piecewise_witness_nodes_heard")).isEqualTo(3);
      assertThat(Http.get(cluster.witnesses().http(0), "/ready").code()).isEqualTo(200);

      cluster.run("split", 0).succeeds();
      cluster.killNodes();
      ALL.forEach(cluster::start);
      assertHolds(cluster, 0, "k", "saved");
      cluster.resumeWitness(1);
      awaitAllUp(cluster);
    }
  }

  /** B516. */
  @Test
  void aZoneWithItsWitnessStopsNothing() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, THREE, "--zones=3");
        var load = new Background(cluster)) {
      cluster.kill(2);
      cluster.killWitness(2);
      set(cluster, 0, "k", "first");
      cluster.await("others lead", it -> it.count(Status.Health.UNAVAILABLE) == 0);
      assertEveryWriteSucceedsPastALease(cluster, 0);

      // A hiccup of a second witness is shorter than a lease.
      cluster.killWitness(1);
      cluster.startWitness(1);
      assertEveryWriteSucceedsPastALease(cluster, 1);
      cluster.start(2);
      awaitAllUp(cluster);
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  @Test
  void twoOutStopAllUntilOneReturns() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, THREE);
        var load = new Background(cluster)) {
      set(cluster, 0, "k", "saved");
      cluster.killWitness(0);
      cluster.killWitness(2);
      Thread.sleep(LeaseTimes.LEASE);
      assertNeverAnswers(cluster.connect(1), "k");
      assertThat(Http.get(cluster.http(1), "/ready").code()).isEqualTo(503);
      assertThat(cluster.run("status", "--json").json().at("/witnesses").findValuesAsText("state"))
          .containsExactly("down", "up", "down");

      cluster.startWitness(2);
      assertHolds(cluster, 1, "k", "saved");
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /** In the end only newcomers are left, and they know the old disks by what they were handed. */
  @Test
  void eachIsReplacedUnderLoadAndOldDisksAreStillKnown() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, THREE)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.killNodes();
      backups.take(ALL);
      cluster.run("up").succeeds();
      try (var load = new Background(cluster)) {
        witness("replace", "witness-0", "witness-1").isRefused("must be empty");
        witness("replace", "witness-0", "witness-3").succeeds();
        witness("replace", "witness-0", "witness-3").succeeds();
        assertThat(cluster.witnesses().process(0)).isEmpty();
        cluster.killWitness(1);
        witness("replace", "witness-1", "witness-4").succeeds();
        assertEveryWriteSucceedsPastALease(cluster, 0);
        load.stopAndAudit();
      }
      cluster.killNodes();
      cluster.killWitness(2);
      Folders.erase(cluster.witnessData(2));
      cluster.startWitness(2);
      cluster.awaitStatusText(" is empty");
      witness("replace", "witness-2", "witness-2").succeeds();
      assertThat(witness("replace", "witness-2", "witness-2").succeeds().out()).contains("already");
      assertThat(cluster.witnesses().ids()).containsExactly(2, 3, 4);

      backups.putBack(ALL);
      ALL.forEach(cluster::start);
      cluster.await("all are old", it -> Scenes.nodesThat(Status.Node::oldDisk, it).equals(ALL));
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  @Test
  void anErasedOneIsNotFilledAnewButAResetMendsIt() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2, "--coordinators=1")) {
      set(cluster, 0, "k", "saved");
      cluster.killAll();
      Folders.erase(cluster.witnessData(0));
      assertThat(cluster.run("up").err()).contains("is empty", "`witness reset");
      assertNeverAnswers(cluster.connect(0), "k");

      cluster.kill(3);
      witness("reset", "witness-0").isRefused("--old-are-off");
      witness("reset", "witness-0,witness-1", "--old-are-off").isRefused("three");
      witness("reset", "witness-0,witness-1,witness-2", "--old-are-off").succeeds();
      assertHolds(cluster, 0, "k", "saved");

      cluster.killAll();
      cluster.run("up", THREE).succeeds();
      assertThat(awaitAllUp(cluster).witnesses()).hasSize(3);
      assertHolds(cluster, 3, "k", "saved");
      cluster.run("down").succeeds();
      assertThat(ALL).allMatch(it -> cluster.witnesses().process(it).isEmpty());
    }
  }

  /** B208, B371. The old disks know only the first witness, and the new one has the last word. */
  @Test
  void disksFromBeforeAResetDoNotServeAndTheLatestDo() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.killNodes();
      backups.take(ALL);
      cluster.run("up").succeeds();
      set(cluster, 0, "k", "new");
      cluster.killWitness(0);
      witness("reset", "witness-1", "--old-are-off").succeeds();
      cluster.killAll();
      cluster.run("up").succeeds();
      assertHolds(cluster, 0, "k", "new");

      cluster.killAll();
      backups.putBack(ALL);
      ALL.forEach(cluster::start);
      cluster.await("all are old", it -> Scenes.nodesThat(Status.Node::oldDisk, it).equals(ALL));
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  /** B208. The former witness runs again, with a record that fits the old disks. */
  @Test
  void norDoDisksFromBeforeARecoveryThatNamesAnother() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var backups = new Backups(attic, cluster::data);
      set(cluster, 0, "k", "old");
      cluster.killWitness(0);
      ALL.forEach(cluster::pause);
      backups.take(ALL);
      ALL.forEach(cluster::resume);
      cluster.run("recover", "--witness=witness-1", "--accept-data-loss").succeeds();
      set(cluster, 0, "k", "new");

      cluster.startWitness(0);
      cluster.killNodes();
      backups.putBack(ALL);
      ALL.forEach(cluster::start);
      Thread.sleep(LeaseTimes.SILENCE);
      assertNeverAnswers(cluster.connect(0), "k");
    }
  }

  /** Nodes whose description still names the first witnesses find the later ones. */
  @Test
  void realMachinesReplaceOneOverTls() throws Exception {
    var authority = Authority.in(attic);
    String[] tls = {
      authority.trustFlag(),
      "--tls-cert-file=" + authority.file("node.crt"),
      "--tls-key-file=" + authority.file("node.key")
    };
    List<Address> addresses = SeparateWitnesses.freeAddresses(4);
    var config =
        new ClusterConfig("books", 1, List.of(Ports.member(0, Ports.freeFor(1), false)), null)
            .withWitnesses(addresses.subList(0, 3));
    try (var nodes = new SeparateNodes(dir, config);
        var spare = new SeparateWitnesses(attic, addresses.subList(3, 4))) {
      nodes.witnesses().useFlags(tls);
      nodes.found(0);
      nodes.start(0, tls);
      nodes.awaitLog(0, "this node is ready");
      Object[] replace = {
        "witness",
        "replace",
        addresses.get(0),
        addresses.get(3),
        "--connect",
        config.node(0).client(),
        authority.trustFlag()
      };
      spare.start(0);
      assertThat(Verb.run(replace).err()).contains("differs in TLS");
      spare.kill(0);
      spare.useFlags(tls);
      spare.start(0);
      assertThat(Verb.run(replace).succeeds().out()).contains(addresses.get(3).toString());

      nodes.witnesses().kill(0);
      nodes.witnesses().kill(1);
      nodes.kill(0);
      nodes.start(0, tls);
      nodes.awaitLog(0, "this node is ready");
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
    Map<Path, Integer> before = hashesIn(moved.resolve("witness-0"));

    try {
      ALL.forEach(node -> Verb.run("start", "--dir", copy, node).succeeds());
      Verb.run("recover", "--dir", copy, "--accept-data-loss").succeeds();
      Verb.run("split", "--dir", copy, 0).succeeds();
    } finally {
      Verb.run("down", "--dir", copy);
    }
    assertThat(hashesIn(moved.resolve("witness-0"))).isEqualTo(before);

    try (var cluster = TestCluster.start(moved, 3, 1)) {
      assertHolds(cluster, 0, "k", "saved");
    }
  }

  @Test
  void mistakesAreNamed() throws IOException {
    Object[] found = {"node", "--found", "--cluster=c", "--shards=1", "--id=0", "--data", dir};
    String far = "--member=192.0.2.1:7400,192.0.2.1:7900";
    Verb.run(found, far).isRefused("--witnesses A,B,C");
    Verb.run(found, far, "--witness=none").isRefused("`witness import FOLDER`");
    Verb.run(found, far, "--witnesses=127.0.0.1:1").isRefused("three different witnesses");
    Verb.run(found, far, "--witnesses=a:1,b:1").isRefused("three witnesses");
    Verb.run(found, far, "--witnesses=a:1,b:1,b:1").isRefused("an address of its own");
    Verb.run("witness", "/mnt/share").isRefused("no longer a folder");
    Verb.run("witness", "run", "--data", dir, "--listen=0.0.0.0:1").isRefused("--insecure");
    Verb.run("witness", "import", dir, "--witnesses=127.0.0.1:1").isRefused("holds no record");
    Verb.run("up", "--dir", attic, "--witnesses=2").isRefused("1 or 3");
    assertThat(dir).isEmptyDirectory();
  }

  private Verb witness(Object... arguments) {
    return Verb.run("witness", arguments, "--dir", dir);
  }

  /** Past the time at which a lease from before the fault would have run out. */
  private static void assertEveryWriteSucceedsPastALease(TestCluster cluster, int node)
      throws Exception {
    set(cluster, node, "k", "saved");
    try (var client = cluster.connect(node)) {
      for (var end = Instant.now().plus(LeaseTimes.SILENCE); Instant.now().isBefore(end); ) {
        assertThat(Http.get(cluster.http(node), "/metrics").metric("piecewise_lease_held"))
            .isEqualTo(1);
        assertThat(client.call("SET", "k", "saved")).isEqualTo(new Reply.Status("OK"));
        Thread.sleep(100);
      }
    }
  }

  private static Status awaitAllUp(TestCluster cluster) {
    return cluster.await(
        "every node hears every witness",
        it ->
            it.witnessProblem() == null
                && it.witnesses().stream().allMatch(witness -> witness.state() == State.UP));
  }

  private static Map<Path, Integer> hashesIn(Path folder) throws IOException {
    var hashes = new TreeMap<Path, Integer>();
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }
}
