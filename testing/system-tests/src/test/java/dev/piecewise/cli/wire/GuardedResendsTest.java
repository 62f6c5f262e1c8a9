package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.redisson.Redisson;
import org.redisson.config.Config;

/**
 * Libraries with their default settings send a write again once its connection has broken. A crash,
 * a stop, an eviction and their own timers all end in that (B261, B355, B372, B380, B486, B489). Or
 * they go on without their WATCH or MULTI (B253, B483). Each scene is played on a guarded key,
 * which never changes, and on another, which shows the bound of Redis's guarantees.
 */
class GuardedResendsTest {
  private static final String GUARDED = "ledger:";
  private static final String OTHER = "cache:";

  private static final ProtocolKeyword TXN = () -> "TXN".getBytes(StandardCharsets.US_ASCII);

  @TempDir static Path dir;
  private static TestCluster cluster;

  private final String name = UUID.randomUUID().toString();

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir.resolve("cluster"), 1, 1);
    cluster.run("guard", "add", "*" + GUARDED + "*").succeeds();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {GUARDED, OTHER})
  void lettuceResendsAWriteWhoseReplyIsLost(String prefix) throws Exception {
    String key = "unanswered:" + prefix + name;
    withLettuce(client -> assertRefusedIfGuarded(prefix, catchThrowable(() -> client.incr(key))));
    assertCount(key, prefix.equals(GUARDED) ? 0 : 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {GUARDED, OTHER})
  void redissonResendsABatch(String prefix) throws Exception {
    String key = "unanswered:" + prefix + name;
    try (var proxy = new CuttingProxy(cluster.port(0))) {
      var config = new Config();
      config.useSingleServer().setAddress("redis://127.0.0.1:" + proxy.port());
      var redisson = Redisson.create(config);
      var batch = redisson.createBatch();
      var _ = batch.getAtomicLong(key).incrementAndGetAsync();
      Throwable failure = catchThrowable(batch::execute);
      redisson.shutdown();
      proxy.awaitLostReplies();
      assertRefusedIfGuarded(prefix, failure);
    }
    assertCount(key, prefix.equals(GUARDED) ? 0 : 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {GUARDED, OTHER})
  void lettuceGoesOnWithoutItsWatch(String prefix) throws Exception {
    String key = prefix + name;
    withLettuce(
        client -> {
          client.watch(key);
          client.get("unsent:" + name);
          assertThat(pay(client, name, key)).isEqualTo("COMMITTED");
          var _ =
              catchThrowable(
                  () -> {
                    client.multi();
                    client.set(key, "70");
                    client.exec();
                  });
        });
    assertCount(key, prefix.equals(GUARDED) ? 1 : 70);
  }

  @ParameterizedTest
  @ValueSource(strings = {GUARDED, OTHER})
  void lettuceGoesOnWithoutItsMulti(String prefix) throws Exception {
    String debited = prefix + name;
    String credited = "unsent:" + debited;
    withLettuce(
        client -> {
          client.multi();
          client.decr(debited);
          client.incr(credited);
          assertThat(catchThrowable(client::exec)).hasMessageContaining("EXEC without MULTI");
        });
    if (prefix.equals(GUARDED)) {
      assertCount(debited, 0);
    }
    assertCount(credited, prefix.equals(GUARDED) ? 0 : 1);
  }

  @Test
  void aResentTxnPaysOnce() throws Exception {
    String key = GUARDED + name;
    withLettuce(
        client -> assertThat(pay(client, "unanswered:" + name, key)).isEqualTo("COMMITTED"));
    assertCount(key, 1);
  }

  private static String pay(RedisCommands<String, String> client, String id, String key) {
    var words = new CommandArgs<>(StringCodec.UTF8).add(id).add("ADD").add(key).add(1);
    return client.dispatch(TXN, new StatusOutput<>(StringCodec.UTF8), words);
  }

  private static void withLettuce(Consumer<RedisCommands<String, String>> scene)
      throws IOException, InterruptedException {
    try (var proxy = new CuttingProxy(cluster.port(0));
        var lettuce = RedisClient.create()) {
      scene.accept(lettuce.connect(RedisURI.create("127.0.0.1", proxy.port())).sync());
      assertThat(proxy.cuts()).isOne();
      proxy.awaitLostReplies();
    }
  }

  private static void assertRefusedIfGuarded(String prefix, Throwable failure) {
    if (prefix.equals(GUARDED)) {
      assertThat(failure).hasStackTraceContaining("NOPERM only a TXN");
    } else {
      assertThat(failure).isNull();
    }
  }

  private static void assertCount(String key, long count) throws IOException {
    try (var client = new RetryingClient(cluster.forClients().nodes(), 0, TestCluster.PATIENCE)) {
      Reply reply = client.call(List.of("GET", key));
      assertThat(reply instanceof Reply.Bulk(String text) ? Long.parseLong(text) : 0)
          .as(key)
          .isEqualTo(count);
    }
  }
}
