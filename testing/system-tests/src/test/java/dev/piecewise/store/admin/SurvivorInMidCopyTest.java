package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.recovery.RecoveryState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * B388 and B468. By its slot, the filler is copied after the payer {@code b} and before the payee.
 */
class SurvivorInMidCopyTest {
  private static final Reply OK = new Reply.Status("OK");
  private static final int PAGE_KEYS = 500;
  private static final int OLD_PAGES = 10;
  private static final int BURSTS_TO_THE_PAYER = 4;
  private static final int FILLER_PAGES = 200;
  private static final int MOST_SCENES = 5;

  @TempDir Path dir;
  @TempDir Path copies;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransferIsWholeOrAbsent(boolean beganBlank) throws Exception {
    try (var cluster = refusedWithoutAChoice(beganBlank)) {
      String said = recover(cluster, "--unfinished-copies=undo").succeeds().out();

      assertThat(said)
          .contains(
              beganBlank
                  ? "Shard 0 restarts from node 2, on nodes [2]: no replica"
                  : "copy is undone");
      try (Client later = cluster.connect(2)) {
        assertThat(insist(later, "DBSIZE"))
            .isEqualTo(new Reply.Numeral(beganBlank ? 0 : 2 + OLD_PAGES * PAGE_KEYS));
        if (!beganBlank) {
          assertThat(insist(later, "MGET", "a", "b")).isEqualTo(bulks("0", "100"));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsErasedWithoutAChoiceAndTheCopyCanBeKept(boolean beganBlank) throws Exception {
    try (var cluster = refusedWithoutAChoice(beganBlank)) {
      RecoveryState.ReplicaLog log = logOf(cluster, 2);
      assertThat(log.beforeCopy()).isNotNull();
      assertThat(log.copiedTo() > 0).isEqualTo(log.applied() == 0);

      String said = recover(cluster, "--unfinished-copies=keep").succeeds().out();

      assertThat(said)
          .contains(
              "some of its keys are newer than others", "UNKNOWN", "FENCED: in slots 0-16383");
      try (Client later = cluster.connect(2)) {
        UncertainOutcomeTest.assertUncertain(UncertainOutcomeTest.pay(later, "{a}payment"));
        assertThat(insist(later, "GET", "b")).isEqualTo(new Reply.Bulk("70"));
      }
    }
  }

  /** A copy that ends before the others are lost shows nothing, so the scene is then set again. */
  private TestCluster refusedWithoutAChoice(boolean beganBlank) throws Exception {
    for (int scene = 0; scene < MOST_SCENES; scene++) {
      Path home = Files.createDirectory(dir.resolve("scene" + scene));
      var cluster = TestCluster.start(home, 3, 1, "--repair-after=3600", "--save-every=1");
      boolean refused = false;
      try {
        loseTheOthersInMidCopy(cluster, beganBlank, copies.resolve("old" + scene));
        Verb run = recover(cluster);
        if (run.exitCode() != Exit.HELD) {
          run.isRefused(beganBlank ? "shard 0 (undo leaves it EMPTY)" : "shard 0 (undo loses all");
          assertThat(run.out()).doesNotContain("restarts");
          refused = true;
          return cluster;
        }
        try (Client later = cluster.connect(2)) {
          assertThat(insist(later, "MGET", "a", "b")).as(run.out()).isEqualTo(bulks("30", "70"));
        }
      } finally {
        if (!refused) {
          cluster.close();
        }
      }
    }
    throw new AssertionError("the copy always ended before the others were lost");
  }

  private static Verb recover(TestCluster cluster, Object... flags) {
    return cluster.run("recover", "--lost", "0,1", "--accept-data-loss", flags);
  }

  private static void loseTheOthersInMidCopy(TestCluster cluster, boolean beganBlank, Path old)
      throws Exception {
    try (Client client = cluster.connect(0)) {
      assertThat(insist(client, "MSET", "b", "100", "a", "0")).isEqualTo(OK);
      fill(client, OLD_PAGES);
      long opened = Math.max(logOf(cluster, 0).stored(), logOf(cluster, 1).stored());
      // A stop does not save the table, and a log forgets only what its table has saved.
      until(
          () -> {
            fill(client, 1);
            return logOf(cluster, 2).forgotten() >= opened;
          });
      cluster.terminate(2);
      cluster.await("it has stopped", _ -> !cluster.runs(2));
      if (beganBlank) {
        Files.createDirectory(old);
      } else {
        DurabilityTest.copy(cluster.data(2), old);
      }
      cluster.start(2);
      assertThat(insist(client, "TXN", "{a}payment", "ADD", "b", "-30", "ADD", "a", "30"))
          .isEqualTo(new Reply.Status("COMMITTED"));
      long paid = Math.max(logOf(cluster, 0).stored(), logOf(cluster, 1).stored());
      fill(client, FILLER_PAGES);
      until(
          () -> {
            fill(client, 1);
            return logOf(cluster, 0).forgotten() > paid && logOf(cluster, 1).forgotten() > paid;
          });
      cluster.kill(2);
      Snapshot.putBack(old, cluster.data(2));
      cluster.start(2);
      until(() -> logOf(cluster, 2).exactFrom() > 0);
      // The before-image has had bursts of its own.
      long earlier = cluster.marks("table copy throttled", 2);
      until(
          () ->
              cluster.marks("table copy throttled", 2) - earlier >= BURSTS_TO_THE_PAYER
                  || logOf(cluster, 2).applied() > paid);
      List.of(0, 1).forEach(cluster::kill);
    }
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  private static void until(Condition condition) throws InterruptedException {
    var end = Instant.now().plus(TestCluster.PATIENCE);
    while (true) {
      try {
        if (condition.holds()) {
          return;
        }
      } catch (IOException _) {
        // The node is starting.
      }
      assertThat(Instant.now()).isBefore(end);
      Thread.sleep(20);
    }
  }

  private static void fill(Client client, int pages) throws IOException {
    for (int page = 0; page < pages; page++) {
      var words = new ArrayList<>(List.of("MSET"));
      for (int key = 0; key < PAGE_KEYS; key++) {
        words.addAll(List.of("{c}" + page + "-" + key, "x".repeat(1000)));
      }
      assertThat(insist(client, words.toArray(String[]::new))).isEqualTo(OK);
    }
  }

  private static Reply bulks(String first, String second) {
    return new Reply.Sequence(List.of(new Reply.Bulk(first), new Reply.Bulk(second)));
  }

  private static RecoveryState.ReplicaLog logOf(TestCluster cluster, int node) throws IOException {
    try (Client operator = cluster.connectAsOperator(node)) {
      if (!(operator.call("PIECEWISE", "RECOVER", "WAITING") instanceof Reply.Bulk state)) {
        throw new IOException("node " + node + " is not ready");
      }
      return Json.read(state.text(), RecoveryState.class).replicas().stream()
          .filter(log -> log.group() == 0)
          .findAny()
          .orElseThrow(() -> new IOException("node " + node + " has no replica yet"));
    }
  }
}
