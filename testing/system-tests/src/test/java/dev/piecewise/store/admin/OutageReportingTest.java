package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.Http;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What real nodes say of their troubles: to load balancers, to Prometheus and in their logs. */
class OutageReportingTest {
  private static final Reply PONG = new Reply.Status("PONG");

  @TempDir Path dir;

  @Test
  void nodesThatAreCutOffSaySoAndTheOthersDoNot() throws Exception {
    assumeTrue(Firewall.isAvailable(), "needs nftables");
    try (var cluster = TestCluster.start(dir, 3, 4, "--coordinators=1")) {
      List<Integer> all = List.of(0, 1, 2, 3);
      all.forEach(node -> awaitReady(cluster, node, 200));
      Firewall firewall = cluster.firewall();
      firewall.cutOff(2);
      firewall.cutOff(3);
      try {
        for (int node : List.of(2, 3)) {
          awaitReady(cluster, node, 503);
          assertRefusesUntried(cluster, node);
          assertThat(Http.get(cluster.http(node), "/health").code()).isEqualTo(200);
          assertThat(metric(cluster, node, "piecewise_ready")).isZero();
          awaitLog(cluster, node, "cannot serve: no other node answers it");
        }
        assertThat(call(cluster, 0, "PING")).isEqualTo(PONG);
        assertThat(call(cluster, 1, "PING")).isEqualTo(PONG);
      } finally {
        firewall.heal();
      }
      for (int node : all) {
        awaitReady(cluster, node, 200);
        assertThat(call(cluster, node, "PING")).isEqualTo(PONG);
      }
      try (Client client = cluster.connect(0)) {
        assertThat(PlacementTest.insist(client, "TXN.STATUS", "t"))
            .isEqualTo(new Reply.Status("UNKNOWN"));
        assertThat(PlacementTest.insist(client, "GET", "k")).isEqualTo(new Reply.Nil());
      }
    }
  }

  /** A plain write that had been sent into the cut would be in doubt. A refused TXN always is. */
  private static void assertRefusesUntried(TestCluster cluster, int node) throws IOException {
    try (Client client = cluster.connect(node)) {
      for (String command : List.of("SET k v", "GET k", "PING")) {
        assertThat(client.call(command.split(" ", -1))).as(command).matches(Reply::refuses);
      }
      assertThat(client.call("TXN", "t", "ADD", "k", "1").toString()).contains("INDOUBT");
      client.call("MULTI");
      assertThat(client.call("INCR", "k")).isEqualTo(new Reply.Status("QUEUED"));
      assertThat(client.call("EXEC")).matches(Reply::refuses);
      assertThat(client.call("INFO").toString()).contains("errorstat_REFUSED:count=4", "ready:0");
    }
  }

  @Test
  void aShardWithoutAQuorumIsLoggedAndItsNodeStaysReadyForTheOthers() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 2, "--no-balance")) {
      cluster.run("move", 0, "--to", "0,1,2").succeeds();
      cluster.run("move", 1, "--to", "3,4,2").succeeds();
      cluster.awaitErasures();
      cluster.awaitHealthy();
      awaitReady(cluster, 0, 200);
      int before = cluster.log(0).length();

      cluster.kill(1);
      cluster.kill(2);
      awaitLog(
          cluster,
          0,
          "WARN EventLog - Shard 0[^:]*: (no leader, and no quorum|this node knows no leader)");
      awaitLog(cluster, 0, "(?m)^\\d{4}-\\d\\d-\\d\\d [\\d:.]{12}.* Peer lost: cannot reach node");
      // Longer than a node takes to find that it cannot serve.
      Thread.sleep(Duration.ofSeconds(5));

      assertThat(metric(cluster, 0, "piecewise_replicas_without_leader")).isPositive();
      assertThat(cluster.log(0).substring(before)).doesNotContain("cannot serve");
      assertThat(call(cluster, 0, "PING")).isEqualTo(PONG);

      cluster.kill(3);
      cluster.kill(4);
      awaitReady(cluster, 0, 503);
    }
  }

  @Test
  void aSlowDiskShowsInTheLogTheMetricsTheSlowLogAndAVerbsProgress() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--sync-delay", "600000")) {
      awaitLog(cluster, 0, "Shard 0[^:]*: this node was elected leader in term \\d");
      awaitLog(cluster, 0, "disk is slow");
      Http scrape = Http.get(cluster.http(0), "/metrics");
      assertThat(scrape.metric("piecewise_log_sync_duration_seconds_bucket{le=\"0.5\"}")).isZero();
      assertThat(scrape.metric("piecewise_log_sync_duration_seconds_count")).isPositive();

      while (call(cluster, 0, "SET", "k", "v").asksAgain()) {
        cluster.awaitHealthy();
      }
      assertThat(call(cluster, 0, "SLOWLOG", "GET", "1").toString())
          .containsPattern("SET.* shards=([6-9]\\d{5}|\\d{7})us");

      Verb split = cluster.run("split", 0, "--json").succeeds();
      assertThat(split.json().get("result").asText()).isEqualTo("done");
      assertThat(split.err()).containsPattern("\\d:\\d\\d Shard 0 is ");
    }
  }

  @Test
  void aFolderWithoutHttpAddressesStartsAndGainsThemAtTheNextUp() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      cluster.run("down").succeeds();
      var folder = new ClusterFolder(dir);
      Folders.writeConfig(folder.configFile(), folder.config().orElseThrow().withoutHttp());
      assertThat(folder.configFile()).content().doesNotContain("http");

      cluster.start(0);
      cluster.run("up").succeeds();
      assertThat(cluster.status().nodes().getFirst().http()).isNull();
      cluster.run("down").succeeds();

      try (var taken = new ServerSocket()) {
        taken.bind(cluster.http(0).resolve());
        cluster.run("up").isRefused(cluster.http(0) + " is in use");
        Object[] node = {
          "node", "--id", 0, "--data", cluster.data(0), "--config", folder.configFile()
        };
        Verb.run(node, "--http", cluster.http(0)).isRefused("Cannot listen for HTTP");
        Verb.run(node, "--http", "8080").isRefused("is not HOST:PORT");
      }
      cluster.run("up").succeeds();
      assertThat(cluster.status().nodes().getFirst().http()).isEqualTo(cluster.http(0));
      awaitReady(cluster, 0, 200);
    }
  }

  private static void awaitReady(TestCluster cluster, int node, int code) {
    cluster.await(
        "/ready is " + code + " on node " + node,
        _ -> Http.get(cluster.http(node), "/ready").code() == code);
  }

  private static void awaitLog(TestCluster cluster, int node, String pattern) {
    cluster.await(
        "the log has " + pattern, _ -> Pattern.compile(pattern).matcher(cluster.log(node)).find());
  }

  private static double metric(TestCluster cluster, int node, String series) {
    return Http.get(cluster.http(node), "/metrics").metric(series);
  }

  private static Reply call(TestCluster cluster, int node, String... words) throws IOException {
    try (Client client = cluster.connect(node)) {
      return client.call(words);
    }
  }
}
