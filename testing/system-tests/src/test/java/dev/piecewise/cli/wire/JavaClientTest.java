package dev.piecewise.cli.wire;

import static dev.piecewise.cli.Await.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.client.Outcome;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.PiecewiseException;
import dev.piecewise.client.Transaction;
import dev.piecewise.store.admin.ClusterFolder;
import dev.piecewise.store.admin.LocalCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java client, on real processes. */
@Timeout(600)
class JavaClientTest {
  private static final String USER = "cards";
  private static final String PASSWORD = "a-long-password-of-the-cards-team";

  @TempDir Path dir;

  @Test
  void eachEndingHasItsOwnOutcome() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 2);
        var client = PiecewiseClient.connect("127.0.0.1:" + cluster.port(0));
        var hasty =
            PiecewiseClient.to("redis://127.0.0.1:" + cluster.port(0))
                .patience(Duration.ZERO)
                .connect()) {
      client
          .commit(
              Transaction.withId("open")
                  .add("a", 100)
                  .set("l*:{a}:2", "zwölf")
                  .set("l*:{a}:1", "")
                  .set("ll:{a}:3", "x"))
          .orThrow();
      Transaction pay = Transaction.create().addMin("a", -30, 0).add("b", 30).get("a").get("none");

      var paid = new Outcome.Committed(List.of(Optional.of("70"), Optional.empty()));
      assertThat(List.of(client.commit(pay), client.commit(pay))).containsOnly(paid);
      Outcome declined = client.commit(Transaction.create().add("b", 1).ifExists("c"));
      assertThat(declined).isEqualTo(new Outcome.Declined(1, List.of("IFEXISTS", "c")));
      assertThatThrownBy(declined::orThrow).isInstanceOf(PiecewiseException.class);
      assertThat(client.commit(Transaction.withId("old@1500000000000").add("b", 1)))
          .as("it may have committed in 2017")
          .isEqualTo(new Outcome.Uncertain());
      Transaction late = Transaction.create("", Duration.ofMillis(1)).add("b", 1);
      Thread.sleep(10);
      // By its end the node has read its clock again.
      assertThat(client.get("b")).contains("30");
      assertThat(client.commit(late)).isEqualTo(new Outcome.Expired());
      assertThat(client.commit(Transaction.create("", Duration.ofHours(2)).add("b", 1)))
          .isInstanceOfSatisfying(
              Outcome.Unknown.class, unknown -> assertThat(unknown.reason()).contains("retention"));
      String uuidOf2022 = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
      String ofAnOrder = uuidOf2022 + "@" + (System.currentTimeMillis() + 600_000);
      assertThat(client.commit(Transaction.withId(ofAnOrder).add("b", 0)))
          .as("B374")
          .isInstanceOf(Outcome.Committed.class);
      assertThatThrownBy(
              () -> client.commit(Transaction.create().add("b", 1).delete("k".repeat(2_000))))
          .isInstanceOf(PiecewiseException.class);
      long soonAllowed = System.currentTimeMillis() + cluster.retention().toMillis() + 115_000;
      assertThat(hasty.commit(Transaction.withId("early@" + soonAllowed).add("b", 1)))
          .as("a copy that is delayed would commit")
          .isInstanceOf(Outcome.Unknown.class);
      assertThat(client.get("b")).contains("30");
      assertThatThrownBy(() -> client.commit(pay.delete("a"))).hasMessageStartingWith("IDREUSED");
      assertThat(client.get(client.keys("l*:{a}:", 5)))
          .containsExactly(Optional.of(""), Optional.of("zwölf"));
      assertThatThrownBy(() -> client.keys("l", 5)).isInstanceOf(IllegalArgumentException.class);
      String half = "gift:{a}" + (char) 0xd83c;
      for (ThrowingCallable call :
          List.<ThrowingCallable>of(
              () -> client.commit(Transaction.withId(half).add("b", 1)),
              () -> client.commit(Transaction.create().add(half, 1)),
              () -> client.commit(Transaction.create().set("c", half)),
              () -> client.get(half),
              () -> client.keys(half, 1))) {
        assertThatThrownBy(call).isInstanceOf(IllegalArgumentException.class);
      }
      String whole = half + (char) 0xdf81;
      client.commit(Transaction.withId(whole).set(whole, whole)).orThrow();
      assertThat(client.get(whole)).contains(whole);

      cluster.kill(0);
      assertThat(hasty.commit(pay)).isInstanceOf(Outcome.Unknown.class);
      assertThatThrownBy(() -> PiecewiseClient.connect("127.0.0.1:" + cluster.port(0)))
          .hasMessageContaining("cannot connect");
      cluster.start(0);
      cluster.awaitHealthy();
      assertThat(client.commit(pay)).isEqualTo(paid);
    }
  }

  @Test
  void itGoesOnThroughNodesThatItWasNotToldOfAndPaysOnce() throws Exception {
    var paid = new AtomicLong();
    var stopped = new AtomicBoolean();
    try (var cluster = TestCluster.start(dir, 3, 2);
        var client =
            PiecewiseClient.to("127.0.0.1:" + cluster.port(0))
                .patience(TestCluster.PATIENCE)
                .connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Runnable payer =
          () -> {
            while (!stopped.get()) {
              client.commit(Transaction.create().add("a", -1).add("b", 1)).orThrow();
              paid.incrementAndGet();
            }
          };
      var payers = Stream.generate(() -> threads.submit(payer)).limit(4).toList();
      try {
        awaitMore(cluster, paid);
        cluster.pause(1);
        awaitMore(cluster, paid);
        cluster.resume(1);
        cluster.awaitHealthy();
        cluster.kill(0);
        awaitMore(cluster, paid);
      } finally {
        stopped.set(true);
      }
      for (Future<?> each : payers) {
        each.get();
      }

      assertThat(client.get(List.of("a", "b")))
          .containsExactly(Optional.of("-" + paid), Optional.of("" + paid));
    }
  }

  @Test
  void itSendsNothingToAnotherClusterAtItsAddress() throws Exception {
    try (var ours = TestCluster.start(dir.resolve("ours"), 1, 1);
        var client = to(ours, 0).connect();
        var hasty = to(ours, 0).patience(Duration.ZERO).connect()) {
      Transaction pay = Transaction.withId("pay").add("a", 1).get("a");
      ours.kill(0);
      ours.killWitness(0);
      Path other = dir.resolve("theirs");
      try {
        Verb.run("up", "--dir", other, "--nodes=1", "--shards=1", "--port", ours.port(0))
            .succeeds();
        until(
            "the client has met the other cluster",
            () -> {
              Outcome outcome = hasty.commit(pay);
              assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
              return outcome.toString().contains("another cluster");
            });
        assertThatThrownBy(() -> hasty.get("a")).isInstanceOf(PiecewiseException.class);
        assertThatThrownBy(() -> hasty.keys("{a}", 1)).isInstanceOf(PiecewiseException.class);
        try (var theirs = to(ours, 0).connect()) {
          assertThat(theirs.get("a")).isEmpty();
        }
      } finally {
        Verb.run("down", "--dir", other);
      }
      ours.startWitness(0);
      ours.start(0);
      assertThat(client.commit(pay).orThrow().number(0)).isEqualTo(1);
    }
  }

  @Test
  void itRefusesAddressesOfTwoClusters() {
    try (var one = TestCluster.start(dir.resolve("one"), 1, 1);
        var other = TestCluster.start(dir.resolve("other"), 1, 1)) {
      assertThatThrownBy(
              () ->
                  PiecewiseClient.connect("127.0.0.1:" + one.port(0), "127.0.0.1:" + other.port(0)))
          .hasMessageContaining("different clusters");
    }
  }

  @Test
  void aPaymentWhoseOutcomeIsForgottenIsNotCalledExpired() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--retention=5");
        var client = to(cluster, 0).connect()) {
      client.commit(Transaction.withId("open").add("a", 100)).orThrow();
      Transaction pay = Transaction.create("", Duration.ofSeconds(5)).add("a", -1);
      client.commit(pay).orThrow();

      until("it is forgotten", () -> !(client.commit(pay) instanceof Outcome.Committed));

      assertThat(client.commit(pay)).isEqualTo(new Outcome.Uncertain());
      assertThat(client.get("a")).contains("99");
    }
  }

  @ParameterizedTest
  @CsvSource({"off, on", "-txn, +txn"})
  void aUserWhoIsRefusedLearnsNothingOfAPaymentUntilLetInAgain(String refusal, String admission)
      throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      setUser(cluster, "on", ">" + PASSWORD, "~*", "+@read", "+@write");
      try (var client = to(cluster, 0).user(USER, PASSWORD).connect();
          var hasty = to(cluster, 0).user(USER, PASSWORD).patience(Duration.ZERO).connect()) {
        Transaction pay = Transaction.create().add("a", 1).get("a");
        Outcome paid = client.commit(pay).orThrow();

        setUser(cluster, refusal);
        until(
            "the user is refused",
            () ->
                hasty.commit(pay) instanceof Outcome.Unknown(String reason)
                    && reason.matches("(NOAUTH|WRONGPASS|NOPERM) .*"));

        setUser(cluster, admission);
        assertThat(client.commit(pay)).isEqualTo(paid);
        assertThat(client.keys("{a}", 1)).isEmpty();
      }
    }
  }

  @Test
  void theFirstKeysAreTheSameForAUserWhoMayReadOnlyPartOfThePrefix() throws Exception {
    List<String> lines = IntStream.range(100, 400).mapToObj(it -> "l:{a}:2027-" + it).toList();
    try (var cluster = TestCluster.start(dir, 1, 2);
        var owner = to(cluster, 0).connect()) {
      setUser(cluster, "on", ">" + PASSWORD, "%R~l:{a}:2027-*", "+@read");
      owner
          .commit(
              new Transaction("fill", lines.stream().map(it -> List.of("SET", it, "")).toList()))
          .orThrow();
      try (var auditor = to(cluster, 0).user(USER, PASSWORD).connect()) {
        for (int limit : List.of(1, 5, 32, 299, Integer.MAX_VALUE)) {
          assertThat(List.of(owner.keys("l:{a}:", limit), auditor.keys("l:{a}:", limit)))
              .containsOnly(lines.stream().limit(limit).toList());
        }
      }
    }
  }

  @Test
  void anIdleClientLearnsOfNewNodesForItsScansToo() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      setUser(cluster, "on", ">" + PASSWORD, "~*", "+@read");
      try (var client = to(cluster, 0).user(USER, PASSWORD).connect()) {
        cluster.run("add", 1).succeeds();
        try (var added =
            new Client(
                LocalCluster.in(new ClusterFolder(dir)).config().node(1).client().resolve(),
                TestCluster.PATIENCE)) {
          until(
              "the client has both its connections to the new node",
              () -> added.call("CLIENT", "LIST").toString().split("user=" + USER, -1).length == 3);
          until(
              "it scans through the new node",
              () ->
                  client.keys("{a}", 1).isEmpty()
                      && added.call("INFO", "commandstats").toString().contains("cmdstat_scan"));
        }
      }
    }
  }

  private static PiecewiseClient.Builder to(TestCluster cluster, int node) {
    return PiecewiseClient.to("127.0.0.1:" + cluster.port(node)).patience(TestCluster.PATIENCE);
  }

  /** If the rules give the password, it returns once the node takes that. */
  private static void setUser(TestCluster cluster, String... rules) throws Exception {
    String[] command =
        Stream.concat(Stream.of("ACL", "SETUSER", USER), Stream.of(rules)).toArray(String[]::new);
    var ok = new Reply.Status("OK");
    try (var operator = cluster.connectAsOperator(0)) {
      until("the user is set", () -> operator.call(command).equals(ok));
      if (List.of(rules).contains(">" + PASSWORD)) {
        until("the user can log in", () -> operator.call("AUTH", USER, PASSWORD).equals(ok));
      }
    }
  }

  private static void awaitMore(TestCluster cluster, AtomicLong paid) {
    long before = paid.get();
    cluster.await("payments go on", _ -> paid.get() > before + 100);
  }
}
