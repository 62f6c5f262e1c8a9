package dev.piecewise.cli.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same commands to a cluster and to Redis, and compares the replies byte for byte. */
class SameAsRedisTest {
  private static final int EPISODES = Integer.getInteger("episodes", 150);
  private static final int PIPELINES_EACH = 20;

  /** A machine may stall now and then. A cluster that refuses more often than this is at fault. */
  private static final int MOST_REPEATS = 2;

  private static final Set<String> NOT_IN_MULTI = Set.of("DBSIZE", "FLUSHALL", "SCAN");
  private static final List<String> READ_ALL =
      Stream.concat(Stream.of("MGET"), RandomCommands.KEYS.stream()).toList();

  @TempDir static Path folder;
  private static RedisServer redis;
  private static TestCluster cluster;

  private final Map<String, Integer> execEndings = new TreeMap<>();

  private List<String> moreForms = List.of();

  @BeforeAll
  static void start() throws Exception {
    redis = RedisServer.start(folder);
    cluster = TestCluster.start(folder.resolve("cluster"), 3, 8, "--allow-flush");
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = redis;
        var _ = cluster) {}
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void generatedPipelinesGetTheSameReplies(String protocol) throws IOException {
    int repeats = 0;
    for (int seed = 0; seed < EPISODES; ) {
      try (var first = new Twins(0, protocol);
          var second = new Twins(1, protocol);
          var observer = new Twins(2, protocol)) {
        observer.same(List.of("FLUSHALL"));
        var random = new Random(31L * seed + protocol.hashCode());
        boolean inStep = true;
        for (int pipeline = 0; inStep && pipeline < PIPELINES_EACH; pipeline++) {
          inStep = comparePipeline(random.nextInt(3) == 0 ? second : first, observer, random, seed);
        }
        seed++;
      } catch (NoOutcome reply) {
        assertThat(++repeats).as(reply.getMessage()).isLessThanOrEqualTo(MOST_REPEATS);
      }
    }
    assertThat(execEndings).containsKeys("committed", "touched", "refused", "failed");
  }

  @Test
  void rangesAndRenamesGetTheSameRepliesToo() throws IOException {
    List<String> forms = List.of("GETRANGE K N N", "SETRANGE K N V", "RENAME K K", "RENAMENX K K");
    moreForms = Collections.nCopies(3, forms).stream().flatMap(List::stream).toList();
    generatedPipelinesGetTheSameReplies("2");
  }

  @Test
  void expiriesGetTheSameRepliesToo() throws IOException {
    moreForms =
        List.of(
            """
            SET K V EXAT T; SET K V PXAT T O; SET K V PXAT 9000000000000; SET K V O PXAT T; \
            GETEX K; GETEX K PXAT 1; GETEX K EXAT 7000000000; GETEX K PERSIST; PERSIST K; EXPIRE K -1; PEXPIRE K 0 C; \
            EXPIREAT K T; PEXPIREAT K T; PEXPIREAT K T C; PEXPIREAT K T C; EXPIREAT K T C C; \
            EXPIRETIME K; PEXPIRETIME K; PEXPIRETIME K; PEXPIRETIME K; SETEX K 0 V; PSETEX K x V; \
            RENAME K K; RENAME K K; RENAMENX K K; RENAMENX K K; SETRANGE K N V\
            """
                .split("; ", -1));
    generatedPipelinesGetTheSameReplies("2");
  }

  @Test
  void aPatternThatBeginsWithAHashTagListsTheSameKeysInOrder() throws IOException {
    try (var twins = new Twins(0, "2")) {
      twins.same(List.of("FLUSHDB"));
      for (String head : List.of("s:{a}", "s:{a}*", "s:{ab}", "t:{a}", "{}{a}", "s:{a")) {
        for (String tail : List.of("", ":1", ":10", ":2", "a", "b-", "\u00ff", "\u00ff\u00ff1")) {
          twins.same(List.of("SET", head + tail, "x".repeat(1 + 500 * tail.length())));
        }
      }
      twins.same(List.of("DEL", "s:{a}:10"));
      for (String pattern :
          List.of("s:{a}*", "s:{a}", "s:{a}:?", "s:\\{a}\\**", "s:{a}\u00ff*", "s:{b}*")) {
        Set<String> expected = walk(twins.theirs, pattern, "1000");
        assertThat(walk(twins.ours, pattern, "2")).as(pattern).isEqualTo(expected);
        assertThat(keys(twins.ours, pattern)).as(pattern).containsExactlyElementsOf(expected);
      }
      for (String pattern : List.of("*", "s:{a*", "s:{?}*", "{}{a}*", "*{a}*")) {
        assertThat(keys(twins.ours, pattern))
            .as(pattern)
            .containsExactlyInAnyOrderElementsOf(keys(twins.theirs, pattern));
      }
    }
  }

  @Test
  void floatsAreAddedAlike() throws IOException {
    try (var twins = new Twins(0, "2")) {
      List<String> numbers =
          List.of("1.5", "-0.25", "3", "-3", "5.0e3", ".5", "+2", " 1", "1 ", "", "x", "nan");
      for (String stored : numbers) {
        for (String added : numbers) {
          twins.same(List.of("SET", "float", stored));
          twins.same(List.of("INCRBYFLOAT", "float", added));
        }
      }
    }
  }

  private static List<String> keys(RawClient client, String pattern) throws IOException {
    return client
        .insist("KEYS", pattern)
        .lines()
        .skip(1)
        .filter(line -> !line.startsWith("$"))
        .toList();
  }

  @Test
  void scansFindTheSameKeys() throws IOException {
    try (var twins = new Twins(0, "2")) {
      twins.same(List.of("FLUSHALL"));
      List<String> letters = List.of("", "a", "b", "c", "-", "]", "^", "\\", "*");
      for (String one : letters) {
        for (String two : letters) {
          twins.same(
              List.of(
                  "MSET", "a" + one + two, "1", two + one + "b", "2", one + two + one + "-", "3"));
        }
      }
      twins.same(List.of("DBSIZE"));
      var patterns = new RandomCommands(new Random(1));
      for (int round = 0; round < 300; round++) {
        String pattern = patterns.pattern();
        String count = round % 50 == 0 ? "3" : "1000";
        assertThat(walk(twins.ours, pattern, count))
            .as("keys that match %s", pattern)
            .isEqualTo(walk(twins.theirs, pattern, count));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ECHO \"a\\x41\\n\\q\\xZ\"\r\n",
        "  echo   'it\\'s \\n'  \n",
        "ECHO a\"b c\"\r\n",
        "\r\n*0\r\n*-1\r\nPING\r\n",
        "ECHO \"open\r\n",
        "ECHO 'a'b\r\n",
        "*x\r\n",
        "*1\r\n+PING\r\n",
        "*1\r\n$-1\r\n",
        "QUIT\r\n"
      })
  void rawBytesGetTheSameReply(String bytes) throws IOException {
    try (var twins = new Twins(0, "2")) {
      twins.ours.write(bytes);
      twins.theirs.write(bytes);
      assertThat(twins.ours.reply()).isEqualTo(twins.theirs.reply());
    }
  }

  /**
   * Redis gets the commands one by one, and we get them all at once. Returns false if they end in
   * the one deliberate difference, after which the two hold different data.
   */
  private boolean comparePipeline(Twins twins, Twins observer, Random random, int seed)
      throws IOException {
    var generator = new RandomCommands(random, moreForms);
    var commands = new ArrayList<List<String>>();
    var expected = new ArrayList<String>();
    String data = observer.theirs.call(READ_ALL);
    boolean failedInExec = false;
    for (int length = 1 + random.nextInt(10); length > 0 && !failedInExec; length--) {
      List<String> command = generator.next();
      String name = command.getFirst().toUpperCase(Locale.ROOT);
      if (twins.inMulti && NOT_IN_MULTI.contains(name)) {
        continue;
      }
      String reply = twins.theirs.call(command);
      commands.add(command);
      expected.add(reply);
      if (name.equals("EXEC") && twins.inMulti) {
        failedInExec = ending(reply).equals("failed");
        execEndings.merge(ending(reply), 1, Integer::sum);
      }
      if (name.equals("EXEC") || reply.equals("+OK\r\n")) {
        twins.inMulti = name.equals("MULTI");
      }
      data = failedInExec ? data : observer.theirs.call(READ_ALL);
    }
    twins.ours.send(commands);
    for (int index = 0; index < commands.size(); index++) {
      String reply = twins.ours.reply();
      String where = "seed %d, reply %d to %s".formatted(seed, index, commands);
      if (RawClient.asksAgain(reply)) {
        throw new NoOutcome(where + ": " + reply);
      }
      if (failedInExec && index == commands.size() - 1) {
        String abort = "-EXECABORT Transaction discarded because of: ";
        assertThat(reply).as(where).startsWith(abort);
        assertThat(expected.get(index)).as(where).contains("-" + reply.substring(abort.length()));
      } else {
        assertThat(reply).as(where).isEqualTo(expected.get(index));
      }
    }
    assertThat(observer.ours.insist(READ_ALL))
        .as("seed %d, after %s", seed, commands)
        .isEqualTo(data);
    return !failedInExec;
  }

  private static String ending(String execReply) {
    if (execReply.startsWith("-")) {
      return "refused";
    }
    if (execReply.startsWith("*-1") || execReply.startsWith("_")) {
      return "touched";
    }
    return execReply.matches("(?s).*\n-[A-Z].*") ? "failed" : "committed";
  }

  private static Set<String> walk(RawClient client, String pattern, String count)
      throws IOException {
    var keys = new TreeSet<String>();
    String cursor = "0";
    do {
      List<String> lines =
          client.insist("SCAN", cursor, "MATCH", pattern, "COUNT", count).lines().toList();
      cursor = lines.get(2);
      for (int line = 5; line < lines.size(); line += 2) {
        keys.add(lines.get(line));
      }
    } while (!cursor.equals("0"));
    return keys;
  }

  /** Redis has run a command that we may not have, so the episode must begin again. */
  private static final class NoOutcome extends IOException {
    private static final long serialVersionUID = 1;

    NoOutcome(String message) {
      super(message);
    }
  }

  /** One client of a node, and its twin at Redis. */
  private static final class Twins implements AutoCloseable {
    final RawClient ours;
    final RawClient theirs;
    boolean inMulti;

    Twins(int node, String protocol) throws IOException {
      ours = new RawClient(cluster.port(node));
      theirs = new RawClient(redis.port());
      assertThat(ours.call("HELLO", protocol).charAt(0))
          .isEqualTo(theirs.call("HELLO", protocol).charAt(0));
    }

    void same(List<String> command) throws IOException {
      boolean isSafeToRepeat = !Set.of("DEL", "INCRBYFLOAT").contains(command.getFirst());
      assertThat(isSafeToRepeat ? ours.insist(command) : ours.call(command))
          .as("%s", command)
          .isEqualTo(theirs.call(command));
    }

    @Override
    public void close() throws IOException {
      ours.close();
      theirs.close();
    }
  }
}
