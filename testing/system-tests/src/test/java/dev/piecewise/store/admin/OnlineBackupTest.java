package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.backup.Payments;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.node.BackupRelay;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code backup}, {@code restore} and {@code export}, beside a cluster that keeps serving. */
class OnlineBackupTest {
  private static final int ACCOUNTS = 2_000;
  private static final int LARGE_VALUES = 40;
  private static final int RETENTION_SECONDS = 7_200;
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");
  private static final String DATED_ID = "dated@" + (System.currentTimeMillis() + 3_000_000);

  @TempDir static Path shared;
  private static TestCluster live;
  private static Path backup;

  @TempDir Path dir;

  @BeforeAll
  static void takeABackup() throws IOException {
    var commands = new StringBuilder("SET \"bin\\xff\" \"\\x00\\xfe\"\nSET empty \"\"\n");
    IntStream.range(0, ACCOUNTS).forEach(it -> commands.append("SET acct:" + it + " 100\n"));
    Path file = Files.writeString(shared.resolve("keys"), commands);
    live =
        TestCluster.start(
            shared.resolve("live"), 3, 2, "--retention=" + RETENTION_SECONDS, "--load=" + file);
    try (var client = clientOf(live)) {
      call(client, "TXN paid ADDMIN acct:0 -30 0 ADD acct:1 30 SET text grüß\"\n😀");
      call(client, "TXN declined ADDMIN acct:0 -71 0 ADD acct:1 71");
      call(client, "TXN " + DATED_ID + " ADD acct:0 5 ADD acct:2 -5 SET gone 1");
      call(client, "DEL gone");
      for (int key = 0; key < LARGE_VALUES; key++) {
        call(client, "SET large:" + key + " " + largeValue(key));
      }
    }
    backup = shared.resolve("the backup");
    var summary = live.run("backup", "--to", backup, "--json").succeeds().json();
    assertThat(summary.get("keys").asInt()).isEqualTo(ACCOUNTS + LARGE_VALUES + 3);
    assertThat(summary.get("ids").asInt()).isEqualTo(3);
  }

  @AfterAll
  static void stop() {
    live.close();
  }

  @Test
  void aRestoredClusterHasTheKeysAndOutcomesAndLeavesItsOriginalAlone() throws IOException {
    Verb.run("restore", "--from", backup, "--dir", dir, "--nodes", 2, "--shards", 5).succeeds();
    try (var restored = TestCluster.resume(dir);
        var client = clientOf(restored);
        var original = clientOf(live)) {
      assertThat(restored.retention().toSeconds()).isEqualTo(RETENTION_SECONDS);
      assertThat(call(client, "DBSIZE")).isEqualTo(new Reply.Numeral(ACCOUNTS + LARGE_VALUES + 3));
      for (int key = 0; key < LARGE_VALUES; key++) {
        assertThat(call(client, "GET large:" + key)).isEqualTo(new Reply.Bulk(largeValue(key)));
      }
      assertThat(call(client, "TXN.STATUS paid")).isEqualTo(COMMITTED);
      assertThat(call(client, "TXN paid ADD acct:0 1").toString()).contains("IDREUSED");
      assertThat(call(client, "TXN declined ADDMIN acct:0 -71 0 ADD acct:1 71"))
          .isEqualTo(new Reply.Status("DECLINED 0"));
      assertThat(call(client, "TXN " + DATED_ID + " ADD acct:0 5 ADD acct:2 -5 SET gone 1"))
          .isEqualTo(COMMITTED);
      assertThat(call(client, "TXN new ADD acct:0 1 ADD acct:1 -1")).isEqualTo(COMMITTED);
      assertThat(call(client, "GET acct:0")).isEqualTo(new Reply.Bulk("76"));
      assertThat(call(original, "GET acct:0")).isEqualTo(new Reply.Bulk("75"));
    }
  }

  @Test
  void foundersMustHaveTheSameBackupAndAWitnessOfTheirOwn() throws Exception {
    int port = Ports.freeFor(2);
    var members = List.of(Ports.member(0, port, false), Ports.member(1, port, false));
    try (var nodes = new SeparateNodes(dir, new ClusterConfig("books", 3, members, null))) {
      nodes.found(0, "--restore=" + backup);
      nodes.found(1, "--retention=" + RETENTION_SECONDS);
      nodes.start(0);
      nodes.start(1);
      nodes.awaitLog(0, "prepared from different backups");

      nodes.kill(0);
      nodes.kill(1);
      Folders.erase(nodes.data(1));
      nodes.found(1, "--restore=" + backup);
      nodes.start(1);
      nodes.start(0, "--witnesses=" + live.witnesses().address(0));
      nodes.awaitRefusal(0, "its witnesses belong to a cluster that was founded without it");
      nodes.start(0);
      nodes.awaitAllUp();
      assertThat(nodes.call(1, "GET", "acct:1")).isEqualTo(new Reply.Bulk("130"));
      assertThat(nodes.call(0, "TXN.STATUS", "paid")).isEqualTo(COMMITTED);
    }
  }

  @Test
  void aBackupOutlastsASplitAndALeadersDeath() throws Exception {
    Path to = dir.resolve("backup");
    try (var payments = new Payments(live.forClients().nodes(), 1)) {
      live.await("some payments are answered", _ -> payments.answered() > 100);
      long began = System.nanoTime();
      var run = CompletableFuture.supplyAsync(() -> live.run("backup", "--to", to, "--rate", 200));
      live.await("it has begun", _ -> Files.exists(to.resolve("unfinished-backup/spool/keys-0")));
      live.run("split", 0).succeeds();
      live.kill(0);
      long answered = payments.answered();
      live.await("payments go on", _ -> payments.answered() > answered + 100);
      payments.stop();
      live.start(0);
      run.join().succeeds();
      long ended = System.nanoTime();

      Verb.run("restore", "--from", to, "--dir", dir.resolve("new"), "--nodes", 1).succeeds();
      try (var restored = TestCluster.resume(dir.resolve("new"))) {
        assertThat(payments.faultOf(restored.forClients().nodes().getFirst(), began, ended))
            .isEmpty();
      }
    }
    live.awaitHealthy();
  }

  @Test
  void exportPrintsExactJsonLinesInAnyLocale() throws Exception {
    assertThat(export("*"))
        .hasSize(ACCOUNTS + LARGE_VALUES + 3)
        .contains(
            "{\"key\":\"acct:0\",\"value\":\"75\"}",
            "{\"key\":\"empty\",\"value\":\"\"}",
            "{\"key\":\"text\",\"value\":\"grüß\\\"\\n😀\"}",
            "{\"key\":\"Ymlu/w==\",\"key_encoding\":\"base64\",\"value\":\"AP4=\",\"value_encoding\":\"base64\"}");
    assertThat(
            export("acct:*").stream().mapToInt(it -> Integer.parseInt(it.split("\"", -1)[7])).sum())
        .isEqualTo(100 * ACCOUNTS);
  }

  @Test
  void aBackupWithAnyFileDamagedOrMissingIsRefused() throws Exception {
    Path copy = dir.resolve("copy");
    assertThat(new ProcessBuilder("cp", "-r", "" + backup, "" + copy).start().waitFor()).isZero();
    Object[] restore = {"restore", "--from", copy, "--dir", dir.resolve("new"), "--nodes", 1};
    try (var files = Files.walk(copy)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        byte[] whole = Files.readAllBytes(file);
        Files.delete(file);
        Verb.run(restore).isRefused("incomplete");
        if (whole.length > 0) {
          Files.write(file, Arrays.copyOf(whole, whole.length / 2));
          Verb.run(restore).isRefused("damaged");
          byte[] flipped = whole.clone();
          flipped[whole.length / 2] ^= 1;
          Files.write(file, flipped);
          Verb.run(restore).isRefused("damaged");
          Verb.run("export", "--from", copy).isRefused("damaged");
          found(copy).isRefused("damaged");
        }
        Files.write(file, whole);
      }
    }
    assertThat(dir.resolve("new")).doesNotExist();

    Path manifest = copy.resolve("backup.json");
    Files.writeString(manifest, "\uFEFF" + Files.readString(manifest).replace("\n", "\r\n"));
    Verb.run(restore).succeeds();
    assertThat(Verb.run(restore).err()).contains("holds a cluster already");
  }

  @Test
  void aRestoreThatWasCutShortStartsNoEmptyCluster() throws IOException {
    Verb.run("restore", "--from", backup, "--dir", dir, "--nodes", 1).succeeds();
    Files.move(dir.resolve("cluster.json"), dir.resolve("founding.json"));
    Verb.run("up", "--dir", dir, "--port", Ports.freeFor(3)).isRefused("did not finish");
    Verb.run("restore", "--from", backup, "--dir", dir, "--nodes", 1).succeeds();
  }

  @Test
  void onlyWhatAKilledBackupLeftIsOverwritten() throws Exception {
    live.run("backup", "--to", backup).isRefused("holds a backup already");
    Files.createDirectories(dir.resolve("mine/data"));
    live.run("backup", "--to", dir.resolve("mine")).isRefused("not empty");

    Path to = dir.resolve("backup");
    Process slow = spawn("backup", "--dir=" + shared.resolve("live"), "--to=" + to, "--rate=1");
    try {
      live.await("it has begun", _ -> Files.exists(to.resolve("data")));
      live.run("backup", "--to", to).isRefused("another backup");
    } finally {
      slow.destroyForcibly().waitFor();
    }
    Verb.run("export", "--from", to).isRefused("incomplete");
    live.run("backup", "--to", to).succeeds();
    assertThat(to.toFile().list()).containsExactlyInAnyOrder("backup.json", "data");
  }

  @Test
  void onlyTheOperatorTakesABackup() throws IOException {
    try (var client = live.connect(0)) {
      assertThat(client.call(BackupRelay.command(0, 1, 1, 0, new Backup.Subscribe(1))).toString())
          .contains("NOPERM");
    }
    Path other = dir.resolve("secret");
    new SecretFile(other).draw();
    live.run("backup", "--to", dir.resolve("b"), "--secret-file", other)
        .isRefused("another secret");
    assertThat(dir.resolve("b")).isEmptyDirectory();
  }

  private Verb found(Path from) {
    Object[] cluster = {"--cluster=books", "--shards=2", "--member=127.0.0.1:1,127.0.0.1:2"};
    return Verb.run(
        "node",
        "--found",
        "--witnesses=127.0.0.1:3",
        "--id=0",
        "--data",
        dir.resolve("node"),
        cluster,
        "--restore",
        from);
  }

  private static List<String> export(String pattern) throws Exception {
    Process export = spawn("export", "--from=" + backup, "--match=" + pattern);
    String lines = new String(export.getInputStream().readAllBytes(), UTF_8);
    assertThat(export.waitFor()).isZero();
    return lines.lines().toList();
  }

  private static Process spawn(String... words) throws IOException {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(List.of(words));
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("LC_ALL", "C");
    return builder.start();
  }

  private static String largeValue(int key) {
    return (key + "x").repeat(50_000);
  }

  private static RetryingClient clientOf(TestCluster cluster) {
    return new RetryingClient(cluster.forClients().nodes(), 0, TestCluster.PATIENCE);
  }

  private static Reply call(RetryingClient client, String command) throws IOException {
    return client.call(List.of(command.split(" ")));
  }
}
