package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.redisson.Redisson;
import org.redisson.api.BatchOptions;
import org.redisson.config.Config;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** With the settings of docs/clients.md, a broken connection repeats and tears nothing. B253. */
class SafeSettingsTest {
  private static final Path DEBIAN_NODE_MODULES = Path.of("/usr/share/nodejs");

  /**
   * Where the connection breaks. In a pipeline it is behind the INCR of the key. In the others it
   * is before, so that INCR must not run.
   */
  enum Scene {
    PIPELINE,
    MULTI,
    WATCH
  }

  @TempDir static Path dir;
  private static TestCluster cluster;

  private final String key = UUID.randomUUID().toString();
  private CuttingProxy proxy;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(dir.resolve("cluster"), 1, 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void openProxy() throws IOException {
    call("SET", key, "0");
    proxy = new CuttingProxy(cluster.port(0));
  }

  @AfterEach
  void closeProxy() throws IOException {
    proxy.close();
  }

  @ParameterizedTest
  @EnumSource
  void lettuce(Scene scene) throws Exception {
    try (var lettuce = RedisClient.create()) {
      lettuce.setOptions(ClientOptions.builder().autoReconnect(false).build());
      var client = lettuce.connect(RedisURI.create("127.0.0.1", proxy.port())).sync();
      play(scene, () -> client.watch(key), client::multi, client::incr, client::exec);
    }
    assertSafe(scene);
  }

  @ParameterizedTest
  @EnumSource
  void jedis(Scene scene) throws Exception {
    var client = new Jedis("127.0.0.1", proxy.port(), 30_000);
    play(
        scene,
        () -> client.watch(key),
        () -> client.sendCommand(Protocol.Command.MULTI),
        it -> client.sendCommand(Protocol.Command.INCR, it),
        () -> client.sendCommand(Protocol.Command.EXEC));
    attempt(client::close);
    assertSafe(scene);
  }

  @ParameterizedTest
  @EnumSource(names = {"PIPELINE", "MULTI"})
  void redisson(Scene scene) throws Exception {
    var config = new Config();
    config.useSingleServer().setAddress("redis://127.0.0.1:" + proxy.port()).setRetryAttempts(0);
    var redisson = Redisson.create(config);
    var mode =
        scene == Scene.MULTI
            ? BatchOptions.ExecutionMode.IN_MEMORY_ATOMIC
            : BatchOptions.ExecutionMode.IN_MEMORY;
    var batch = redisson.createBatch(BatchOptions.defaults().executionMode(mode));
    List<String> keys = List.of(key, marked(scene));
    for (String each : scene == Scene.MULTI ? keys.reversed() : keys) {
      var _ = batch.getAtomicLong(each).incrementAndGetAsync();
    }
    attempt(batch::execute);
    redisson.shutdown();
    assertSafe(scene);
  }

  @ParameterizedTest
  @EnumSource
  void ioredis(Scene scene) throws Exception {
    playInJavaScript("ioredis", Programs.requireFromNpm("ioredis"), scene);
  }

  @ParameterizedTest
  @EnumSource
  void nodeRedis(Scene scene) throws Exception {
    Programs.require(Files.isDirectory(DEBIAN_NODE_MODULES.resolve("redis")), "node-redis");
    playInJavaScript("node-redis", DEBIAN_NODE_MODULES, scene);
  }

  private void playInJavaScript(String library, Path modules, Scene scene) throws Exception {
    Programs.require("node", "nodejs");
    String script = Path.of(getClass().getResource("/wire/safe-settings.js").toURI()).toString();
    Programs.run(
        dir,
        "",
        List.of(
            "env",
            "NODE_PATH=" + modules,
            "node",
            script,
            library,
            scene.name(),
            "" + proxy.port(),
            key,
            marked(scene)));
    assertSafe(scene);
  }

  /** The program goes on after the error, as one does that never saw the connection break. */
  private void play(
      Scene scene, Runnable watch, Runnable multi, Consumer<String> increment, Runnable exec)
      throws InterruptedException {
    switch (scene) {
      case PIPELINE -> increment.accept(key);
      case MULTI -> multi.run();
      case WATCH -> watch.run();
    }
    attempt(() -> increment.accept(marked(scene)));
    Thread.sleep(1_000);
    if (scene == Scene.WATCH) {
      attempt(multi::run);
    }
    if (scene != Scene.PIPELINE) {
      attempt(() -> increment.accept(key));
      attempt(exec::run);
    }
  }

  private String marked(Scene scene) {
    return (scene == Scene.PIPELINE ? "unanswered:" : "unsent:") + key;
  }

  private void assertSafe(Scene scene) throws IOException {
    assertThat(proxy.cuts()).isOne();
    long most = scene == Scene.PIPELINE ? 1 : 0;
    for (String each : List.of(key, marked(scene))) {
      assertThat(call("GET", each) instanceof Reply.Bulk(String text) ? Long.parseLong(text) : 0)
          .as(each)
          .isBetween(0L, most);
    }
  }

  private static void attempt(ThrowingCallable step) {
    var _ = catchThrowable(step);
  }

  private static Reply call(String... words) throws IOException {
    try (var client = new RetryingClient(cluster.forClients().nodes(), 0, TestCluster.PATIENCE)) {
      return client.call(List.of(words));
    }
  }
}
