package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import dev.piecewise.store.contracts.ops.Slots;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.redisson.Redisson;
import org.redisson.api.BatchResult;
import org.redisson.api.RBatch;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.Config;

/**
 * Stock clients time out and resend as they do by default, and no write runs twice or out of order.
 * The times are those of the clients.
 */
class DefaultSettingsTest {
  private static final Reply ONE = new Reply.Bulk("1");
  private static final Reply ABSENT = new Reply.Nil();

  @TempDir Path dir;
  private final List<RedissonClient> redissons = new ArrayList<>();

  @AfterEach
  void disconnect() {
    redissons.forEach(RedissonClient::shutdown);
  }

  /** K1. With these disks, a commit for each command would take longer than Redisson waits. */
  @Test
  void aLongRedissonBatchRunsOnce() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 16, "--sync-delay", "4000")) {
      List<String> keys = IntStream.range(0, 1_000).mapToObj(key -> "counter" + key).toList();
      assertThat(read(cluster, keys)).containsOnly(ABSENT);

      List<?> replies = increments(redisson(cluster, 0), keys).get().getResponses();

      assertThat(replies).isEqualTo(Collections.nCopies(keys.size(), 1L));
      assertThat(read(cluster, keys)).containsOnly(ONE);
    }
  }

  /** B249. A RENAME shares its commit with nothing, so these take over 4 s. */
  @Test
  void oneThatCannotEndInTimeIsCutShort() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--sync-delay", "4000")) {
      List<String> keys = IntStream.range(0, 1_000).mapToObj(key -> "counter" + key).toList();
      assertThat(read(cluster, keys)).containsOnly(ABSENT);
      RBatch batch = redisson(cluster, 0).createBatch();
      for (String key : keys) {
        var _ = batch.getAtomicLong(key).incrementAndGetAsync();
        var _ = batch.getBucket(key).renameAsync(key);
      }

      assertThatThrownBy(batch::execute).hasMessageFindingMatch("INDOUBT|REFUSED");

      assertThat(read(cluster, keys)).containsOnly(ONE, ABSENT);
    }
  }

  /** B194. */
  @Test
  void redissonHearsThatAWriteIsInDoubtBeforeItTimesOut() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--suspect-after", "10000")) {
      int leader = cluster.awaitLeader(0);
      List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
      var counter = redisson(cluster, leader).getAtomicLong("k");
      counter.set(0);

      followers.forEach(cluster::pause);
      var increment = counter.incrementAndGetAsync().toCompletableFuture();
      Thread.sleep(4_000);
      followers.forEach(cluster::resume);

      assertThatThrownBy(increment::get).hasMessageFindingMatch("INDOUBT|REFUSED");
      assertThat(read(cluster, List.of("k"))).isSubsetOf(ONE, new Reply.Bulk("0"));
    }
  }

  /** B185, and B194 for a whole pipeline. The shard returns in time for any resend. */
  @Test
  void aRedissonBatchThatMeetsAShardWithoutAMajorityIsNotResent() throws Exception {
    try (var cluster = TestCluster.start(dir, 5, 2, "--no-balance")) {
      cluster.run("move", 0, "--to", "2,3,4").succeeds();
      cluster.run("move", 1, "--to", "0,1,2").succeeds();
      List<String> keys = IntStream.range(0, 4_000).mapToObj(key -> "counter" + key).toList();
      List<String> away = keys.stream().filter(key -> slotOf(key) < Slots.COUNT / 2).toList();
      List<String> healthy = keys.stream().filter(key -> slotOf(key) >= Slots.COUNT / 2).toList();
      assertThat(read(cluster, keys)).containsOnly(ABSENT);
      var redisson = redisson(cluster, 0);

      List.of(3, 4).forEach(cluster::pause);
      var inOrder = new ArrayList<>(healthy.subList(0, 9));
      keys.stream().filter(key -> !healthy.subList(0, 9).contains(key)).forEach(inOrder::add);
      var batch = increments(redisson, inOrder);
      Thread.sleep(3_500);
      List.of(3, 4).forEach(cluster::resume);

      assertThatThrownBy(batch::get).hasMessageFindingMatch("INDOUBT|REFUSED");
      assertThat(read(cluster, healthy.subList(0, 9))).containsOnly(ONE);
      assertThat(read(cluster, healthy)).isSubsetOf(ONE, ABSENT);
      // Only the first can have been sent before the shard was found to be away.
      assertThat(read(cluster, away.subList(1, away.size()))).containsOnly(ABSENT);
    }
  }

  /** B487. It would send again whatever was under way on a connection that it closed. */
  @Test
  void anOutageOfTheOtherNodesMakesRedissonCloseNoConnection() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1);
        var observer = cluster.connect(0)) {
      var config = new Config();
      config
          .useSingleServer()
          .setAddress("redis://127.0.0.1:" + cluster.port(0))
          .setPingConnectionInterval(3_000);
      List<String> others = clientIds(observer);
      redissons.add(Redisson.create(config));
      var connections = new ArrayList<>(clientIds(observer));
      connections.removeAll(others);
      assertThat(connections).hasSizeGreaterThan(20);

      List.of(1, 2).forEach(cluster::pause);
      // It looks at the reply to a keep-alive only when the next is due.
      cluster.await("each has had two errors", _ -> errorsOf(observer) > 2 * connections.size());
      List<String> afterwards = clientIds(observer);
      List.of(1, 2).forEach(cluster::resume);

      assertThat(afterwards).containsAll(connections);
    }
  }

  private static List<String> clientIds(Client client) throws IOException {
    return matches(client.call("CLIENT", "LIST"), "id=(\\d+) addr");
  }

  private static int errorsOf(Client client) {
    try {
      return matches(client.call("INFO"), "errorstat_(?:REFUSED|TRYAGAIN):count=(\\d+)").stream()
          .mapToInt(Integer::parseInt)
          .sum();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<String> matches(Reply reply, String pattern) {
    return Pattern.compile(pattern)
        .matcher(reply.toString())
        .results()
        .map(it -> it.group(1))
        .toList();
  }

  /** K5. */
  @Test
  void aWriteThatLettuceGaveUpOnDoesNotRunWhenItsNodeWakes() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1);
        var lettuce = RedisClient.create();
        var others = retrying(cluster, 2)) {
      var paused = lettuce.connect(RedisURI.create("127.0.0.1", cluster.port(2))).async();
      paused.set("k", "first").get();

      cluster.pause(2);
      var abandoned = paused.set("k", "old");
      assertThatThrownBy(() -> abandoned.get(3, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      others.call(List.of("SET", "k", "new"));
      cluster.resume(2);
      assertThat(abandoned.await(1, TimeUnit.MINUTES)).isTrue();

      assertThat(others.call(List.of("GET", "k"))).isEqualTo(new Reply.Bulk("new"));
      assertThat(abandoned.getError()).startsWith("REFUSED ");
    }
  }

  /** K5. */
  @Test
  void norDoesAPipelineOfIoredis() throws Exception {
    Programs.require("node", "nodejs");
    Path modules = Programs.requireFromNpm("ioredis");
    String script = Path.of(getClass().getResource("/wire/ioredis.js").toURI()).toString();
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 3, 1)) {
      long pid = cluster.status().nodes().get(2).pid();
      var command = new ArrayList<>(List.of("env", "NODE_PATH=" + modules, "node", script));
      List.of(cluster.port(2), cluster.port(0), pid).forEach(number -> command.add("" + number));

      assertThat(Programs.run(dir, "", command)).contains("ioredis works");
    }
  }

  private RedissonClient redisson(TestCluster cluster, int node) {
    var config = new Config().setCodec(StringCodec.INSTANCE);
    config.useSingleServer().setAddress("redis://127.0.0.1:" + cluster.port(node));
    redissons.add(Redisson.create(config));
    return redissons.getLast();
  }

  private static CompletableFuture<BatchResult<?>> increments(
      RedissonClient redisson, List<String> keys) {
    RBatch batch = redisson.createBatch();
    for (String key : keys) {
      var _ = batch.getAtomicLong(key).incrementAndGetAsync();
    }
    return batch.executeAsync().toCompletableFuture();
  }

  private static List<Reply> read(TestCluster cluster, List<String> keys) throws IOException {
    var values = new ArrayList<Reply>();
    try (var client = retrying(cluster, 1)) {
      for (int from = 0; from < keys.size(); from += 500) {
        var command = new ArrayList<>(List.of("MGET"));
        command.addAll(keys.subList(from, Math.min(from + 500, keys.size())));
        values.addAll(((Reply.Sequence) client.call(command)).items());
      }
    }
    return values;
  }

  private static RetryingClient retrying(TestCluster cluster, int firstNodes) {
    return new RetryingClient(
        cluster.forClients().nodes().subList(0, firstNodes), 0, TestCluster.PATIENCE);
  }

  private static int slotOf(String key) {
    return Slots.of(Bytes.of(key));
  }
}
