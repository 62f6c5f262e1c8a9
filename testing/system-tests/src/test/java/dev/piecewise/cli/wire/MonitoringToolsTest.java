package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.piecewise.cli.Http;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.admin.Ports;
import dev.piecewise.store.node.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import redis.clients.jedis.Jedis;

/** Redis's and Prometheus's own tools, and {@code hotkeys}, on a real cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class MonitoringToolsTest {
  private static final Path ALERTS =
      Path.of(System.getProperty("piecewise.root"), "docs/alerts.yml");

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir.resolve("cluster"), 1, 4, "--coordinators=1");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void promtoolAcceptsTheMetricsAndEachAlertFiresOnSeriesThatExist() throws Exception {
    Programs.require("promtool", "prometheus");
    try (var client = new RawClient(cluster.port(0))) {
      client.insist("MSET", "a", "0", "b", "0", "t1", "0", "t2", "0");
      client.insist("TXN", "t1", "ADD", "a", "1", "ADD", "b", "1");
      client.insist("TXN", "t1", "ADD", "a", "1", "ADD", "b", "1");
      client.insist("tXn", "t2", "ADDMIN", "a", "-5", "0");
      client.call("no\"}such\ncommand");
    }
    cluster.awaitMetric(0, "piecewise_transactions_total{outcome=\"committed\"}", 1);
    cluster.awaitMetric(0, "piecewise_transactions_total{outcome=\"declined\"}", 1);
    Http scrape = Http.get(cluster.http(0), "/metrics");
    assertThat(scrape.metric("piecewise_transactions_total{outcome=\"committed\"}")).isOne();
    assertThat(scrape.metric("piecewise_transactions_total{outcome=\"declined\"}")).isOne();
    assertThat(scrape.metric("piecewise_commands_total{command=\"unknown\"}")).isOne();
    assertThat(Programs.run(dir, scrape.body(), List.of("promtool", "check", "metrics"))).isBlank();

    Path cases = Path.of("src/test/resources/wire/alerts-test.yml");
    Programs.run(dir, "", List.of("promtool", "check", "rules", ALERTS.toString()));
    Programs.run(dir, "", List.of("promtool", "test", "rules", cases.toString()));
    String ofWitness = Http.get(cluster.witnesses().http(0), "/metrics").body();
    assertThat(Programs.run(dir, ofWitness, List.of("promtool", "check", "metrics"))).isBlank();
    assertThat(Pattern.compile("piecewise_\\w+").matcher(Files.readString(ALERTS)).results())
        .isNotEmpty()
        .allSatisfy(
            name ->
                assertThat(scrape.body() + ofWitness)
                    .containsPattern("\n" + name.group() + "[ {]"));
  }

  @Test
  void httpOnlyReads() {
    assertThat(Http.send("HEAD", cluster.http(0), "/health")).isEqualTo(new Http(200, ""));
    assertThat(Http.send("POST", cluster.http(0), "/").code()).isEqualTo(405);
    assertThat(Http.get(cluster.http(0), "/nothing").code()).isEqualTo(404);
  }

  @Test
  void redisExporterAndStatSeeTheWholeClustersKeysThroughANodeWithoutShards() throws Exception {
    Programs.require("prometheus-redis-exporter", "prometheus-redis-exporter");
    Programs.require("redis-cli", "redis-tools");
    long keys;
    try (var client = new RawClient(cluster.port(1))) {
      client.insist("MSET", "x", "1", "y", "2", "z", "3");
      keys = Long.parseLong(client.insist("DBSIZE").substring(1).strip());
    }
    var address = new Address("127.0.0.1", Ports.freeFor(1));
    Process exporter =
        new ProcessBuilder(
                "prometheus-redis-exporter",
                "-redis.addr=redis://127.0.0.1:" + cluster.port(1),
                "-web.listen-address=" + address)
            .inheritIO()
            .start();
    try {
      cluster.await(
          "it exports the keys",
          _ -> scrape(address).metric("redis_db_keys{db=\"db0\"}") == (double) keys);
      Http scrape = scrape(address);
      assertThat(
              List.of(
                  "redis_up",
                  "redis_commands_total{cmd=\"mset\"}",
                  "redis_commands_processed_total",
                  "redis_memory_used_bytes",
                  "redis_cpu_user_seconds_total",
                  "redis_connected_clients"))
          .allSatisfy(series -> assertThat(scrape.metric(series)).as(series).isPositive());
      assertThat(scrape.body()).contains("\nredis_slowlog_length ", "\nredis_uptime_in_seconds ");
    } finally {
      exporter.destroyForcibly();
    }
    Process stat =
        new ProcessBuilder("stdbuf", "-oL", "redis-cli", "-p", "" + cluster.port(1), "--stat")
            .start();
    try {
      assertThat(stat.inputReader().lines().skip(2).findFirst().orElseThrow())
          .containsPattern("^" + keys + " +[\\d.]+M +[1-9]\\d* +0 +[1-9]");
    } finally {
      stat.destroyForcibly();
    }
  }

  @Test
  void clientListShowsEachClientUntilItLeaves() throws Exception {
    try (var watcher = new Jedis("127.0.0.1", cluster.port(1), 60_000)) {
      try (var other = new RawClient(cluster.port(1))) {
        long id = Long.parseLong(other.call("CLIENT", "ID").substring(1).strip());
        other.call("CLIENT", "SETNAME", "payroll");
        other.call("MULTI");
        other.call("INCR", "n");
        assertThat(watcher.clientList(id))
            .hasLineCount(1)
            .contains("name=payroll ", "flags=x ", "multi=1 ", "cmd=incr ", "tot-cmds=4 ");
        assertThat(watcher.clientList()).contains("name=payroll ", "cmd=client ");
        assertThat(other.call("CLIENT", "LIST")).startsWith("-ERR Command not allowed inside");
        assertThat(other.call("EXEC")).startsWith("-EXECABORT");
        assertThat(other.call("CLIENT", "LIST", "TYPE", "pubsub")).isEqualTo("$0\r\n\r\n");
        assertThat(other.call("CLIENT", "LIST", "TYPE", "normal")).contains("name=payroll");
        assertThat(other.call("CLIENT", "LIST", "nonsense")).startsWith("-ERR syntax");
      }
      cluster.await("it is no longer listed", _ -> !watcher.clientList().contains("payroll"));
    }
  }

  @Test
  void infoKeepsItsPlaceInAPipelineAndWorksInsideMulti() throws Exception {
    try (var client = new RawClient(cluster.port(1))) {
      client.write("ECHO a\r\nINFO\r\nMULTI\r\nINFO server\r\nEXEC\r\n");
      assertThat(client.reply()).endsWith("a\r\n");
      assertThat(client.reply()).contains("# Keyspace").doesNotContain("# Commandstats");
      assertThat(client.reply() + client.reply()).isEqualTo("+OK\r\n+QUEUED\r\n");
      assertThat(client.reply()).startsWith("*1\r\n").contains("tcp_port:" + cluster.port(1));
    }
  }

  @Test
  void theSlowLogAccountsForTheTimeAndKeepsNoPasswordOrWholeValue() throws Exception {
    try (var jedis = new Jedis("127.0.0.1", cluster.port(1), 60_000);
        var client = new RawClient(cluster.port(1))) {
      jedis.configSet("slowlog-log-slower-than", "0");
      client.call("AUTH", "operator", "hunter2");
      client.insist("SET", "large", "v".repeat(1_000));
      client.call("MULTI");
      client.call("INCR", "m");
      client.call("EXEC");

      List<String> entries =
          jedis.slowlogGet(-1).stream().map(it -> String.join(" ", it.getArgs())).toList();
      assertThat(entries)
          .noneMatch(entry -> entry.contains("hunter2"))
          .anyMatch(entry -> entry.matches("INCR m \\(queue=\\d+us\\)"))
          .anyMatch(
              entry ->
                  entry.matches(
                      "SET large v{128}... \\(872 more bytes\\) .* shards=[1-9].*"
                          + " last-shard=\\d\\)"))
          .anyMatch(entry -> entry.matches("EXEC .* shards=[1-9].*"));
      for (var entry : jedis.slowlogGet(-1)) {
        long parts =
            Pattern.compile("=(\\d+)us")
                .matcher(entry.getArgs().getLast())
                .results()
                .mapToLong(part -> Long.parseLong(part.group(1)))
                .sum();
        assertThat(entry.getExecutionTime() - parts).as("what rounding loses").isBetween(0L, 6L);
      }

      jedis.configSet(Map.of("slowlog-max-len", "2", "slowlog-log-slower-than", "-1"));
      assertThat(jedis.slowlogLen()).isEqualTo(2);
      assertThat(jedis.configGet("slowlog-*")).hasSize(2).containsEntry("slowlog-max-len", "2");
      jedis.slowlogReset();
      assertThat(jedis.slowlogLen()).isZero();
      for (String bad :
          List.of(
              "CONFIG SET slowlog-max-len 1025",
              "CONFIG SET appendonly no",
              "SLOWLOG GET -2",
              "SLOWLOG LEN 1")) {
        assertThat(client.call(bad.split(" ", -1))).as(bad).startsWith("-ERR");
      }
    }
  }

  @Test
  void hotKeysNamesTheContendedKeyAndEscapesIt() throws Exception {
    String key = "<b>\033[2J\nfees";
    for (int node = 0; node < 2; node++) {
      var clients = new ArrayList<RawClient>();
      for (int each = 0; each < 8; each++) {
        clients.add(new RawClient(cluster.port(node)));
      }
      for (int round = 0; round < 5; round++) {
        for (RawClient client : clients) {
          client.send(
              List.of(
                  List.of("MSET", key, "v", "cold" + node + round + clients.indexOf(client), "v")));
        }
        for (RawClient client : clients) {
          client.reply();
        }
      }
      for (RawClient client : clients) {
        client.close();
      }
    }
    JsonNode first = cluster.run("hotkeys", "--json").succeeds().json().at("/keys/0");
    assertThat(first.get("key").asText()).isEqualTo(key);
    assertThat(first.get("requests").asLong()).isEqualTo(80);
    assertThat(first.get("waits").asLong()).isPositive();
    assertThat(first.get("shard"))
        .isEqualTo(cluster.run("locate", key, "--json").json().get("shard"));
    assertThat(cluster.run("hotkeys", "--top", 1).out())
        .hasLineCount(2)
        .contains("'<b>\\x1b[2J\\x0afees'");
    cluster.run("hotkeys", "--top", 0).isRefused("--top is from 1");
  }

  /** The exporter may not listen yet. */
  private static Http scrape(Address address) {
    try {
      return Http.get(address, "/metrics");
    } catch (CompletionException _) {
      return new Http(0, "");
    }
  }
}
