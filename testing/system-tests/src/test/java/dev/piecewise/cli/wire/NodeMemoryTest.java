package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One real node with a heap of 512 MiB, whose shards may load 96 MiB between them. */
class NodeMemoryTest {
  private static final int SHARDS = 8;
  private static final int VALUES_ON_A_SHARD = 15;
  private static final String LARGE = "v".repeat((1 << 20) - 100);

  @Test
  void whatFitsEachShardButNotTheNodeIsRefusedAndHasNoEffect(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1, SHARDS)) {
      cluster.kill(0);
      startWithSmallHeap(dir.resolve("cluster"));
      cluster.awaitHealthy();
      try (var client = new RawClient(cluster.port(0))) {
        List<String> keys = keysByShard();
        for (String key : keys) {
          assertThat(settled(() -> client.call("SET", key, LARGE))).isEqualTo("+OK\r\n");
        }
        // A disk that stalls for seconds leaves even a refusal in doubt.
        assertThat(repeatedWhile("INDOUBT", () -> appendToAll(client, keys)))
            .startsWith("-REFUSED");
        for (String key : keys) {
          assertThat(settled(() -> client.call("STRLEN", key)))
              .isEqualTo(":" + LARGE.length() + "\r\n");
        }
        List<String> ofTwoShards = keys.subList(0, 2 * VALUES_ON_A_SHARD);
        assertThat(settled(() -> appendToAll(client, ofTwoShards))).startsWith("*30\r\n");
      }
    }
  }

  @Test
  void hundredsOfSmallTransactionsThatEachBuildMegabytesKillNoNode(@TempDir Path dir)
      throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1, SHARDS)) {
      cluster.kill(0);
      startWithSmallHeap(dir.resolve("cluster"));
      cluster.awaitHealthy();
      var clients = new ArrayList<RawClient>();
      try {
        for (int number = 0; number < 400; number++) {
          clients.add(new RawClient(cluster.port(0)));
        }
        for (int round = 0; round < 3; round++) {
          for (RawClient client : clients) {
            queueRenames(client, 7);
          }
          for (RawClient client : clients) {
            client.send(List.of(List.of("EXEC")));
          }
          for (RawClient client : clients) {
            assertThat(client.reply()).matches("(?s)(\\*14|-REFUSED|-INDOUBT).*");
          }
        }
        RawClient last = clients.getLast();
        Exchange rename =
            () -> {
              queueRenames(last, 1);
              return last.call("EXEC");
            };
        assertThat(settled(rename)).startsWith("*2\r\n");
      } finally {
        for (RawClient client : clients) {
          client.close();
        }
      }
    }
  }

  private static void queueRenames(RawClient client, int count) throws IOException {
    client.call("MULTI");
    for (int number = 0; number < count; number++) {
      client.call("SETRANGE", "{r}from", Integer.toString((1 << 20) - 1), "x");
      client.call("RENAME", "{r}from", "{r}to");
    }
  }

  private interface Exchange {
    String reply() throws IOException;
  }

  private static String settled(Exchange exchange) throws IOException {
    return repeatedWhile("REFUSED|TRYAGAIN|INDOUBT", exchange);
  }

  private static String repeatedWhile(String errors, Exchange exchange) throws IOException {
    long deadlineNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
    String reply = exchange.reply();
    while (reply.matches("(?s)-(" + errors + ").*") && System.nanoTime() < deadlineNanos) {
      reply = exchange.reply();
    }
    return reply;
  }

  private static String appendToAll(RawClient client, List<String> keys) throws IOException {
    client.call("MULTI");
    for (String key : keys) {
      client.call("APPEND", key, "x");
    }
    return client.call("EXEC");
  }

  private static List<String> keysByShard() {
    var keys = new ArrayList<String>();
    for (int shard = 0; shard < SHARDS; shard++) {
      int wanted = shard;
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "key" + number)
          .filter(key -> Slots.of(Bytes.of(key)) * SHARDS / Slots.COUNT == wanted)
          .limit(VALUES_ON_A_SHARD)
          .forEach(keys::add);
    }
    return keys;
  }

  /** A node's options come from the environment of the verb, so that needs a process of its own. */
  private static void startWithSmallHeap(Path dir) throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var start =
        new ProcessBuilder(java, Piecewise.class.getName(), "start", "--dir", dir.toString(), "0");
    start.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    start.environment().put("PIECEWISE_NODE_OPTIONS", "-Xms512m -Xmx512m");
    Process process = start.redirectErrorStream(true).start();
    List<String> output = process.inputReader().readAllLines();
    assertThat(process.waitFor()).as(output.toString()).isZero();
  }
}
