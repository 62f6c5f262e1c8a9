package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.backup.FeedReplay;
import dev.piecewise.audit.backup.Payments;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.store.backup.feed.FeedCursor;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import dev.piecewise.store.contracts.backup.Backup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code feed}, on real processes. */
@Timeout(600)
class FeedTest {
  @TempDir Path dir;

  @Test
  void aBackupAndTheFeedGiveTheLiveStateThroughKillsASplitAndARestartOfAll() throws Exception {
    var replay = new FeedReplay();
    try (var cluster = TestCluster.start(dir.resolve("live"), 3, 2);
        var payments = new Payments(cluster.forClients().nodes(), 1);
        var client = clientOf(cluster)) {
      awaitMore(cluster, payments);
      String start =
          cluster
              .run("backup", "--to", dir.resolve("b"), "--json")
              .succeeds()
              .json()
              .get("cursor")
              .asText();
      linesOf(spawn("export", "--from=" + dir.resolve("b"))).forEach(replay::load);
      var lines = new ArrayList<String>();
      Process follower = feed("--after=" + start, "--follow");
      try (var out = follower.inputReader(UTF_8)) {
        lines.add(out.readLine());
        cluster.run("split", 0).succeeds();
        cluster.kill(0);
        awaitMore(cluster, payments);
        call(client, "TXN marker SET marker 1");
        while (!lines.getLast().contains("\"marker\"")) {
          lines.add(out.readLine());
        }
      } finally {
        follower.destroyForcibly().waitFor();
      }
      cluster.start(0);
      cluster.awaitHealthy();
      cluster.killAll();
      cluster.run("up").succeeds();
      awaitMore(cluster, payments);
      payments.stop();
      // It waits for every attempt that is undecided.
      call(client, "DBSIZE");
      lines.addAll(linesOf(feed("--after=" + cursorOf(lines.getLast()))));

      lines.forEach(replay::apply);
      assertThat(replay.faultAgainst(client)).isEmpty();
      assertThat(withoutCursors(linesOf(feed("--after=" + start))).stream().sorted().toList())
          .isEqualTo(withoutCursors(lines).stream().sorted().toList());
    }
  }

  @Test
  void itPrintsEveryKindOfWriteAndRefusesCursorsThatItCannotHonour() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 1, 2);
        var client = clientOf(cluster)) {
      call(client, "SET before 1");
      assertThat(linesOf(feed())).isEmpty();
      call(client, "TXN {b}t ADD b 5 IFABSENT a SET a grüß\"\n GET b");
      call(client, "TXN declined ADDMIN b -6 0");
      call(client, "INCRBYFLOAT b 0.5");
      call(client, "RENAME b {b}2");
      try (var raw = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
        raw.getOutputStream().write("SETRANGE b 1 \"\\xff\"\r\n".getBytes(UTF_8));
        assertThat(raw.getInputStream().read()).isEqualTo(':');
      }

      List<String> lines = linesOf(feed());
      assertThat(withoutCursors(lines))
          .containsExactly(
              "{'id':'{b}t','ops':[['ADD','b','5'],['SET','a','grüß\\'\\n']]}",
              "{'id':null,'ops':[['INCRBYFLOAT','b','0.5']]}",
              "{'id':null,'ops':[['DEL','b'],['SET','{b}2','5.5']]}",
              "{'id':null,'ops':[['SETRANGE','Yg==','MQ==','/w==']],'encoding':'base64'}");
      String cursor = cursorOf(lines.get(1));
      assertThat(linesOf(feed("--after=" + cursor + "\r\n"))).isEqualTo(lines.subList(2, 4));
      cluster
          .run("feed", "--after", cursor.substring(0, cursor.length() - 1))
          .isRefused("no cursor");
      String foreign = new FeedCursor(List.of(new FeedCursor.Place(0, 1, 0)), 0).text("another");
      cluster.run("feed", "--after", foreign).isRefused("no cursor");
    }
  }

  @Test
  void aFeedThatNobodyReadsEndsAndItsCursorsExpire() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 1, 1, "--retention=10");
        var client = clientOf(cluster)) {
      String cursor =
          cluster
              .run("backup", "--to", dir.resolve("b"), "--json")
              .succeeds()
              .json()
              .get("cursor")
              .asText();
      cluster.await("the feed has ended", _ -> cluster.marks("ended an idle feed", 0) > 0);
      call(client, "SET missed 1");

      Verb late = cluster.run("feed", "--after", cursor);
      assertThat(late.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(late.err()).contains("the cursor has expired", "kept for 10 s");
    }
  }

  @Test
  void aReadThatFindsOnlyDeclinesGivesANewerCursor() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 1, 1);
        var client = clientOf(cluster)) {
      String cursor = cluster.run("feed").succeeds().err().split("--after ", -1)[1].strip();
      call(client, "TXN poor ADDMIN alice -30 0");

      assertThat(cluster.run("feed", "--after", cursor).succeeds().err())
          .startsWith("Go on with --after c")
          .doesNotContain(cursor);
    }
  }

  @Test
  void aFollowerFindsItsClusterAtNewAddresses() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 1, 1)) {
      cluster.run("feed").succeeds();
      Process follower = feed("--follow");
      try {
        try (var client = clientOf(cluster)) {
          call(client, "TXN before ADD alice 1");
        }
        assertThat(nextLineOf(follower)).contains("before");

        cluster.killAll();
        int port = Ports.freeFor(1);
        cluster.run("up", "--port", port).succeeds();
        var moved = List.of(Ports.member(0, port, false).client().resolve());
        try (var client = new RetryingClient(moved, 0, TestCluster.PATIENCE)) {
          call(client, "TXN after ADD alice 1");
        }

        assertThat(nextLineOf(follower)).contains("after");
      } finally {
        follower.destroyForcibly();
      }
    }
  }

  private static String nextLineOf(Process verb) throws Exception {
    var line = new FutureTask<>(verb.inputReader(UTF_8)::readLine);
    Thread.startVirtualThread(line);
    return line.get(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  @Test
  void aBackupAloneLogsLittleAndAReaderMore() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 1, 1);
        var client = clientOf(cluster)) {
      cluster.run("backup", "--to", dir.resolve("b")).succeeds();
      writeMebibytes(client, "unread");
      cluster.await("the feed has ended", _ -> cluster.marks("ended an idle feed", 0) > 0);

      assertThat(linesOf(feed())).isEmpty();
      writeMebibytes(client, "read");
      Thread.sleep(Backup.LEASE_TICK.plusSeconds(1));
      assertThat(linesOf(feed()).size()).isEqualTo(20);
    }
  }

  /** A follower's folder is a file system of its own. That takes root. */
  @Test
  void aNodeWhoseDiskIsNearlyFullEndsTheFeed() throws Exception {
    assumeTrue(
        shell(
            "truncate -s 8G image && mkfs.ext4 -q image && mkdir disk && mount -o loop image"
                + " disk"));
    try (var cluster = TestCluster.start(dir.resolve("live"), 3, 1);
        var client = clientOf(cluster)) {
      cluster.kill(2);
      assertThat(shell("mv live/node-2 disk && ln -s ../disk/node-2 live/node-2")).isTrue();
      cluster.start(2);
      cluster.awaitHealthy();
      assertThat(linesOf(feed())).isEmpty();
      call(client, "TXN first ADD a 1");
      String cursor = cursorOf(linesOf(feed()).getFirst());

      long filler = dir.resolve("disk").toFile().getUsableSpace() - (500 << 20);
      assertThat(shell("fallocate -l " + filler + " disk/filler")).isTrue();
      cluster.await(
          "the feed has ended", _ -> cluster.marks("ended the feed for a full disk", 0, 1, 2) > 0);
      call(client, "TXN second ADD a 1");
      assertThat(cluster.run("feed", "--after", cursor).err()).contains("the cursor has expired");
    } finally {
      shell("umount --lazy disk");
    }
  }

  private boolean shell(String line) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", line)
            .directory(dir.toFile())
            .inheritIO()
            .start()
            .waitFor()
        == 0;
  }

  private static void writeMebibytes(RetryingClient client, String id) throws IOException {
    for (int each = 0; each < 20; each++) {
      call(client, "TXN " + id + each + " SET large " + "x".repeat(1 << 20));
    }
  }

  private static void awaitMore(TestCluster cluster, Payments payments) {
    long answered = payments.answered();
    cluster.await("payments go on", _ -> payments.answered() > answered + 100);
  }

  private static String cursorOf(String line) {
    return line.split("\"", -1)[3];
  }

  private static List<String> withoutCursors(List<String> lines) {
    return lines.stream()
        .map(it -> it.replace('"', '\'').replaceFirst("'cursor':'[^']*',", ""))
        .toList();
  }

  private Process feed(String... flags) throws IOException {
    return spawn(
        Stream.concat(Stream.of("feed", "--dir=" + dir.resolve("live")), Stream.of(flags))
            .toArray(String[]::new));
  }

  static Process spawn(String... words) throws IOException {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(List.of(words));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  static List<String> linesOf(Process verb) throws InterruptedException {
    List<String> lines = verb.inputReader(UTF_8).lines().toList();
    assertThat(verb.waitFor()).isZero();
    return lines;
  }

  private static RetryingClient clientOf(TestCluster cluster) {
    return new RetryingClient(cluster.forClients().nodes(), 0, TestCluster.PATIENCE);
  }

  private static void call(RetryingClient client, String command) throws IOException {
    assertThat(client.call(List.of(command.split(" ")))).isNotInstanceOf(Reply.Failure.class);
  }
}
