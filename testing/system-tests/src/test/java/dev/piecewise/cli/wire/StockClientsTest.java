package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Requests;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.protocol.ProtocolVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.exceptions.JedisDataException;

/** Redis's own tools and the usual libraries, unchanged, against a cluster. */
class StockClientsTest {
  private static final String HOST = "127.0.0.1";
  private static final int SHARDS = 8;
  private static final Path DEBIAN_NODE_MODULES = Path.of("/usr/share/nodejs");

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assertThat(shardOf("alice")).isNotEqualTo(shardOf("bob"));
    cluster = TestCluster.start(folder.resolve("cluster"), 3, SHARDS, "--allow-flush");
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = cluster) {}
  }

  @BeforeEach
  void flush() throws Exception {
    try (var client = new RawClient(cluster.port(0))) {
      assertThat(client.insist("FLUSHALL")).isEqualTo("+OK\r\n");
    }
  }

  @Test
  void redisCliRunsTransactions() throws Exception {
    String script =
        """
        MSET alice 100 bob 0
        WATCH alice bob
        MULTI
        DECRBY alice 30
        INCRBY bob 30
        EXEC
        WATCH bob
        INCR bob
        MULTI
        DEL alice
        EXEC
        TXN cli ADDMIN alice -71 0 ADD bob 71
        TXN.STATUS cli
        MGET alice bob
        """;
    for (String protocol : List.of("-2", "-3")) {
      assertThat(redisCli(script, protocol).lines())
          .containsExactly(
              "OK",
              "OK",
              "OK",
              "QUEUED",
              "QUEUED",
              "70",
              "30",
              "OK",
              "31",
              "OK",
              "QUEUED",
              "",
              "DECLINED 0",
              "DECLINED 0",
              "70",
              "31");
    }
    assertThat(redisCli("", "--scan").lines()).containsExactlyInAnyOrder("alice", "bob");
  }

  @Test
  void redisCliLoadsInBulk() throws Exception {
    var sets = new StringBuilder();
    IntStream.range(0, 20_000).forEach(key -> sets.append("SET key").append(key).append(" v\r\n"));
    assertThat(redisCli(sets.toString(), "--pipe")).contains("errors: 0, replies: 20000");
    assertThat(redisCli("", "DBSIZE")).isEqualTo("20000\n");
  }

  @Test
  void redisBenchmarkRunsWithoutAnError() throws Exception {
    Programs.require("redis-benchmark", "redis-tools");
    for (String options : List.of("-P 1", "-P 16", "-P 16 -r 10000")) {
      String command = "redis-benchmark -p %d -t ping,set,get,incr,mset -n 1600 -c 10 --csv %s";
      List<String> words = List.of(command.formatted(cluster.port(0), options).split(" "));
      assertThat(Programs.run(folder, "", words))
          .contains("PING_INLINE", "SET", "GET", "INCR", "MSET")
          .doesNotContainIgnoringCase("error", "warning");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RESP2", "RESP3"})
  void jedisWatchLoopsLoseNoUpdate(RedisProtocol protocol) throws Exception {
    var transfers = new ArrayList<Callable<Void>>();
    for (int client = 0; client < 6; client++) {
      int node = client % 3;
      transfers.add(
          () -> {
            try (Jedis jedis = jedis(node, protocol)) {
              for (int done = 0; done < 25; ) {
                Ending ending = Requests.untimed(() -> transferOne(jedis), Ending.REFUSED::equals);
                done += ending == Ending.COMMITTED ? 1 : 0;
              }
            }
            return null;
          });
    }
    try (Jedis jedis = jedis(0, protocol);
        var threads = Executors.newCachedThreadPool()) {
      jedis.mset("alice", "1000", "bob", "0");
      for (Future<Void> each : threads.invokeAll(transfers)) {
        each.get();
      }
      assertThat(jedis.mget("alice", "bob")).containsExactly("850", "150");
    }
  }

  @Test
  void jedisMaySendAWholePipelineBeforeItReads() {
    try (Jedis jedis = jedis(0, RedisProtocol.RESP2);
        var pipeline = jedis.pipelined()) {
      IntStream.range(0, 100_000).forEach(_ -> pipeline.incr("alice"));
      assertThat(pipeline.syncAndReturnAll())
          .isEqualTo(LongStream.rangeClosed(1, 100_000).boxed().toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void lettuceRunsTransactions(ProtocolVersion protocol) {
    try (var lettuce = io.lettuce.core.RedisClient.create()) {
      lettuce.setOptions(ClientOptions.builder().protocolVersion(protocol).build());
      var client = lettuce.connect(RedisURI.create(HOST, cluster.port(0))).sync();
      var other = lettuce.connect(RedisURI.create(HOST, cluster.port(1))).sync();
      client.set("alice", "100");
      client.watch("alice", "bob");
      client.multi();
      client.decrby("alice", 30);
      client.incrby("bob", 30);
      assertThat(client.exec()).containsExactly(70L, 30L);

      client.watch("alice", "bob");
      other.del("bob");
      client.multi();
      client.set("alice", "0");
      assertThat(client.exec().wasDiscarded()).isTrue();
      assertThat(other.get("alice")).isEqualTo("70");
      assertThat(ScanIterator.scan(other).stream()).containsExactly("alice");
    }
  }

  @Test
  void nodeRedisRunsTransactions() throws Exception {
    Programs.require("node", "nodejs");
    Programs.require(Files.isDirectory(DEBIAN_NODE_MODULES.resolve("redis")), "node-redis");
    String script = Path.of(getClass().getResource("/wire/node-redis.js").toURI()).toString();
    List<String> command =
        List.of("env", "NODE_PATH=" + DEBIAN_NODE_MODULES, "node", script, port(0), port(1));
    assertThat(Programs.run(folder, "", command)).contains("node-redis works");
  }

  private enum Ending {
    COMMITTED,
    TOUCHED,
    REFUSED
  }

  /** Reads, then writes what it read, so only WATCH keeps the sum. */
  private static Ending transferOne(Jedis jedis) {
    try {
      jedis.watch("alice", "bob");
      long alice = Long.parseLong(jedis.get("alice"));
      long bob = Long.parseLong(jedis.get("bob"));
      try (Transaction transaction = jedis.multi()) {
        transaction.set("alice", Long.toString(alice - 1));
        transaction.set("bob", Long.toString(bob + 1));
        return transaction.exec() == null ? Ending.TOUCHED : Ending.COMMITTED;
      }
    } catch (JedisDataException failure) {
      assertThat(failure).hasMessageStartingWith("REFUSED ");
      jedis.unwatch();
      return Ending.REFUSED;
    }
  }

  private static Jedis jedis(int node, RedisProtocol protocol) {
    return new Jedis(
        new HostAndPort(HOST, cluster.port(node)),
        DefaultJedisClientConfig.builder().protocol(protocol).timeoutMillis(60_000).build());
  }

  private static String redisCli(String input, String argument) throws Exception {
    Programs.require("redis-cli", "redis-tools");
    return Programs.run(folder, input, List.of("redis-cli", "-p", port(0), argument));
  }

  private static String port(int node) {
    return Integer.toString(cluster.port(node));
  }

  private static int shardOf(String key) {
    return Slots.of(Bytes.of(key)) * SHARDS / Slots.COUNT;
  }
}
