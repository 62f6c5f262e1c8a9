package dev.piecewise.cli.wire;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Requests;
import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of the wire that Redis cannot be asked about: TXN, and the limits. */
class BeyondRedisTest {
  private static final String OK = "+OK\r\n";
  private static final String COMMITTED = "+COMMITTED\r\n";
  private static final String LARGEST = "v".repeat(1 << 20);

  @TempDir static Path folder;
  private static TestCluster cluster;
  private static RawClient client;
  private static RawClient elsewhere;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder.resolve("cluster"), 3, 8);
    client = new RawClient(cluster.port(0));
    elsewhere = new RawClient(cluster.port(1));
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = cluster;
        var _ = client;
        var _ = elsewhere) {}
  }

  @Test
  void anIdKeepsItsOutcomeAtEveryNode() throws IOException {
    List<String> early = words("TXN early ADD bob 30 ADDMIN alice -30 0");
    List<String> deposit = words("TXN deposit IFABSENT alice ADD alice 100");
    assertThat(client.insist("TXN.STATUS", "early")).isEqualTo("+UNKNOWN\r\n");
    assertThat(client.insist(early)).isEqualTo("+DECLINED 1\r\n");
    assertThat(client.insist(deposit)).isEqualTo(COMMITTED);

    assertThat(elsewhere.insist(early)).isEqualTo("+DECLINED 1\r\n");
    assertThat(elsewhere.insist(deposit)).isEqualTo(COMMITTED);
    assertThat(elsewhere.insist("TXN.STATUS", "deposit")).isEqualTo(COMMITTED);
    assertThat(elsewhere.insist(words("TXN deposit ADD alice 1"))).startsWith("-IDREUSED ");
    assertThat(elsewhere.insist("MGET", "alice", "bob")).isEqualTo("*2\r\n$3\r\n100\r\n$-1\r\n");
  }

  @Test
  void aDeadlineMustBeNeitherPastNorFarOff() throws IOException {
    long now = System.currentTimeMillis();
    assertThat(client.insist(words("TXN past UNTIL 1 SET dated 1"))).startsWith("-EXPIRED ");
    assertThat(client.insist(words("TXN far UNTIL " + 2 * now + " SET dated 1")))
        .startsWith("-ERR ");
    assertThat(client.insist(words("TXN near UNTIL " + (now + 600_000) + " IFABSENT dated")))
        .isEqualTo(COMMITTED);
  }

  @Test
  void aReadWaitsForThePipelinedTransactionsBeforeIt() throws IOException {
    List<String> replies =
        pipelined(
            attempt -> {
              String sum = "sum" + attempt;
              return Stream.concat(
                  IntStream.range(0, 200).mapToObj(id -> "TXN %s:%d ADD %1$s 1".formatted(sum, id)),
                  Stream.of("GET " + sum));
            });
    assertThat(replies.subList(0, 200)).containsOnly(COMMITTED);
    assertThat(replies.getLast()).isEqualTo("$3\r\n200\r\n");
  }

  @Test
  void aThousandLongKeysCanBeWatchedAndWritten() throws IOException {
    List<String> keys = IntStream.range(0, 1_000).mapToObj("%01024d"::formatted).toList();
    Requests.Exchange<String> transaction =
        () -> {
          assertThat(client.untimed(command("WATCH", keys.stream()))).isEqualTo(OK);
          client.call("MULTI");
          client.call(command("MSET", keys.stream().flatMap(key -> Stream.of(key, "1"))));
          return client.call("EXEC");
        };
    assertThat(Requests.untimed(transaction, RawClient::asksAgain)).isEqualTo("*1\r\n" + OK);
    assertThat(elsewhere.untimed(command("EXISTS", keys.stream()))).isEqualTo(":1000\r\n");
  }

  @Test
  void onlyASingleCommandIsLimitedToEightMebibytes() throws IOException {
    List<String> keys = IntStream.range(0, 14).mapToObj(key -> "large" + key).toList();
    for (List<String> half : List.of(keys.subList(0, 7), keys.subList(7, 14))) {
      assertThat(
              client.untimed(
                  command("MSET", half.stream().flatMap(key -> Stream.of(key, LARGEST)))))
          .isEqualTo(OK);
    }
    assertThat(client.untimed(words("APPEND large0 v"))).startsWith("-ERR too large");
    assertThat(client.untimed(command("MGET", keys.stream()))).startsWith("-ERR too large");

    assertThat(pipelined(_ -> keys.stream().map(key -> "GET " + key)).stream().map(String::length))
        .allMatch(length -> length > LARGEST.length());
  }

  @Test
  void aPipelineInOneSlotMayReadMoreThanOneTransactionMay() throws IOException {
    assertThat(client.untimed(List.of("SET", "{slot}large", LARGEST))).isEqualTo(OK);

    List<String> replies =
        pipelined(
            attempt -> {
              var commands = new ArrayList<>(nCopies(14, "MGET" + " {slot}large".repeat(7)));
              commands.addFirst("INCR {slot}count" + attempt);
              commands.addLast(commands.getFirst());
              return commands.stream();
            });

    assertThat(replies.getFirst()).isEqualTo(":1\r\n");
    assertThat(replies.subList(1, 15).stream().map(String::length))
        .allMatch(length -> length > 7 * LARGEST.length());
    assertThat(replies.getLast()).isEqualTo(":2\r\n");
  }

  /** It is about time, so each EXEC has one try. */
  @Test
  void thousandsOfAppendsToALargeValueNeitherStallNorKillItsLeader() throws IOException {
    assertThat(client.untimed(List.of("SET", "growing", "v".repeat(1_000_000)))).isEqualTo(OK);
    assertThat(execRepeated(8_000, "APPEND growing v", "GET growing"))
        .startsWith("-EXECABORT ")
        .contains("too large");
    assertThat(execRepeated(8_000, "APPEND growing v", "STRLEN growing")).endsWith(":1008000\r\n");
  }

  private static String execRepeated(int times, String... commands) throws IOException {
    List<List<String>> queued =
        IntStream.range(0, times * commands.length)
            .mapToObj(index -> words(commands[index % commands.length]))
            .toList();
    client.call("MULTI");
    client.send(queued);
    for (int index = 0; index < queued.size(); index++) {
      assertThat(client.reply()).isEqualTo("+QUEUED\r\n");
    }
    return client.call("EXEC");
  }

  @Test
  void flushAllIsRefusedUnlessAllowed() throws IOException {
    assertThat(client.call("FLUSHALL")).startsWith("-ERR ").contains("--allow-flush");
  }

  /**
   * The replies to a pipeline of which nothing was withdrawn. Each attempt has a number, with which
   * it keeps clear of what an earlier one may have written.
   */
  private static List<String> pipelined(IntFunction<Stream<String>> pipeline) throws IOException {
    var attempts = new AtomicInteger();
    var replies = new ArrayList<String>();
    Requests.Exchange<String> firstRefusal =
        () -> {
          var commands = pipeline.apply(attempts.getAndIncrement()).map(it -> words(it)).toList();
          client.send(commands);
          replies.clear();
          while (replies.size() < commands.size()) {
            replies.add(client.reply());
          }
          return replies.stream().filter(RawClient::asksAgain).findFirst().orElse(OK);
        };
    Requests.untimed(firstRefusal, RawClient::asksAgain);
    return replies;
  }

  private static List<String> words(String command) {
    return List.of(command.split(" "));
  }

  private static List<String> command(String name, Stream<String> arguments) {
    return Stream.concat(Stream.of(name), arguments).toList();
  }
}
