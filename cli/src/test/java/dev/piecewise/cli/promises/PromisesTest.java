package dev.piecewise.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.history.Exchange;
import dev.piecewise.audit.history.HistoryChecker;
import dev.piecewise.audit.history.Recorder;
import dev.piecewise.audit.history.Violation;
import dev.piecewise.audit.history.Workload;
import dev.piecewise.audit.wire.Reply;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.promises.Nemesis.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every promise of docs/promises.md, judged only by what clients saw while nodes failed. Takes
 * {@code -Dpromises.seed}, {@code .seconds} and {@code .nodes}. A run that fails leaves its
 * history, its faults and the nodes' folders behind.
 */
class PromisesTest {
  private static final long SEED = Long.getLong("promises.seed", 1);
  private static final Duration LENGTH = Duration.ofSeconds(Long.getLong("promises.seconds", 45));
  private static final int SHARD_HOLDERS = Integer.getInteger("promises.nodes", 3);
  private static final int SHARDS = 6;

  /** Often enough that logs are cut, and that a node that was away needs a snapshot. */
  private static final String SAVE_EVERY = "500";

  private static final int COMMITS_FOR_EACH_FAULT = 200;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** A pass means little unless each of these was seen at least so often under the faults. */
  private static final Map<String, Integer> ENOUGH =
      Map.of(
          "APPEND answered", 500,
          "MGET answered", 500,
          "EXEC answered", 500,
          "EXEC null", 10,
          "EXEC EXECABORT", 10,
          "TXN COMMITTED", 200,
          "TXN DECLINED", 20,
          "TXN IDREUSED", 10,
          "TXN in doubt", 10,
          "EXEC in doubt", 10);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final List<Fault> inflicted = new ArrayList<>();

  @Test
  void clientsSeeEveryPromiseKeptWhileNodesFail() throws Exception {
    try (var cluster =
            TestCluster.start(
                dir.resolve("cluster"),
                SHARD_HOLDERS,
                SHARDS,
                "--coordinators",
                "1",
                "--save-every",
                SAVE_EVERY);
        var firewall =
            new Firewall(cluster.status().nodes().stream().map(n -> n.peer().resolve()).toList())) {
      var recorder = new Recorder(cluster.forClients().nodes());
      var nemesis = new Nemesis(cluster, SHARD_HOLDERS, firewall, recorder, dir, SEED);
      Map<String, Integer> tally;
      try (var workload = new Workload(recorder, PATIENCE)) {
        workload.start(SEED);
        strike(nemesis, recorder);
        workload.stop();
        tally = tally(recorder.history());
        System.out.printf("seed %d: %d faults, %s%n", SEED, inflicted.size(), tally);
        healAndReadBack(cluster, workload);
      } catch (Exception | AssertionError failure) {
        // A wrong answer matters more than whatever stopped the run, and may be its cause.
        keep(recorder.history(), nemesis);
        HistoryChecker.check(recorder.history())
            .forEach(violation -> failure.addSuppressed(new AssertionError(violation)));
        throw failure;
      }

      List<Exchange> history = recorder.history();
      List<Violation> violations = HistoryChecker.check(history);
      System.out.printf(
          "seed %d: %d exchanges, %d packets dropped, %d violations%n",
          SEED, history.size(), nemesis.droppedPackets(), violations.size());
      if (!violations.isEmpty()) {
        keep(history, nemesis);
      }
      assertThat(violations).as("violations, with the history in %s", dir).isEmpty();
      ENOUGH.forEach(
          (what, least) ->
              assertThat(tally.getOrDefault(what, 0)).as(what).isGreaterThanOrEqualTo(least));
      if (inflicted.stream().anyMatch(Fault::needsFirewall)) {
        assertThat(nemesis.droppedPackets()).as("packets dropped").isPositive();
      }
    }
  }

  /** Every kind of fault at least once, however long that takes, and more until the time is up. */
  private void strike(Nemesis nemesis, Recorder recorder) throws Exception {
    boolean canCut = Firewall.isAvailable();
    if (!canCut) {
      System.out.println("THE NETWORK IS NOT CUT IN THIS RUN: that takes nftables and root.");
    }
    List<Fault> kinds =
        Arrays.stream(Fault.values()).filter(fault -> canCut || !fault.needsFirewall()).toList();
    Instant end = Instant.now().plus(LENGTH);
    awaitCommits(recorder, COMMITS_FOR_EACH_FAULT);
    nemesis.backUpAll();
    var deck = new ArrayList<Fault>();
    while (inflicted.size() < kinds.size() || Instant.now().isBefore(end)) {
      if (deck.isEmpty()) {
        deck.addAll(nemesis.shuffled(kinds));
      }
      int goal = recorder.commits() + COMMITS_FOR_EACH_FAULT;
      nemesis.inflict(deck.getFirst());
      inflicted.add(deck.removeFirst());
      awaitCommits(recorder, goal);
    }
    assertThat(inflicted).containsAll(kinds);
  }

  private static void awaitCommits(Recorder recorder, int goal) throws InterruptedException {
    Instant deadline = Instant.now().plus(PATIENCE);
    while (recorder.commits() < goal && Instant.now().isBefore(deadline)) {
      Thread.sleep(20);
    }
    assertThat(recorder.commits()).as("commits").isGreaterThanOrEqualTo(goal);
  }

  /**
   * Everything is read without each node in turn, so that no one replica can cover for the rest.
   */
  private static void healAndReadBack(TestCluster cluster, Workload workload) throws Exception {
    cluster.awaitHealthy();
    cluster.await("nothing is in doubt", status -> status.inDoubt() == 0);
    workload.readEverything(0);
    workload.writeEverything(SHARD_HOLDERS);
    for (int node = 0; node < SHARD_HOLDERS; node++) {
      cluster.awaitHealthy();
      cluster.kill(node);
      workload.readEverything(node + 1);
      cluster.start(node);
    }
  }

  private static Map<String, Integer> tally(List<Exchange> history) {
    var tally = new TreeMap<String, Integer>();
    for (Exchange each : history) {
      if (!each.says("QUEUED") && !each.says("OK")) {
        tally.merge(each.verb() + " " + gist(each), 1, Integer::sum);
      }
    }
    return tally;
  }

  private static String gist(Exchange exchange) {
    if (exchange.inDoubt()) {
      return "in doubt";
    }
    return switch (exchange.reply()) {
      case Reply.Status(String text) -> text.split(" ", 2)[0];
      case Reply.Failure(String text) -> text.split(" ", 2)[0];
      case Reply.Nil _ -> "null";
      default -> "answered";
    };
  }

  private void keep(List<Exchange> history, Nemesis nemesis) throws IOException {
    Iterable<String> lines = () -> history.stream().map(Exchange::toString).iterator();
    Files.write(dir.resolve("history.txt"), lines);
    Files.write(dir.resolve("faults.txt"), nemesis.diary());
    System.out.println("The history, the faults and the nodes' folders are in " + dir);
  }
}
