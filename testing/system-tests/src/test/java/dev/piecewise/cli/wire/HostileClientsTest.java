package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Await;
import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Clients that misbehave on one node of a real cluster. Each asks for more memory than the node
 * has, if it asks for any. Throughout, a bystander on the same node must get every answer.
 */
class HostileClientsTest {
  private static final String OK = "+OK\r\n";
  private static final String LARGEST = "v".repeat(1 << 20);

  @TempDir static Path folder;
  private static TestCluster cluster;

  private final List<RawClient> mob = new ArrayList<>();
  private Future<Long> bystander;
  private volatile boolean over;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(folder.resolve("cluster"), 3, 8);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void standBy() throws IOException {
    var client = new RawClient(cluster.port(0));
    assertThat(client.insist("DEL", "count")).startsWith(":");
    bystander =
        inBackground(
            () -> {
              try (client) {
                long count = 0;
                do {
                  assertThat(client.call("INCR", "count")).isEqualTo(":" + ++count + "\r\n");
                } while (!over);
                return count;
              }
            });
  }

  @AfterEach
  void nobodyElseWasHarmed() throws Exception {
    over = true;
    try {
      assertThat(bystander.get()).isPositive();
    } finally {
      for (RawClient client : mob) {
        client.close();
      }
    }
    // Else the node could evict them in the next test.
    Await.until("the node has closed them", () -> info("connected_clients"), it -> it == 1);
    cluster.awaitHealthy();
  }

  @Test
  void noiseIsAnsweredWithAnErrorAndTheConnectionIsClosed() throws IOException {
    var random = new Random(1);
    for (String opening : List.of("*x", "*1\r\n!", "*1\r\n$-5", "*1\r\n$1\r\nab", "*9999999999")) {
      RawClient client = join();
      String noise =
          random.ints(1_000, 0, 256).mapToObj(Character::toString).collect(Collectors.joining());
      client.write(opening + "\r\n" + noise);
      assertThat(client.reply()).startsWith("-ERR Protocol error");
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void aHugeRequestIsSkippedAndItsConnectionGoesOn() throws IOException {
    RawClient client = join();
    client.write("*3\r\n$3\r\nSET\r\n$4\r\nhuge\r\n$" + (300 << 20) + "\r\n");
    for (int mebibyte = 0; mebibyte < 300; mebibyte++) {
      client.write(LARGEST);
    }
    client.write("\r\n");
    assertThat(client.reply()).startsWith("-ERR argument is longer");
    assertThat(client.call("EXISTS", "huge")).isEqualTo(":0\r\n");
  }

  @Test
  void promisesOfLargeValuesCostNothingUntilTheyAreKept() throws IOException {
    long evictedBefore = evicted();
    for (int count = 0; count < 3_000; count++) {
      join().write("*3\r\n$3\r\nSET\r\n$4\r\nslow\r\n$1048576\r\nv");
    }
    mob.getFirst().write(LARGEST.substring(1) + "\r\n");
    assertThat(mob.getFirst().reply()).isEqualTo(OK);
    assertThat(evicted()).isEqualTo(evictedBefore);
  }

  @Test
  void thoseWhoStallAreClosedAndNotOneWhoSendsMoreButFinishes() throws IOException {
    long evictedBefore = evicted();
    while (evicted() == evictedBefore) {
      for (int count = 0; count < 50; count++) {
        join().write("*3\r\n$3\r\nSET\r\n$4\r\nslow\r\n$1048576\r\n" + LARGEST.substring(1 << 19));
      }
    }
    assertThat(join().call("MSET", "a", LARGEST, "b", LARGEST, "c", LARGEST)).isEqualTo(OK);
  }

  @Test
  void thoseWhoNeverReadAreClosed() throws Exception {
    assertThat(join().call("SET", "large", LARGEST)).isEqualTo(OK);
    long evictedBefore = evicted();
    for (int count = 0; count < 100; count++) {
      join().write("GET large\r\nPING\r\n".repeat(100));
    }
    long deadlineNanos = System.nanoTime() + TestCluster.PATIENCE.toNanos();
    while (evicted() == evictedBefore) {
      assertThat(System.nanoTime()).as("the time when one is closed").isLessThan(deadlineNanos);
      Thread.sleep(50);
    }
  }

  @Test
  void aLoaderThatRunsFarAheadIsSlowedAndGetsNoErrors() throws Exception {
    int count = 30_000;
    RawClient loader = join();
    String all = lines(count, id -> "TXN load" + id + " ADD x" + id + " 1 ADD y" + id + " 1");
    var _ =
        inBackground(
            () -> {
              loader.write(all);
              return null;
            });
    for (int id = 0; id < count; id++) {
      assertThat(loader.reply()).isEqualTo("+COMMITTED\r\n");
    }
  }

  /**
   * Shows that small requests for large values do not run a node out of memory. It is off since it
   * is sized for heaps of 2 GiB. Turn it on with {@code piecewise test --long} after a change to
   * how values are loaded or counted. There is no gain to measure. See journal/large-values.md.
   */
  @Test
  @Tag("long")
  void smallRequestsThatNameAHeapOfLargeValuesAreAnswered() throws Exception {
    List<String> keys =
        IntStream.range(0, 700).mapToObj(key -> (key < 500 ? "{one}" : "any") + key).toList();
    RawClient filler = join();
    for (String key : keys) {
      assertThat(filler.call("SET", key, LARGEST.substring(100))).isEqualTo(OK);
    }
    String all = String.join(" ", keys);
    assertThat(crowd(30, _ -> "EXISTS " + all)).containsOnly(":700");
    assertThat(crowd(12, _ -> "SCAN 0 COUNT 1000")).containsOnly("*2");
    assertThat(crowd(30, _ -> "MGET " + all)).isSubsetOf("-ERR", "-REFUSED");
    assertThat(crowd(600, at -> "MGET " + String.join(" ", keys.subList(at, at + 8))))
        .contains("*8")
        .isSubsetOf("*8", "-REFUSED");
    assertThat(crowd(2_000, at -> "APPEND " + keys.get(at % 500) + " v"))
        .allMatch(reply -> reply.matches(":.*|-REFUSED|-INDOUBT"));
    String tests = keys.stream().map(key -> " IFEQ " + key + " v").collect(Collectors.joining());
    assertThat(crowd(30, at -> "TXN test" + at + tests)).isSubsetOf("+DECLINED", "-INDOUBT");
    assertThat(crowd(1, _ -> "DEL " + all)).containsOnly(":700");
  }

  /** Sends each command on a connection of its own, and gives the first word of each reply. */
  private List<String> crowd(int count, IntFunction<String> command) throws Exception {
    var replies = new ArrayList<Future<String>>();
    for (int index = 0; index < count; index++) {
      RawClient client = join();
      client.write(command.apply(index) + "\r\n");
      replies.add(inBackground(client::skimReply));
    }
    var words = new ArrayList<String>();
    for (Future<String> reply : replies) {
      words.add(reply.get().split("\\s", 2)[0]);
    }
    return words;
  }

  private RawClient join() throws IOException {
    mob.add(new RawClient(cluster.port(0)));
    return mob.getLast();
  }

  private static long evicted() throws IOException {
    return info("evicted_clients");
  }

  private static long info(String field) throws IOException {
    try (var client = new RawClient(cluster.port(0))) {
      return Long.parseLong(client.call("INFO").replaceAll("(?s).*" + field + ":(\\d+).*", "$1"));
    }
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\r\n", "", "\r\n"));
  }

  private static <T> Future<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }
}
