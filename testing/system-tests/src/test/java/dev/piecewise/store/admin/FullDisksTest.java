package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.Http;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B515, on file systems that are really small. */
class FullDisksTest {
  private static final Reply OK = new Reply.Status("OK");
  private static final long DISK_BYTES = 600 << 20;

  @TempDir Path dir;

  private final List<Path> mounted = new ArrayList<>();
  private final Random random = new Random(1);
  private int stored;

  /**
   * What a cluster answered while it refused writes.
   *
   * @param counter what the TXN and the EXEC would have raised
   * @param spared what the EXEC would have deleted
   */
  private record Refusals(Reply toTxn, Reply toExec, String counter, String spared) {}

  private record Reports(Status status, String text, double fullByMetrics) {}

  @AfterEach
  void unmount() throws Exception {
    for (Path folder : mounted) {
      assertThat(succeeds("umount", "--lazy", folder.toString())).isTrue();
    }
  }

  @Test
  void clientsCannotFillTheDisksAndDeletionsMakeRoom() throws Exception {
    try (var cluster = shrinking(TestCluster.start(dir, 3, 8), 0, 1, 2);
        var load = new Background(cluster);
        Client client = cluster.connect(0)) {
      load.awaitCommits();
      Refusals seen = fillUntilSteady(cluster, client);
      assertThat(stored).as("documents of 256 KiB").isGreaterThan(400);
      assertThat(seen.toTxn().toString()).contains("INDOUBT disk full");
      assertThat(seen.toExec().toString()).contains("EXECABORT", "disk full");
      assertThat(insist(client, "GET", seen.spared())).isEqualTo(new Reply.Bulk("v"));
      awaitReportsOfFullDisks(cluster, client);

      insist(client, "DEL", seen.spared());
      assertThat(insist(client, "GET", seen.spared())).isEqualTo(new Reply.Nil());
      for (int key = 0; key < stored; key++) {
        assertThat(insist(client, "STRLEN", "doc:" + key)).isEqualTo(new Reply.Numeral(256 << 10));
        assertThat(insist(client, "DEL", "doc:" + key)).isInstanceOf(Reply.Numeral.class);
      }

      cluster.await("all have room", it -> it.nodes().stream().noneMatch(Status.Node::diskFull));
      load.awaitCommits();
      load.stopAndAudit();
      assertThat(insist(client, "GET", seen.counter())).isEqualTo(new Reply.Nil());
      assertNoneHasStopped(cluster, 3);
    }
  }

  @Test
  void oneFullDiskStopsNoWriteAndGetsNoReplica() throws Exception {
    try (var cluster =
            shrinking(TestCluster.start(dir, 4, 4, "--repair-after=10", "--no-balance"), 0);
        var load = new Background(cluster)) {
      leaveFree(cluster, 0, 90 << 20);
      Status before = cluster.await("it is full", it -> it.nodes().getFirst().diskFull());
      load.awaitCommits();
      // While another node is silent, its shards rightly count as full.
      cluster.await(
          "it is full, and no shard is",
          it ->
              it.allHealthy()
                  && it.nodes().getFirst().diskFull()
                  && it.shards().stream().noneMatch(Status.Shard::full));
      int elsewhere =
          before.shards().stream()
              .filter(it -> !it.replicas().contains(0))
              .findFirst()
              .orElseThrow()
              .id();

      cluster.kill(3);
      cluster.await("the repair waits", it -> it.shards().get(elsewhere).awaitsRoom());
      cluster.awaitStatusText("waits for disk space");
      // Only now is it certain that the directory has heard of the full disk.
      cluster.run("move", elsewhere, "--to", "0,1,2").isRefused("node 0 has too little disk space");

      Files.delete(cluster.data(0).resolve("filler"));
      cluster.await("it is repaired", it -> it.allHealthy() && it.heldBy(3) == 0);
      load.awaitCommits();
      cluster.start(3);
      load.stopAndAudit();
      assertNoneHasStopped(cluster, 3);
    }
  }

  /** B505. */
  @Test
  void aCopyThatWouldFillItsDiskWaitsForRoom() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--save-every=50");
        Client client = cluster.connect(0)) {
      for (int key = 0; key < 800; key++) {
        assertThat(insist(client, "SET", "doc:" + key, document())).isEqualTo(OK);
      }
      cluster.kill(2);
      mount(cluster.data(2), 180 << 20);
      cluster.start(2);

      cluster.await("it is full", it -> it.nodes().get(2).diskFull());
      // The whole copy takes less.
      Thread.sleep(Duration.ofSeconds(10));
      Status status =
          cluster.await(
              "the shard serves, and node 2 answers",
              it ->
                  it.count(Status.Health.UNAVAILABLE) == 0
                      && it.nodes().get(2).state() != Status.Life.DOWN);
      assertThat(status.shards().getFirst().state()).isEqualTo(Status.Health.DEGRADED);

      String folder = cluster.data(2).toString();
      assertThat(succeeds("mount", "-o", "remount,size=1g", folder)).isTrue();
      cluster.awaitHealthy();
      assertNoneHasStopped(cluster, 3);
    }
  }

  /**
   * Merges free some space after the first refusals, and writes then rightly resume. So this
   * returns only what was seen amid one unbroken spell of refusals.
   */
  private Refusals fillUntilSteady(TestCluster cluster, Client client) throws Exception {
    String resumed = "slots take data again";
    List<String> spare = List.of("spare:0", "spare:1", "spare:2", "spare:3", "spare:4");
    for (String key : spare) {
      assertThat(insist(client, "SET", key, "v")).isEqualTo(OK);
    }
    for (String spared : spare) {
      fill(client, 200);
      int storedBefore = stored;
      long resumedBefore = cluster.marks(resumed, 0);
      fill(client, 1);
      String counter = "n:" + spared;
      Reply toTxn = client.call("TXN", "late:" + spared, "ADD", counter, "1");
      client.call("MULTI");
      client.call("DEL", spared);
      client.call("INCR", counter);
      Reply toExec = client.call("EXEC");
      // Longer than it takes the nodes to hear that one of them has room.
      fill(client, 60);
      if (stored == storedBefore && cluster.marks(resumed, 0) == resumedBefore) {
        return new Refusals(toTxn, toExec, counter, spared);
      }
    }
    throw new AssertionError("writes are refused and taken by turns\n" + cluster.describe());
  }

  /** Nodes may get room and lose it by turns, so each reading follows a refusal. */
  private void awaitReportsOfFullDisks(TestCluster cluster, Client client) throws Exception {
    // Two full disks of three stop the writes, and the third may then keep some room.
    var named = Pattern.compile("nearly full: nodes (0, 1 and 2|[01] and [12])\\.");
    Await.until(
        "status and the metrics show the full disks",
        () -> {
          fill(client, 1);
          double full =
              IntStream.range(0, 3)
                  .mapToObj(node -> Http.get(cluster.http(node), "/metrics"))
                  .mapToDouble(metrics -> metrics.metric("piecewise_disk_full"))
                  .sum();
          return new Reports(cluster.status(), cluster.run("status").out(), full);
        },
        it ->
            it.status().shards().stream().allMatch(Status.Shard::full)
                && named.matcher(it.text()).find()
                && it.text().contains("Writes that add data are refused")
                && it.fullByMetrics() >= 2);
  }

  /** Stores documents until so many in a row, 50 ms apart, have been refused. */
  private void fill(Client client, int refusalsInARow) throws Exception {
    for (int refusals = 0; refusals < refusalsInARow; ) {
      Reply reply = client.call("SET", "doc:" + stored, document());
      if (reply.equals(OK)) {
        stored++;
        refusals = 0;
      } else if (reply.toString().contains("REFUSED disk full")) {
        refusals++;
        Thread.sleep(50);
      }
    }
  }

  private void mount(Path folder, long bytes) throws IOException, InterruptedException {
    String options = "mode=700,size=" + bytes;
    assumeTrue(
        succeeds("mount", "-t", "tmpfs", "-o", options, "none", folder.toString()), "needs mount");
    mounted.add(folder);
  }

  /** Replaces each of these nodes' disks by a small and empty one, in turn. */
  private TestCluster shrinking(TestCluster cluster, int... nodes) throws Exception {
    try {
      for (int node : nodes) {
        cluster.kill(node);
        mount(cluster.data(node), DISK_BYTES);
        cluster.start(node);
        cluster.awaitHealthy();
      }
      return cluster;
    } catch (RuntimeException | AssertionError failure) {
      cluster.close();
      throw failure;
    }
  }

  /** As another program on the same disk would. */
  private static void leaveFree(TestCluster cluster, int node, int bytes) throws IOException {
    Path folder = cluster.data(node);
    try (var filler = Files.newOutputStream(folder.resolve("filler"))) {
      var block = new byte[1 << 20];
      while (folder.toFile().getUsableSpace() > bytes) {
        filler.write(block);
      }
    }
  }

  private static void assertNoneHasStopped(TestCluster cluster, int nodes) {
    for (int node = 0; node < nodes; node++) {
      assertThat(cluster.log(node)).doesNotContain("stopping for its disk");
    }
  }

  /** LZ4 cannot shorten it. */
  private String document() {
    var bytes = new byte[192 << 10];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static boolean succeeds(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
