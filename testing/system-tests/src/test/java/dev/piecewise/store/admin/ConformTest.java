package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Overlay;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.bugs.Bugs;
import dev.piecewise.cli.conform.ConformReport;
import dev.piecewise.cli.conform.ConformReport.Model;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real clusters record, and {@code conform} judges them. */
class ConformTest {
  @TempDir Path folder;

  @Test
  void aClusterWithDataConformsThroughAKillASplitAndAMove() throws Exception {
    try (var cluster = TestCluster.start(dir(), 4, 2);
        var client = cluster.connect(0)) {
      client.call("MSET", "old", "1", "older", "x".repeat(200_000));
      client.call("TXN", "early", "ADD", "old", "1");
      cluster.run("split", 0).succeeds();
      cluster.run("conform").isRefused("has no recording");
      cluster.killAll();

      cluster.run("up", "--record", "all").succeeds();
      try (var load = new Background(cluster)) {
        load.awaitCommits();
        int leader = cluster.awaitLeader(0);
        cluster.kill(leader);
        load.awaitCommits();
        cluster.start(leader);
        cluster.awaitHealthy();
        cluster.run("split", 0).succeeds();
        cluster.run("move", 0, "--to", "3,2,1").succeeds();
        load.awaitCommits();
        load.stopAndAudit();
      }
      try (var again = cluster.connect(1)) {
        again.call("TXN", "early", "ADD", "old", "1");
        again.call("MGET", "old", "older");
        again.call("DBSIZE");
        again.call("SCAN", "0", "COUNT", "5000");
      }
      assertThat(report(Verb.run(conform()), Exit.HELD).growing()).isTrue();
    }
    assertThat(report(Verb.run(conform()), Exit.HELD).models())
        .allMatch(model -> model.messages() > 0)
        .map(Model::name)
        .contains(
            "log of shard 4", "log of the directory", "shard 0 and its offspring", "placement");

    Overlay tightened = plant("shard-model-without-escrow");
    String excerpt = firstFailure(run(tightened, conform())).excerpt();
    assertThat(run(tightened, "replay", excerpt).exitCode()).isEqualTo(Exit.FAILED);

    Path records = dir().resolve("node-2.recording/life-1/records");
    try (var file = new RandomAccessFile(records.toFile(), "rw")) {
      file.setLength(file.length() / 2);
    }
    assertThat(report(Verb.run(conform()), Exit.INCONCLUSIVE).models())
        .anyMatch(model -> model.detail().contains("node 2"));
  }

  @Test
  void readsOfAKeyThatIsAddedToWithinItsShardAndAcrossShardsConform() throws Exception {
    try (var cluster = TestCluster.start(dir(), 3, 2)) {
      cluster.killAll();
      cluster.run("up", "--record", "all", "--sync-delay", 2_000).succeeds();
      var clients = new ArrayList<Callable<Void>>();
      for (int each = 0; each < 18; each++) {
        int number = each;
        clients.add(() -> useHotKey(cluster, number));
      }
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (Future<Void> done : threads.invokeAll(clients)) {
          done.get();
        }
      }
    }
    assertThat(report(Verb.run(conform()), Exit.HELD).models())
        .filteredOn(model -> model.name().startsWith("shard"))
        .allMatch(model -> model.messages() > 1_000);
  }

  /** The keys a and b are on different shards. */
  private static Void useHotKey(TestCluster cluster, int number) throws Exception {
    try (var client = cluster.connect(number % 3)) {
      for (int turn = 0; turn < 200; turn++) {
        String id = "{a}" + number + "." + turn;
        switch ((number + turn) % 4) {
          case 0 -> client.call("TXN", id, "ADD", "a", "1");
          case 1 -> client.call("TXN", id, "ADD", "a", "1000000", "ADD", "b", "1");
          default -> client.call("GET", "a");
        }
      }
    }
    return null;
  }

  @Test
  void aBugThatTheLedgersAuditMissesFailsASample() throws Exception {
    Overlay planted = plant("read-passes-a-prepared-write");
    int port = Ports.freeFor(6);
    try {
      run(planted, "up", "--dir", dir(), "--nodes=6", "--shards=2", "--record=50%", "--port", port)
          .succeeds();
      Verb.run("move", 1, "--to", "3,4,5", "--dir", dir()).succeeds();
      Verb.run("bench", "--dir", dir(), "--rate=500", "--accounts=100", "--warm-up=1s", "--time=2s")
          .succeeds();
      readPastAVoteThatIsTold(port);
    } finally {
      Verb.run("down", "--dir", dir());
    }
    Verb verb = Verb.run(conform());
    assertThat(report(verb, Exit.FAILED).models())
        .map(Model::name)
        .doesNotContain("log of shard 1");
    Model failed = firstFailure(verb);
    assertThat(failed.name()).isEqualTo("shard 0 and its offspring");

    Path excerpt = Files.move(Path.of(failed.excerpt()), folder.resolve("kept.excerpt"));
    Folders.erase(dir());
    Verb replay = run(planted, "replay", excerpt);
    assertThat(replay.exitCode()).isEqualTo(Exit.FAILED);
    assertThat(replay.out()).contains(failed.detail());
  }

  /**
   * The ledger's reads meet such a vote only by chance. The key b is on shard 0, and a on shard 1.
   */
  private void readPastAVoteThatIsTold(int port) throws Exception {
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
    try (var writer = new Client(address, Duration.ofSeconds(30));
        var reader = new Client(address, Duration.ofSeconds(30))) {
      assertThat(writer.call("MSET", "a", "1", "b", "1")).isEqualTo(new Reply.Status("OK"));
      for (int node : List.of(3, 4, 5)) {
        long pid = Long.parseLong(Files.readString(dir().resolve("node-" + node + ".pid")).strip());
        ProcessHandle.of(pid).orElseThrow().destroyForcibly();
      }
      assertThat(writer.call("TXN", "{b}undecided", "ADD", "b", "1", "ADD", "a", "1"))
          .matches(reply -> reply.asksAgain() && !reply.refuses(), "is in doubt");
      assertThat(reader.call("GET", "b"))
          .as("a correct shard would wait")
          .isEqualTo(new Reply.Bulk("1"));
    }
  }

  private Path dir() {
    return folder.resolve("cluster");
  }

  private Object[] conform() {
    return new Object[] {"conform", "--dir", dir(), "--out", folder.resolve("out"), "--json"};
  }

  private static ConformReport report(Verb conform, int exitCode) {
    assertThat(conform.exitCode()).as(conform.out() + conform.err()).isEqualTo(exitCode);
    return Json.read(conform.out(), ConformReport.class);
  }

  private static Model firstFailure(Verb conform) {
    return report(conform, Exit.FAILED).models().stream()
        .filter(model -> model.verdict().equals("fail"))
        .findFirst()
        .orElseThrow();
  }

  private Overlay plant(String bug) throws IOException {
    return Bugs.plant(Bugs.named(bug), folder.resolve(bug));
  }

  private Verb run(Overlay planted, Object... arguments) throws Exception {
    List<String> words = Stream.of(arguments).map(Object::toString).toList();
    Path err = folder.resolve("err.txt");
    Process process = Bugs.verb(planted, words).redirectError(err.toFile()).start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Verb(process.waitFor(), out, Files.readString(err));
  }
}
