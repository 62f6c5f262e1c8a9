package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds under load, through a failover, a split and a backup, and in the feed. */
@Timeout(600)
class HoldsTest {
  private static final String LARGE = "x".repeat(5_000);
  private static final long FAR_OFF = 9_000_000_000_000L;

  @TempDir Path dir;

  @Test
  void whatIsLeftOfEachHoldComesBackOnceInEveryCopy() throws Exception {
    Path backup = dir.resolve("backup");
    try (var cluster = TestCluster.start(dir.resolve("live"), 3, 2);
        var client = new RetryingClient(cluster.forClients().nodes(), 0, TestCluster.PATIENCE);
        var load = new CardPayments(cluster.forClients().nodes())) {
      client.call(
          List.of("TXN", "login", "SET", "session", LARGE, "EXPIREAT", "session", "" + FAR_OFF));
      awaitPayments(cluster, load);
      int leader =
          cluster
              .await("it has a leader", it -> it.shards().getFirst().leader() != null)
              .shards()
              .getFirst()
              .leader();
      cluster.kill(leader);
      awaitPayments(cluster, load);
      cluster.start(leader);
      cluster.awaitHealthy();
      cluster.run("split", 0).succeeds();
      cluster.run("split", 1).succeeds();
      String cursor =
          cluster.run("backup", "--to", backup, "--json").succeeds().json().get("cursor").asText();
      awaitPayments(cluster, load);
      load.stop();
      awaitEnds(cluster, client);
      load.audit(CardPayments.balancedLines(client));
      assertThatTheFeedLeadsOnFrom(backup, cursor, client);
    }
    Path folder = dir.resolve("restored");
    Verb.run("restore", "--from", backup, "--dir", folder, "--nodes", 1, "--shards", 3).succeeds();
    try (var restored = TestCluster.resume(folder);
        var client = new RetryingClient(restored.forClients().nodes(), 0, TestCluster.PATIENCE)) {
      awaitEnds(restored, client);
      CardPayments.balancedLines(client);
      assertThat(client.call(List.of("PEXPIRETIME", "session")))
          .isEqualTo(new Reply.Numeral(FAR_OFF));
    }
  }

  /** A reader that keeps no clock comes to the live balances, and is left with no hold. */
  private void assertThatTheFeedLeadsOnFrom(Path backup, String cursor, RetryingClient client)
      throws Exception {
    var mapper = new ObjectMapper();
    var numbers = new HashMap<String, Long>();
    for (String text :
        FeedTest.linesOf(FeedTest.spawn("export", "--from=" + backup, "--match=[bh]*"))) {
      JsonNode row = mapper.readTree(text);
      numbers.put(row.get("key").asText(), row.get("value").asLong());
      assertThat(row.has("returns_to")).isEqualTo(row.get("key").asText().startsWith("hold"));
    }
    for (String text :
        FeedTest.linesOf(
            FeedTest.spawn("feed", "--dir=" + dir.resolve("live"), "--after=" + cursor))) {
      for (JsonNode op : mapper.readTree(text).get("ops")) {
        switch (op.get(0).asText()) {
          case "SET", "ADD", "ADDMIN" ->
              numbers.merge(op.get(1).asText(), op.get(2).asLong(), Long::sum);
          case "DEL" -> assertThat(numbers.remove(op.get(1).asText())).isNotNull();
          default -> assertThat(op.get(0).asText()).isIn("XADD", "RETURNAT");
        }
      }
    }
    assertThat(numbers).hasSize(Statements.ACCOUNTS);
    for (var balance : numbers.entrySet()) {
      assertThat(client.call(List.of("GET", balance.getKey())))
          .isEqualTo(new Reply.Bulk("" + balance.getValue()));
    }
  }

  /** A count touches no key, so it is the sweep that has ended them. */
  private static void awaitEnds(TestCluster cluster, RetryingClient client) {
    var lasting = new Reply.Numeral(2 * Statements.ACCOUNTS + 1);
    cluster.await(
        "every hold has ended",
        _ -> {
          try {
            return client.call(List.of("DBSIZE")).equals(lasting);
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        });
  }

  private static void awaitPayments(TestCluster cluster, CardPayments load) {
    int before = load.made();
    cluster.await("payments go on", _ -> load.made() > before + 300);
  }
}
