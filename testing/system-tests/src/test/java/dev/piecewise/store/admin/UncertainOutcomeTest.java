package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.PlacementTest.insist;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.recovery.AttemptEvidence;
import dev.piecewise.store.recovery.AttemptEvidence.Kind;
import dev.piecewise.store.recovery.AttemptEvidence.Sign;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Shard 0 has {@code b} and lives on. Shard 1 has {@code a}, and goes back to before two payments.
 */
class UncertainOutcomeTest {
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");
  private static final String KEPT_ID = "{b}kept";
  private static final String LOST_ID = "{a}lost";

  @TempDir Path dir;
  @TempDir Path copies;

  @Test
  void halfATransferIsNeitherCommittedNorAppliedAgain() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 2, "--no-balance", "--repair-after=3600");
        Client client = cluster.connect(0);
        Client eager = cluster.connect(1);
        var threads = Executors.newSingleThreadExecutor()) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,2").succeeds();
      cluster.awaitErasures();
      cluster.awaitHealthy();
      cluster.kill(2);
      assertThat(insist(client, "TXN", "{b}whole", "ADD", "b", "100")).isEqualTo(COMMITTED);
      assertThat(List.of(pay(client, KEPT_ID), pay(client, LOST_ID))).containsOnly(COMMITTED);
      // The read waits until shard 0 has applied both.
      assertThat(insist(client, "GET", "b")).isEqualTo(new Reply.Bulk("40"));
      List.of(3, 4).forEach(cluster::kill);
      cluster.start(2);

      // This resend is under way at the moment when shard 1 serves again.
      Future<Reply> resent = threads.submit(() -> pay(eager, LOST_ID));
      var report = cluster.run("recover", "--lost", "3,4", "--accept-data-loss", "--json");

      assertUncertain(resent.get());
      assertThat(report.succeeds().json().get("at_risk").findValuesAsText("id"))
          .containsExactlyInAnyOrder(KEPT_ID, LOST_ID);
      assertHalvesStay(client);
      Status served = cluster.await("all serve", it -> it.count(Status.Health.UNAVAILABLE) == 0);
      assertThat(served.permanentIds()).isEqualTo(3);
      // A second run finds nothing, and must not pass for a clean result.
      assertThat(cluster.run("recover", "--accept-data-loss").succeeds().out())
          .contains("may not have listed all that is lost or half applied");

      cluster.killAll();
      cluster.run("up").succeeds();
      try (Client later = cluster.connect(0)) {
        assertHalvesStay(later);
      }
      assertThat(cluster.run("recover", "--list", "--json").succeeds().json().findValues("at_risk"))
          .containsExactlyElementsOf(report.json().get("at_risk"));
      assertThat(cluster.run("recover", "--list").succeeds().out())
          .contains("id " + LOST_ID, "UNKNOWN: in slots", "Shard 1 restarts from node 2");
    }
  }

  /** B242. The last payment is within shard 1, and a split then parts its key from its id. */
  @Test
  void halfATransferIsListedAfterItsVotesAreForgotten() throws Exception {
    try (var cluster =
            TestCluster.start(dir, 5, 2, "--no-balance", "--repair-after=3600", "--save-every=1");
        Client client = cluster.connect(0)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,2").succeeds();
      assertThat(insist(client, "TXN", "{b}whole", "ADD", "b", "100", "ADD", "{a}n", "1"))
          .isEqualTo(COMMITTED);
      cluster.await("node 2 has the first payment", _ -> !signsIn(cluster, 2, 1).isEmpty());
      cluster.awaitErasures();
      cluster.awaitHealthy();
      cluster.terminate(2);
      cluster.await("it has stopped", _ -> !cluster.runs(2));
      DurabilityTest.copy(cluster.data(2), copies.resolve("old"));
      cluster.start(2);
      cluster.awaitHealthy();
      assertThat(List.of(pay(client, KEPT_ID), pay(client, LOST_ID))).containsOnly(COMMITTED);
      String[] parted = {"TXN", "{a}parted", "ADD", "x", "-30"};
      assertThat(insist(client, parted)).isEqualTo(COMMITTED);
      int child =
          cluster
              .run("split", 1, "--at", Slots.of(Bytes.of("x")), "--timeout=1m", "--json")
              .succeeds()
              .json()
              .get("child")
              .asInt();
      cluster.run("move", child, "--to", "0,1,3", "--timeout=1m").succeeds();
      awaitNoVotes(cluster, 0, "{b}later");
      awaitNoVotes(cluster, child, "{x}later");
      List.of(2, 3, 4).forEach(cluster::kill);
      Snapshot.putBack(copies.resolve("old"), cluster.data(2));
      cluster.start(2);

      var report = cluster.run("recover", "--lost", "3,4", "--accept-data-loss", "--json");

      assertThat(report.succeeds().json().get("at_risk").findValuesAsText("id"))
          .containsExactlyInAnyOrder(KEPT_ID, LOST_ID, "{a}parted");
      assertHalvesStay(client);
      assertUncertain(insist(client, parted));
      assertThat(insist(client, "GET", "x")).isEqualTo(new Reply.Bulk("-30"));
      // A transaction without an id has left nothing, so only its slots and time can be named.
      assertThat(report.err())
          .containsPattern(
              "UNKNOWN: in slots 8192-\\d+ of shard 1, .* half applied.* from before 2");
    }
  }

  /** B429. The followers stand still under load, so the leader's last commands never commit. */
  @Test
  void aWriteWithinAShardThatNeverCommittedIsUncertain() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--repair-after=3600");
        var threads = Executors.newCachedThreadPool()) {
      int leader = 0;
      List<Integer> lost = List.of(1, 2);
      cluster.run("move", 0, "--lead=" + leader).succeeds();
      var isOver = new AtomicBoolean();
      var confirmed = new AtomicInteger();
      var unconfirmed = new ArrayList<Future<String>>();
      for (String payer : List.of("a", "b", "c", "d")) {
        unconfirmed.add(
            threads.submit(
                () -> {
                  try (Client client = cluster.connect(leader)) {
                    for (int number = 0; ; ) {
                      Reply reply = client.call("TXN", payer + number, "ADD", payer, "1");
                      if (reply.equals(COMMITTED)) {
                        confirmed.incrementAndGet();
                        number++;
                      } else if (isOver.get()) {
                        return payer + number;
                      }
                    }
                  }
                }));
      }
      try {
        cluster.await("they have paid", it -> confirmed.get() > 200 && it.ledBy(leader) == 1);
        lost.forEach(cluster::pause);
      } finally {
        isOver.set(true);
      }
      var ids = new ArrayList<String>();
      for (Future<String> id : unconfirmed) {
        ids.add(id.get());
      }
      cluster.killAll();
      cluster.start(leader);

      var report =
          cluster.run(
              "recover",
              "--lost",
              lost.getFirst() + "," + lost.getLast(),
              "--accept-data-loss",
              "--json");

      List<String> listed = report.succeeds().json().get("at_risk").findValuesAsText("id");
      assertThat(listed).containsAnyElementsOf(ids).hasSizeLessThanOrEqualTo(2 * ids.size());
      try (Client client = cluster.connect(leader)) {
        for (String id : listed) {
          assertUncertain(insist(client, "TXN.STATUS", id));
        }
        for (String id : ids) {
          assertThat(insist(client, "TXN.STATUS", id)).as(id).isNotEqualTo(COMMITTED);
        }
      }
    }
  }

  /** B429. Shard 1's leader coordinates, and its successor refuses what it has logged. */
  @Test
  void aYesThatNeverCommittedAppliesNothing() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    try (var cluster = TestCluster.start(dir, 6, 2, "--no-balance", "--repair-after=3600");
        Client client = cluster.connect(0)) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,5").succeeds();
      cluster.awaitErasures();
      Firewall firewall = cluster.firewall();
      List<String> keys;
      int leader;
      int round = 0;
      do {
        assertThat(++round).as("tries to reach the leader before it steps down").isLessThan(6);
        firewall.heal();
        cluster.awaitHealthy();
        leader = cluster.awaitLeader(1);
        keys = List.of("{a}" + round, "{b}" + round, "{a}set" + round, "{b}set" + round);
      } while (!logsWhileCutOff(cluster, firewall, leader, keys));
      cluster.kill(leader);
      List<Integer> lost = followersOf(leader);
      // Until they have a new term, they would take what its kernel still has to send.
      try (Client other = cluster.connect(lost.getFirst())) {
        assertThat(insist(other, "TXN", "{a}id", "ADD", "{a}n", "1")).isEqualTo(COMMITTED);
      }
      firewall.heal();
      // The read waits until shard 0 has aborted both.
      var nothing = new Reply.Sequence(List.of(new Reply.Nil(), new Reply.Nil()));
      assertThat(insist(client, "MGET", keys.get(1), keys.get(3))).isEqualTo(nothing);
      lost.forEach(cluster::kill);
      cluster.start(leader);

      cluster
          .run("recover", "--lost", lost.getFirst() + "," + lost.getLast(), "--accept-data-loss")
          .succeeds();

      assertThat(insist(client, "MGET", keys.get(0), keys.get(2))).isEqualTo(nothing);
      assertThat(insist(client, "TXN.STATUS", keys.getFirst())).isNotEqualTo(COMMITTED);
    }
  }

  private static List<Integer> followersOf(int leader) {
    return Stream.of(3, 4, 5).filter(it -> it != leader).toList();
  }

  /** Returns whether it still led when a TXN and an MSET came, so that it has voted on both. */
  private static boolean logsWhileCutOff(
      TestCluster cluster, Firewall firewall, int leader, List<String> keys)
      throws IOException, InterruptedException {
    try (Client payer = cluster.connect(leader);
        Client setter = cluster.connect(leader)) {
      assertThat(insist(payer, "TXN", "warm" + keys, "ADD", "a", "1", "ADD", "b", "1"))
          .isEqualTo(COMMITTED);
      assertThat(insist(setter, "MSET", "a", "1", "b", "1")).isEqualTo(new Reply.Status("OK"));
      firewall.cutOff(followersOf(leader));
      payer.send(List.of("TXN", keys.get(0), "ADD", keys.get(0), "-30", "ADD", keys.get(1), "30"));
      setter.send(List.of("MSET", keys.get(2), "1", keys.get(3), "1"));
      for (int look = 0; look < 50; look++) {
        Stream<Sign> logged = Stream.concat(signsOf(cluster, 0, 0), signsOf(cluster, leader, 1));
        if (logged.flatMap(sign -> sign.keys().stream()).toList().containsAll(keys)) {
          return true;
        }
        Thread.sleep(100);
      }
      return false;
    }
  }

  /** A log is trimmed only as it grows, so this keeps writing a key of the shard. */
  private static void awaitNoVotes(TestCluster cluster, int shard, String key) {
    cluster.await(
        "no survivor has a vote in the table or log of shard " + shard,
        _ -> {
          try {
            Scenes.set(cluster, 0, key, "1");
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
          return Stream.of(0, 1)
              .noneMatch(node -> signsIn(cluster, node, shard).contains(Kind.YES));
        });
  }

  /** What {@code recover} would find in a replica. */
  private static List<Kind> signsIn(TestCluster cluster, int node, int shard) {
    return signsOf(cluster, node, shard).map(Sign::kind).toList();
  }

  private static Stream<Sign> signsOf(TestCluster cluster, int node, int shard) {
    var signs = new ArrayList<Sign>();
    try (Client operator = cluster.connectAsOperator(node)) {
      for (String step : List.of("LOG %d 0 1 2000", "ROWS %d 0 " + AttemptEvidence.FROM_IDS)) {
        Reply page =
            operator.call(List.of(("PIECEWISE RECOVER " + step.formatted(shard)).split(" ")));
        signs.addAll(Json.readReply(((Reply.Bulk) page).text(), AttemptEvidence.class).signs());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return signs.stream();
  }

  private static void assertHalvesStay(Client client) throws IOException {
    for (String id : List.of(KEPT_ID, LOST_ID)) {
      assertUncertain(insist(client, "TXN.STATUS", id));
      assertUncertain(pay(client, id));
    }
    assertThat(insist(client, "TXN.STATUS", "{b}whole")).isEqualTo(COMMITTED);
    assertThat(insist(client, "MGET", "a", "b"))
        .isEqualTo(new Reply.Sequence(List.of(new Reply.Nil(), new Reply.Bulk("40"))));
  }

  static Reply pay(Client client, String id) throws IOException {
    return insist(client, "TXN", id, "ADD", "b", "-30", "ADD", "a", "30");
  }

  static void assertUncertain(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Failure.class, it -> assertThat(it.text()).startsWith("UNCERTAIN "));
  }
}
