package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Logins.say;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Guards hold on every node, and outlast restarts, a restore and a recovery. B513. */
@Timeout(300)
class GuardTest {
  private static final String GUARDED = "NOPERM only a TXN";

  @TempDir Path dir;

  @Test
  void theVerbAnswersForEveryNodeAndRecoverKeepsTheGuards() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1)) {
      cluster.run("guard", "add").isRefused("guard add PATTERN");
      cluster.run("guard", "add", "a b").isRefused("no space");
      cluster.run("guard", "remove", "ledger:*").isRefused("no guard has that pattern");
      cluster.run("guard", "add", "old:*").succeeds();
      cluster.run("guard", "remove", "old:*").succeeds();

      cluster.pause(2);
      assertUnconfirmedBy2(cluster.run("guard", "add", "ledger:*"));
      // A closed port looks like a firewall that rejects, behind which the node may run. B2077.
      cluster.kill(2);
      assertUnconfirmedBy2(cluster.run("guard", "add", "ledger:*"));
      new Logins(cluster).acl("SETUSER cards on nopass").succeeds();
      cluster.start(2);
      for (int node : List.of(2, 1, 0)) {
        try (Client client = cluster.connect(node)) {
          assertThat(say(client, "INCR ledger:a")).contains(GUARDED);
          assertThat(say(client, "SET old:a 1")).contains("OK");
        }
      }
      assertThat(new Logins(cluster).asOperator(0, "DEL ledger:a")).contains(GUARDED);

      cluster.awaitHealthy();
      cluster.run("guard", "add", "ledger:*").succeeds();
      List.of(1, 2).forEach(cluster::kill);
      cluster.run("recover", "--lost", "1,2", "--accept-data-loss").succeeds();
      assertThat(cluster.run("guard", "list").succeeds().out()).isEqualTo("ledger:*\n");
      try (Client client = cluster.connect(0)) {
        assertThat(say(client, "INCR ledger:a")).contains(GUARDED);
      }
      cluster.run("guard", "add", "ledger:*").succeeds();
    }
  }

  private static void assertUnconfirmedBy2(Verb verb) {
    assertThat(verb.exitCode()).isEqualTo(Exit.INCONCLUSIVE);
    assertThat(verb.err()).contains("nodes [2] have not confirmed");
  }

  @Test
  void aRestoredClusterIsGuardedFromItsFirstReply() throws Exception {
    Path backup = dir.resolve("backup");
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1)) {
      cluster.run("guard", "add", "ledger:*").succeeds();
      assertThat(new Logins(cluster).asOperator(0, "TXN t ADD ledger:a 7")).contains("COMMITTED");
      cluster.run("backup", "--to", backup).succeeds();
    }
    Path restored = dir.resolve("r");
    Verb.run("restore", "--from", backup, "--dir", restored, "--nodes", 1, "--coordinators", 1)
        .succeeds();
    var atFounder =
        CompletableFuture.supplyAsync(() -> firstReplyAt(restored, 0), Thread.ofPlatform()::start);
    var atEmptyNode =
        CompletableFuture.supplyAsync(() -> firstReplyAt(restored, 1), Thread.ofPlatform()::start);
    try (var cluster = TestCluster.resume(restored);
        Client client = cluster.connect(1)) {
      assertThat(List.of(atFounder.join(), atEmptyNode.join()))
          .allMatch(it -> it.contains(GUARDED));
      assertThat(say(client, "GET ledger:a")).contains("7");
      assertThat(cluster.run("guard", "list").succeeds().out()).isEqualTo("ledger:*\n");
      cluster.run("guard", "remove", "ledger:*").succeeds();
      assertThat(say(client, "SET ledger:a 8")).contains("OK");
      assertThat(say(client, "GET ledger:a")).contains("8");
    }
  }

  /** To a plain write that is sent from before the node's start, until it is not refused. */
  private static String firstReplyAt(Path folder, int node) {
    long endNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      int port = LocalCluster.in(new ClusterFolder(folder)).config().node(node).client().port();
      try (var client = new Client(new Socket(InetAddress.getLoopbackAddress(), port))) {
        Reply reply = client.call("INCR", "ledger:a");
        if (!reply.refuses()) {
          return reply.toString();
        }
      } catch (IOException _) {
        LockSupport.parkNanos(1_000_000);
      }
    }
    return "none";
  }
}
