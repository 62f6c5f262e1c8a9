package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.insist;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.RecoveryState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The last step of {@code recover}, on real processes. Keys tagged b are in the lower half of the
 * slots, and those tagged a in the upper half.
 */
class ShardReconciliationTest {
  private static final String[] STILL = {"--no-balance", "--repair-after=3600"};
  private static final List<Integer> LOWER_NODES = List.of(0, 1, 2);
  private static final List<Integer> UPPER_NODES = List.of(3, 4, 5);

  @TempDir Path dir;
  @TempDir Path backups;

  @Test
  void keysThatARolledBackShardKeepsLockedAreFreedAndTheGuessIsListed() throws Exception {
    // The leader must not step down between the pause of its followers and the next request.
    try (var cluster =
        TestCluster.start(
            dir, 6, 2, "--no-balance", "--repair-after=3600", "--suspect-after=1500")) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      cluster.awaitErasures();
      cluster.awaitHealthy();
      backUpUndecidedVotes(cluster);
      try (var client = cluster.connect(0)) {
        // Shard 0 now surely depends on a write that the backup lacks.
        insist(client, "MSET", "a", "1", "b", "1");
      }
      // The next collection may take only older votes, and a vote that is kept decides its attempt.
      long latest =
          evidenceOf(cluster, 1).stream()
              .flatMap(page -> page.signs().stream())
              .mapToLong(sign -> sign.attempt().stamp())
              .max()
              .orElseThrow();
      cluster.await(
          "shard 0 forgets the votes",
          _ -> evidenceOf(cluster, 0).stream().anyMatch(page -> page.forgottenBelow() > latest));
      restore(cluster, UPPER_NODES);
      forceUpperShard(cluster);
      cluster.await("both votes are orphaned", status -> status.orphaned() == 2);
      assertThat(cluster.run("status").out()).contains("Run recover");

      JsonNode decided = recover(cluster, "--json").json().at("/reconciliation/transactions");
      assertThat(decided).hasSize(2);
      assertThat(decided)
          .filteredOn(it -> it.at("/keys/0").asText().equals("{a}plain"))
          .singleElement()
          .matches(it -> it.get("guessed").asBoolean() && !it.get("committed").asBoolean());
      try (var client = cluster.connect(0)) {
        insist(client, "SET", "{a}plain", "free");
        // The outage may have made the coordinator withdraw the attempt, and try another later.
        boolean committed = decided.findValuesAsText("basis").contains("outcome_record");
        assertThat(insist(client, "EXISTS", "{a}paid"))
            .isEqualTo(new Reply.Numeral(committed ? 1 : 0));
      }
      long before = votesForgotten(cluster);
      cluster.await(
          "votes are forgotten again",
          status -> status.inDoubt() == 0 && votesForgotten(cluster) > before);
    }
  }

  @Test
  void aParentThatIsEmptyAgainLeavesItsChildsSlotsAlone() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, STILL)) {
      splitApart(cluster);
      LOWER_NODES.forEach(cluster::kill);

      assertThat(recover(cluster, "--lost", "0,1,2").out())
          .contains("Shard 0 has deleted its stale copy of slots 8192-16383");
      try (var client = cluster.connect(3)) {
        assertThat(insist(client, "GET", "a")).isEqualTo(new Reply.Bulk("kept"));
        assertThat(insist(client, "DBSIZE")).isEqualTo(new Reply.Numeral(1));
      }
    }
  }

  @Test
  void aChildThatIsEmptyAgainServesItsSlots() throws Exception {
    try (var cluster = TestCluster.start(dir, 6, 1, STILL)) {
      splitApart(cluster);
      UPPER_NODES.forEach(cluster::kill);

      assertThat(recover(cluster, "--lost", "3,4,5").out())
          .contains("Shard 1 had lost slots 8192-16383");
      try (var client = cluster.connect(0)) {
        assertThat(insist(client, "DBSIZE")).isEqualTo(new Reply.Numeral(1));
        insist(client, "MSET", "a", "again", "b", "again");
        assertThat(insist(client, "GET", "a")).isEqualTo(new Reply.Bulk("again"));
      }
    }
  }

  @Test
  void aHealthyClusterUnderLoadIsLeftAsItIs() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var running = new AtomicBoolean(true);
      var transfers = threads.submit(() -> transferWhile(running, cluster));
      try {
        var split = threads.submit(() -> cluster.run("split", 0).succeeds());
        do {
          JsonNode report = recover(cluster, "--json").json().get("reconciliation");
          assertThat(report.get("slots")).isEmpty();
          assertThat(report.get("transactions")).isEmpty();
        } while (!split.isDone());
        split.get();
      } finally {
        running.set(false);
      }

      try (var client = cluster.connect(0)) {
        var total = new Reply.Bulk(transfers.get().toString());
        assertThat(List.of(insist(client, "GET", "a"), insist(client, "GET", "c")))
            .containsOnly(total);
      }
      assertThat(cluster.status().shards()).hasSize(3);
      assertThat(cluster.marks("restored a seal", 0, 1, 2)).isZero();
    }
  }

  /** Shard 0 cannot commit, so shard 1 cannot learn the decisions before its folders are copied. */
  private void backUpUndecidedVotes(TestCluster cluster) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var withId = cluster.connect(3);
        var plain = cluster.connect(3)) {
      // A coordinator holds a write back if it suspects the leader or has not written lately.
      cluster.await("node 0 leads", it -> Objects.equals(it.shards().getFirst().leader(), 0));
      insist(plain, "MSET", "a", "0", "b", "0");
      insist(withId, "MSET", "a", "0", "b", "0");
      insist(plain, "MSET", "a", "0", "b", "0");
      List<Integer> followers = List.of(1, 2);
      followers.forEach(cluster::pause);
      var first = threads.submit(() -> withId.call("TXN", "{b}id", "ADD", "{a}paid", "1"));
      var second = threads.submit(() -> plain.call("MSET", "{a}plain", "1", "{b}plain", "1"));
      cluster.await(
          "shard 1 has voted",
          status -> status.shards().getFirst().leader() == null && status.inDoubt() == 2);
      UPPER_NODES.forEach(cluster::pause);
      for (int node : UPPER_NODES) {
        DurabilityTest.copy(cluster.data(node), backups.resolve("node-" + node));
      }
      followers.forEach(cluster::resume);
      UPPER_NODES.forEach(cluster::resume);
      first.get();
      second.get();
    }
    cluster.await("both are decided", status -> status.allHealthy() && status.inDoubt() == 0);
  }

  private void restore(TestCluster cluster, List<Integer> nodes) throws IOException {
    nodes.forEach(cluster::kill);
    for (int node : nodes) {
      Snapshot.putBack(backups.resolve("node-" + node), cluster.data(node));
      cluster.start(node);
    }
  }

  /** All that a recovery has done if it is killed before it reconciles. */
  private static void forceUpperShard(TestCluster cluster) throws Exception {
    cluster.await(
        "shard 1 waits for an operator",
        status ->
            UPPER_NODES.stream().allMatch(node -> status.nodes().get(node).oldDisk())
                && upperLogs(cluster).stream().filter(RecoveryState.ReplicaLog::incomplete).count()
                    == UPPER_NODES.size());
    var hosts = new RecoveryState.GroupHosts(1, UPPER_NODES, null);
    RecoveryState.ReplicaLog best =
        new SurvivingReplicas(hosts, upperLogs(cluster)).best().orElseThrow();
    String order =
        "PIECEWISE RECOVER RESTART 1 %d %d %d 3 4 5"
            .formatted(best.term(), best.stored(), System.currentTimeMillis() << 20);
    try (var operator = cluster.connectAsOperator(best.node())) {
      operator.call(List.of(order.split(" ")));
    }
  }

  private static List<RecoveryState.ReplicaLog> upperLogs(TestCluster cluster) {
    var logs = new ArrayList<RecoveryState.ReplicaLog>();
    for (int node : UPPER_NODES) {
      try (var operator = cluster.connectAsOperator(node)) {
        var state = (Reply.Bulk) operator.call("PIECEWISE", "RECOVER", "WAITING");
        logs.addAll(Json.read(state.text(), RecoveryState.class).replicas());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return logs;
  }

  /** What the table of the shard's leader shows of the attempts across shards. */
  private static List<AttemptEvidence> evidenceOf(TestCluster cluster, int shard) {
    var pages = new ArrayList<AttemptEvidence>();
    try (var operator = cluster.connectAsOperator(cluster.awaitLeader(shard))) {
      for (String next = AttemptEvidence.FROM_VOTES; next != null; next = pages.getLast().next()) {
        Reply page = operator.call("PIECEWISE", "RECOVER", "ROWS", "" + shard, "0", next);
        pages.add(Json.read(((Reply.Bulk) page).text(), AttemptEvidence.class));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pages;
  }

  private static void splitApart(TestCluster cluster) throws Exception {
    try (var client = cluster.connect(0)) {
      insist(client, "MSET", "a", "kept", "b", "kept");
    }
    cluster.run("split", 0).succeeds();
    cluster.run("move", 0, "--to", "0,1,2").succeeds();
    cluster.run("move", 1, "--to", "3,4,5").succeeds();
    cluster.awaitErasures();
    cluster.awaitHealthy();
  }

  private static Integer transferWhile(AtomicBoolean running, TestCluster cluster)
      throws Exception {
    int sent = 0;
    try (var client = cluster.connect(1)) {
      do {
        insist(client, "TXN", "t" + sent++, "ADD", "a", "1", "ADD", "c", "1");
      } while (running.get());
    }
    return sent;
  }

  private static long votesForgotten(TestCluster cluster) {
    return cluster.marks("forgot votes", 0, 1, 2);
  }

  private static Verb recover(TestCluster cluster, Object... flags) {
    return cluster.run("recover", "--accept-data-loss", "--timeout", "90s", flags).succeeds();
  }
}
