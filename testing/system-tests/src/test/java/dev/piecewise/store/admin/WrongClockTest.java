package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.cli.wire.Programs;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node's wall clock is a year ahead, which libfaketime arranges. */
class WrongClockTest {
  private static final int FAST = 1;
  private static final int SHARDS = 3;
  private static final Duration AHEAD = Duration.ofDays(365);
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  /** Enough to fall on every shard, and so on the one that the fast node leads. */
  private static final int IDS = 12;

  @TempDir Path dir;

  @Test
  void anExpiredIdStaysExpiredThoughEveryClockGoesBack() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS)) {
      cluster.killAll();
      launch("up");
      cluster.awaitHealthy();
      long until = System.currentTimeMillis() + Duration.ofMinutes(10).toMillis();
      assertThat(sendEach(cluster, 0, "late", until)).allMatch(WrongClockTest::isExpired);

      cluster.killAll();
      cluster.run("up").succeeds();
      cluster.run("split", 0).succeeds();
      assertThat(sendEach(cluster, 2, "late", until)).allMatch(WrongClockTest::isExpired);
      // The bound went no further than the deadline that was refused.
      assertThat(sendEach(cluster, 2, "later", until + 1)).containsOnly(COMMITTED);
    }
  }

  @Test
  void oneFastClockMakesNoDeadlineExpire() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS, "--retention", "8")) {
      restartAhead(cluster);
      cluster.await(
          "the fast node leads a shard",
          status -> status.shards().stream().anyMatch(it -> Objects.equals(it.leader(), FAST)));
      long farOff = System.currentTimeMillis() + AHEAD.toMillis() + 3_000;
      assertThat(sendEach(cluster, FAST, "ahead", farOff)).containsOnly(COMMITTED);
      awaitMark(cluster, "kept an id until its deadline", FAST);

      for (int node = 0; node < 3; node++) {
        try (Client client = cluster.connect(node)) {
          for (int id = 0; id < IDS; id++) {
            long until = System.currentTimeMillis() + 8_000;
            assertThat(send(client, node + "-fresh" + id, until)).isEqualTo(COMMITTED);
          }
        }
      }
      assertThat(sendEach(cluster, FAST, "ahead", farOff)).containsOnly(COMMITTED);
      // To the other nodes that deadline is too far off, which is an error only for a new id.
      assertThat(sendEach(cluster, 2, "ahead", farOff)).containsOnly(COMMITTED);
      assertThat(sendEach(cluster, 2, "too-far", farOff))
          .containsOnly(
              new Reply.Failure(
                  "ERR UNTIL or the id's date is further off than the retention time of 8000 ms"));
    }
  }

  @Test
  void anIdleNodeIsNotInDoubtAfterAWriteFromAFastClock() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      restartAhead(cluster);
      try (Client fast = cluster.connect(FAST);
          Client idle = cluster.connect(2)) {
        assertThat(fast.call(List.of("INCR", "count"))).isEqualTo(new Reply.Numeral(1));
        // Nothing has been written before, so it is this stamp that is forgotten.
        awaitMark(cluster, "forgot votes", 0, 1, 2);
        assertThat(idle.call(List.of("INCR", "count"))).isEqualTo(new Reply.Numeral(2));
      }
    }
  }

  private static List<Reply> sendEach(TestCluster cluster, int node, String prefix, long until)
      throws IOException {
    var replies = new ArrayList<Reply>();
    try (Client client = cluster.connect(node)) {
      for (int id = 0; id < IDS; id++) {
        replies.add(send(client, prefix + id, until));
      }
    }
    return replies;
  }

  private static Reply send(Client client, String id, long until) throws IOException {
    // Every other id is dated, since only those are forgotten.
    boolean dated = id.charAt(id.length() - 1) % 2 == 0;
    return client.call(
        List.of(
            "TXN",
            dated ? id + "@" + until : id,
            "UNTIL",
            Long.toString(until),
            "ADD",
            "sum",
            "1"));
  }

  private static boolean isExpired(Reply reply) {
    return reply instanceof Reply.Failure(String error) && error.startsWith("EXPIRED");
  }

  private static void awaitMark(TestCluster cluster, String mark, Integer... nodes) {
    cluster.await("a shard has " + mark, _ -> cluster.marks(mark, nodes) > 0);
  }

  private void restartAhead(TestCluster cluster) throws IOException, InterruptedException {
    cluster.kill(FAST);
    launch("start", Integer.toString(FAST));
    cluster.awaitHealthy();
  }

  /** Runs a verb in a process whose clock is ahead. The nodes that it starts inherit that clock. */
  private void launch(String... verb) throws IOException, InterruptedException {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    command.addAll(List.of(verb));
    command.addAll(List.of("--dir", dir.toString()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("LD_PRELOAD", libfaketime().toString());
    builder.environment().put("FAKETIME", "+" + AHEAD.toDays() + "d");
    builder.environment().put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    builder.environment().put("NO_FAKE_STAT", "1");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static Path libfaketime() throws IOException {
    try (Stream<Path> folders = Files.list(Path.of("/usr/lib"))) {
      Optional<Path> library =
          folders
              .map(folder -> folder.resolve("faketime/libfaketimeMT.so.1"))
              .filter(Files::exists)
              .findFirst();
      Programs.require(library.isPresent(), "libfaketime");
      return library.orElseThrow();
    }
  }
}
