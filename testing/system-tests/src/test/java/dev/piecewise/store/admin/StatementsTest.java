package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Statements.Line;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Accounts' histories under load, through failovers, a split, a move, a backup and a recovery. */
@Timeout(600)
class StatementsTest {
  @TempDir Path dir;

  @Test
  void noReaderMissesALineAndTheBooksBalanceInEveryCopy() throws Exception {
    Path backup = dir.resolve("backup");
    try (var cluster = TestCluster.start(dir.resolve("live"), 4, 2);
        var load = new Statements(cluster.forClients().nodes())) {
      awaitPayments(cluster, load);
      int leader = cluster.awaitLeader(0);
      cluster.kill(leader);
      awaitPayments(cluster, load);
      cluster.start(leader);
      cluster.awaitHealthy();
      cluster.run("split", 0).succeeds();
      awaitPayments(cluster, load);
      boolean isOnNode3 = cluster.status().shards().getFirst().replicas().contains(3);
      cluster.run("move", 0, "--to", isOnNode3 ? "0,1,2" : "1,2,3").succeeds();

      Set<String> beforeBackup = load.committed();
      String cursor =
          cluster.run("backup", "--to", backup, "--json").succeeds().json().get("cursor").asText();
      awaitPayments(cluster, load);
      List<List<Line>> followed = load.stop();

      List<List<Line>> books = Statements.audited(cluster.forClients().nodes());
      assertThat(Statements.idsIn(books)).isEqualTo(load.committed());
      for (int account = 0; account < Statements.ACCOUNTS; account++) {
        assertThat(books.get(account)).startsWith(followed.get(account).toArray(Line[]::new));
      }

      Set<String> backedUp = idsRestoredFrom(backup);
      assertThat(backedUp.containsAll(beforeBackup)).isTrue();
      assertThat(FeedTest.linesOf(FeedTest.spawn("export", "--from=" + backup, "--match=lines:*")))
          .hasSize(2 * backedUp.size());
      assertThat(linesFedAfter(cursor))
          .isEqualTo(
              books.stream()
                  .flatMap(List::stream)
                  .filter(it -> !backedUp.contains(it.txn()))
                  .collect(Collectors.toSet()));
    }
  }

  @Test
  void aRecoveryKeepsTheEntriesAndTheirIdsGoOnRising() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("live"), 3, 2)) {
      try (var load = new Statements(cluster.forClients().nodes())) {
        awaitPayments(cluster, load);
        load.stop();
      }
      List<List<Line>> books = Statements.audited(cluster.forClients().nodes());
      List<InetSocketAddress> survivor = cluster.forClients().nodes().subList(0, 1);
      // With one node down, a commit shows that the survivor has all that came before it.
      cluster.kill(2);
      try (var client = new RetryingClient(survivor, 0, TestCluster.PATIENCE)) {
        client.call(List.of("TXN", "barrier", "SET", "a", "1", "SET", "b", "1"));
        cluster.kill(1);
        cluster.run("recover", "--lost", "1,2", "--accept-data-loss").succeeds();
        assertThat(Statements.audited(survivor)).isEqualTo(books);

        // The balances add up to 0, so the greatest is well above the floor.
        int payer =
            IntStream.range(0, Statements.ACCOUNTS)
                .boxed()
                .max(Comparator.comparingLong(it -> books.get(it).getLast().balance()))
                .orElseThrow();
        String command =
            "TXN later ADD bal:{P} -1 XADD lines:{P} bal:{P} -1 ADD bal:{Q} 1 XADD lines:{Q} bal:{Q} 1"
                .replace("{P}", "{" + payer + "}")
                .replace("{Q}", "{" + (payer + 1) % Statements.ACCOUNTS + "}");
        client.call(List.of(command.split(" ")));
        assertThat(Statements.audited(survivor).get(payer).getLast().txn()).isEqualTo("later");
      }
    }
  }

  private Set<String> idsRestoredFrom(Path backup) throws IOException {
    Path folder = dir.resolve("restored");
    Verb.run("restore", "--from", backup, "--dir", folder, "--nodes", 1, "--shards", 3).succeeds();
    try (var restored = TestCluster.resume(folder)) {
      return Statements.idsIn(Statements.audited(restored.forClients().nodes()));
    }
  }

  private Set<Line> linesFedAfter(String cursor) throws Exception {
    var lines = new HashSet<Line>();
    Process feed = FeedTest.spawn("feed", "--dir=" + dir.resolve("live"), "--after=" + cursor);
    var mapper = new ObjectMapper();
    for (String text : FeedTest.linesOf(feed)) {
      JsonNode line = mapper.readTree(text);
      Iterator<JsonNode> entries = line.get("entries").iterator();
      for (JsonNode op : line.get("ops")) {
        if (op.get(0).asText().equals("XADD")) {
          JsonNode entry = entries.next();
          lines.add(
              new Line(
                  entry.get("id").asText(),
                  line.get("id").asText(),
                  op.get(3).asLong(),
                  entry.get("balance").asLong()));
        }
      }
    }
    return lines;
  }

  private static void awaitPayments(TestCluster cluster, Statements load) {
    int before = load.committed().size();
    cluster.await("payments go on", _ -> load.committed().size() > before + 300);
  }
}
