package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Bracket;
import dev.piecewise.cli.Requests;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.client.History;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.Transaction;
import io.lettuce.core.Limit;
import io.lettuce.core.Range;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** What XADD writes, as Redis's commands and stock clients read it. */
class StreamsTest {
  private static final String HOST = "127.0.0.1";
  private static final String WRONG_TYPE = "-WRONGTYPE";

  @TempDir static Path folder;
  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(folder.resolve("cluster"), 1, 4, "--allow-flush");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void flush() throws IOException {
    assertThat(call("FLUSHALL")).isEqualTo("+OK");
  }

  @Test
  void anEntryHasItsTimeAndTheBalanceAfterItOnceHoweverOftenItIsSent() throws IOException {
    call("SET bal:{a} 100");
    String payment =
        "TXN pay ADDMIN bal:{a} -30 0 XADD lines:{a} bal:{a} to-b ADDMIN bal:{a} -1 0"
            + " XADD lines:{a} bal:{a} fee ADD bal:{b} 30 XADD lines:{b} bal:{b} from-a";
    // A line may get its time and its place after the reply, but has them once it is read.
    var paid =
        Bracket.around(
            () -> List.of(call(payment), call("XLEN lines:{a}"), call("XLEN lines:{b}")));
    assertThat(paid.reply()).containsExactly("+COMMITTED", ":2", ":1");
    assertThat(call(payment)).isEqualTo("+COMMITTED");
    assertThat(call(payment + "!")).startsWith("-IDREUSED");
    assertThat(call("TXN poor XADD lines:{a} bal:{a} no ADDMIN bal:{a} -70 0"))
        .isEqualTo("+DECLINED 1");
    assertThat(call("TXN note XADD lines:{b}  note XADD lines:{c} bal:{c} opened"))
        .isEqualTo("+COMMITTED");

    try (var jedis = new Jedis(HOST, cluster.port(0), 60_000)) {
      var lines = jedis.xrange("lines:{a}", "-", "+");
      assertThat(lines.stream().map(it -> it.getFields()))
          .containsExactly(
              Map.of("txn", "pay", "text", "to-b", "balance", "70"),
              Map.of("txn", "pay", "text", "fee", "balance", "69"));
      assertThat(lines.getLast().getID().getTime()).matches(paid::contains, "within " + paid);
      assertThat(lines.getLast().getID().getSequence()).isEqualTo(1);
      assertThat(jedis.xrevrange("lines:{b}", "+", "-", 1).getFirst().getFields())
          .isEqualTo(Map.of("txn", "note", "text", "note"));
      assertThat(jedis.exists("bal:{c}")).isFalse();
    }
    try (var lettuce = RedisClient.create()) {
      var client = lettuce.connect(RedisURI.create(HOST, cluster.port(0))).sync();
      assertThat(
              client.xrevrange("lines:{c}", Range.unbounded(), Limit.from(5)).getFirst().getBody())
          .containsEntry("balance", "0");
    }
  }

  @Test
  void rangesAndTrimsAnswerAsRedisDoes() throws Exception {
    for (int entry = 0; entry < 30; entry++) {
      call("TXN r" + entry + " ADD {s}n 1 XADD {s} {s}n one XADD {s}  two");
    }
    try (var server = RedisServer.start(folder);
        var jedis = new Jedis(HOST, cluster.port(0), 60_000);
        var redis = new RawClient(server.port());
        var ours = new RawClient(cluster.port(0))) {
      var bounds =
          new ArrayList<>(List.of("-", "+", "0", "0-1", "x", "1-2-3", "(-", "", "9".repeat(19)));
      for (var entry : jedis.xrange("{s}", "-", "+")) {
        var add = new ArrayList<>(List.of("XADD", "{s}", entry.getID().toString()));
        Stream.of("txn", "text", "balance")
            .filter(entry.getFields()::containsKey)
            .forEach(name -> add.addAll(List.of(name, entry.getFields().get(name))));
        redis.call(add);
        long millis = entry.getID().getTime();
        Stream.of(entry.getID(), millis, millis + 1, millis + "-7")
            .forEach(id -> bounds.addAll(List.of("" + id, "(" + id)));
        bounds.addAll(List.of("-", "+"));
      }
      var random = new Random(1);
      for (int round = 1; round <= 1_500; round++) {
        String one = bounds.get(random.nextInt(bounds.size()));
        String other = bounds.get(random.nextInt(bounds.size()));
        String key = random.nextInt(20) == 0 ? "none" : "{s}";
        var command =
            new ArrayList<>(
                List.of(random.nextBoolean() ? "XRANGE" : "XREVRANGE", key, one, other));
        if (round % 150 == 0) {
          command = new ArrayList<>(List.of("XTRIM", key, "MINID", bounds.get(round / 3 - 1)));
        } else if (random.nextBoolean()) {
          command.addAll(List.of("COUNT", "" + (1 + random.nextInt(9))));
        }
        for (List<String> words : List.of(command, List.of("XLEN", key))) {
          assertThat(ours.settled(String.join(" ", words)))
              .as("%s", words)
              .isEqualTo(redis.settled(String.join(" ", words)));
        }
      }
    }
  }

  @Test
  void aStreamIsNoStringAndOnlyAFlushDeletesIt() throws IOException {
    call("TXN first XADD {a}s  line SET {a}text x");
    for (String command :
        ("GET K,STRLEN K,GETRANGE K 0 1,SET K v,SET K v XX,GETSET K v,GETDEL K,DEL {a}text K,UNLINK"
             + " K,APPEND K v,SETRANGE K 1 v,INCR K,INCRBYFLOAT K 1,MSET b 1 K v,RENAME K b,RENAME"
             + " {a}text K,XLEN {a}text,XRANGE {a}text - +,XTRIM {a}text MINID 1")
            .replace(" K", " {a}s")
            .split(",", -1)) {
      assertThat(call(command)).as(command).startsWith(WRONG_TYPE);
    }
    int id = 0;
    for (String op :
        "SET K v,DEL K,ADD K 1,GET K,IFEQ K v,IFABSENT K,XADD {a}text  v,XADD {a}t {a}text v,XADD {a}t K v"
            .replace(" K", " {a}s")
            .split(",", -1)) {
      assertThat(call("TXN w" + id++ + " XADD {b}s {b} v " + op)).as(op).isEqualTo("+DECLINED 1");
    }
    assertThat(call("TYPE {a}s")).isEqualTo("+stream");
    assertThat(call("MGET {a}s {a}text b")).isEqualTo("*3 $-1 $1 x $-1");
    assertThat(List.of(call("EXISTS {a}s"), call("XLEN {a}s"))).containsOnly(":1");
    assertThat(call("SETNX {a}s v")).isEqualTo(":0");
    assertThat(call("DBSIZE")).isEqualTo(":2");
    assertThat(call("SCAN 0 MATCH {a}* TYPE stream")).isEqualTo("*2 $1 0 *1 $4 {a}s");
    assertThat(call("SCAN 0 MATCH {a}* TYPE string")).isEqualTo("*2 $1 0 *1 $7 {a}text");
    assertThat(call("SCAN 0 MATCH {b}* TYPE string")).isEqualTo("*2 $1 0 *0");

    call("FLUSHALL");
    call("TXN second XADD {a}s  anew");
    assertThat(call("XRANGE {a}s - +")).startsWith("*1 ").endsWith("anew");
  }

  @Test
  void mistakesAndLimitsAreNamed() throws IOException {
    assertThat(call("TXN m XADD lines:{a} bal:{b} v")).contains("need one hash tag");
    assertThat(call("TXN m XADD a a v")).contains("cannot be its own key");
    assertThat(call("TXN m XADD a  " + "x".repeat((64 << 10) + 1))).contains("longer than 64 KiB");
    assertThat(call("XADD a * field value")).contains("XADD is an op of a TXN");
    assertThat(call("XTRIM a MAXLEN 5")).contains("only MINID");
    assertThat(call("TXN.STATUS m")).isEqualTo("+UNKNOWN");

    for (int part = 0; part < 10; part++) {
      assertThat(call("TXN l" + part + (" XADD a  " + "x".repeat(64 << 10)).repeat(13)))
          .isEqualTo("+COMMITTED");
    }
    assertThat(call("XRANGE a - +")).contains("with COUNT");
    assertThat(call("XREVRANGE a + - COUNT 21")).startsWith("*21 ");
  }

  @Test
  void aLongStreamIsReadInOneReplyAndTrimmedAtOnce() throws IOException {
    call("SET {m}s text");
    assertThat(call("TXN many DEL {m}s" + " ADD {m} 1 XADD {m}s {m} v".repeat(2_000)))
        .isEqualTo("+COMMITTED");
    assertThat(call("XRANGE {m}s - +")).startsWith("*2000 ").endsWith(" 2000");
    assertThat(call("XREVRANGE {m}s + - COUNT 1999")).startsWith("*1999 ").endsWith(" 2");
    assertThat(call("XTRIM {m}s MINID " + Long.MAX_VALUE)).isEqualTo(":2000");
    call("TXN more XADD {m}s {m} v");
    assertThat(call("XRANGE {m}s - +")).startsWith("*1 ").contains("-2000 ");
  }

  @Test
  void anExecReadsABalanceWithItsEntries() throws IOException {
    call("TXN e ADD {a} 5 XADD {a}s {a} line");
    try (var client = new RawClient(cluster.port(0))) {
      Requests.Exchange<String> transaction =
          () -> {
            for (String command :
                List.of("MULTI", "XRANGE {a}s - +", "GET {a}", "XLEN {a}s", "XRANGE b - +")) {
              client.call(command.split(" "));
            }
            return client.call("EXEC");
          };
      assertThat(RawClient.untilOutcome(transaction).replace("\r\n", " ").strip())
          .startsWith("*4 *1 *2 ")
          .endsWith("balance $1 5 $1 5 :1 *0");
    }
  }

  @Test
  void theJavaClientPagesBothWays() {
    try (var store = PiecewiseClient.connect(HOST + ":" + cluster.port(0))) {
      History history = store.history("{j}s");
      for (int amount = 1; amount <= 3; amount++) {
        store
            .commit(Transaction.create().add("{j}", amount).addEntry("{j}s", "{j}", "balance"))
            .orThrow();
        // Only a read fixes the order of transactions that just add.
        assertThat(history.oldest(10)).hasSize(amount);
      }
      store.commit(Transaction.withId("last").addEntry("{j}s", "closed")).orThrow();

      List<History.Entry> all = history.oldest(10);
      assertThat(all.stream().map(it -> it.balance().orElse(-1))).containsExactly(1L, 3L, 6L, -1L);
      assertThat(all.stream().map(History.Entry::number)).containsExactly(0L, 1L, 2L, 3L);
      assertThat(all.getLast().transactionId()).isEqualTo("last");
      assertThat(history.newest(2)).containsExactly(all.get(3), all.get(2));
      assertThat(history.before(all.get(2).id(), 5)).containsExactly(all.get(1), all.get(0));
      assertThat(history.after(all.get(0).id(), 2)).containsExactly(all.get(1), all.get(2));
      assertThat(history.since(all.getFirst().time(), 10)).isEqualTo(all);
      assertThat(history.asOf(all.getLast().time())).contains(all.getLast());
      assertThat(history.asOf(all.getFirst().time().minusMillis(1))).isEmpty();
    }
  }

  /** Two spaces in a row stand for an empty word. */
  private static String call(String command) throws IOException {
    try (var client = new RawClient(cluster.port(0))) {
      return client.settled(command);
    }
  }
}
