package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.frontend.Doorstep.Client;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.command.ErrorReplies;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RespServerTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final int MAX_CLIENTS = 40;
  private static final long CLIENT_MEMORY = 100L * MEBIBYTE;
  private static final String LARGEST = "v".repeat(MEBIBYTE);

  private Doorstep doorstep;
  private Client client;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    doorstep = new Doorstep(folder, MAX_CLIENTS, CLIENT_MEMORY);
    client = doorstep.connect();
  }

  @AfterEach
  void close() throws IOException {
    doorstep.close();
  }

  @Test
  void aClientThatHasFinishedSendingStillGetsItsReplies() throws IOException {
    client.send("INCR a\r\nINCR a\r\n").socket().shutdownOutput();
    assertThat(client.lines(3)).containsExactly(":1", ":2", null);
  }

  @Test
  void aTransactionBegunBeforeTheUsersAreKnownIsRefusedWholeAndCanBeSentAgain(@TempDir Path folder)
      throws IOException {
    var access = new AccessControl(_ -> false, false, _ -> new CompletableFuture<>());
    try (var starting = new Doorstep(folder, MAX_CLIENTS, CLIENT_MEMORY, 1, access)) {
      Client early = starting.connect();
      assertThat(early.send("MULTI\r\nINCR a\r\n").lines(2)).containsExactly("+OK", "+QUEUED");
      access.learn(UserList.NONE, true);

      assertThat(early.send("INCR b\r\nEXEC\r\n").lines(2).getLast()).startsWith("-REFUSED");
      assertThat(early.send("MULTI\r\nINCR a\r\nINCR b\r\nEXEC\r\n").lines(6))
          .endsWith("*2", ":1", ":1");
    }
  }

  @Test
  void whatPrecedesNoiseIsAnsweredAndWhatFollowsIsNotRun() throws IOException {
    assertThat(client.send("INCR a\r\n*x\r\nINCR a\r\n").lines(3))
        .containsExactly(":1", "-ERR Protocol error: invalid multibulk length", null);
    assertThat(doorstep.connect().send("INCR a\r\nQUIT\r\nINCR a\r\n").lines(3))
        .containsExactly(":2", "+OK", null);
  }

  @Test
  void inputAfterNoiseDoesNotCostTheRepliesBeforeIt() throws Exception {
    String value = "v".repeat(100_000);
    client.send(set("a", value)).lines(1);

    flood(client, "GET a\r\n".repeat(20) + "*x\r\n" + "INCR b\r\n".repeat(250_000));
    // The node then ends the connection while the replies are still unread.
    Thread.sleep(1_000);

    assertThat(client.lines(42))
        .endsWith(value, "-ERR Protocol error: invalid multibulk length", null);
  }

  @Test
  void aKeyThatIsWatchedAgainIsCountedOnce() throws Exception {
    client.send(("WATCH " + "k".repeat(1_000) + "\r\n").repeat(2_000)).lines(2_000);

    // A socket reports what it holds just after it has written its replies.
    var observer = doorstep.connect();
    await(() -> observer.info("mem_clients_normal") < MEBIBYTE);
  }

  @Test
  void aRefusedWatchDoesNotHideTheKeysOfTheNext() throws Exception {
    String large = keys(999).replace(" ", " " + "k".repeat(1_000));
    client.send("WATCH a\r\nWATCH" + keys(1_000) + "\r\n").lines(2);
    for (String key : large.trim().split(" ", -1)) {
      client.send("WATCH " + key + "\r\n").lines(1);
    }

    assertThat(doorstep.connect().info("mem_clients_normal")).isGreaterThan(900_000);
  }

  @Test
  void aTransactionMayHaveTheMostOperationsOfTheLongestKind() throws IOException {
    String head =
        bulk("TXN")
            + bulk("id")
            + bulk("UNTIL")
            + bulk(Long.toString(System.currentTimeMillis() + 600_000));
    String op = bulk("ADDMIN") + bulk("a") + bulk("1") + bulk("0");

    client.send("*" + (4 + 4 * 16_384) + "\r\n" + head + op.repeat(16_384));

    assertThat(client.lines(1)).containsExactly("+COMMITTED");
  }

  @Test
  void helloChangesTheProtocolAtItsPlaceInThePipeline() throws IOException {
    client.send("GET a\r\nMULTI\r\nHELLO 3\r\nDISCARD\r\nGET a\r\nHELLO 3\r\nGET a\r\nQUIT\r\n");
    assertThat(client.in().lines())
        .startsWith("$-1", "+OK", "+QUEUED", "+OK", "$-1", "%7")
        .endsWith("_", "+OK");
  }

  @Test
  void adminRepliesKeepTheirPlace() throws IOException {
    assertThat(client.send("INCR a\r\nPIECEWISE node\r\nPIECEWISE node y\r\nINCR a\r\n").lines(5))
        .containsExactly(":1", "$4", "node", "-ERR one at a time", ":2");
  }

  @Test
  void onlyAnOperatorMayAskForMoreThanALook() throws IOException {
    for (String attempt :
        List.of("PING", "AUTH operator toke", "AUTH default token", "HELLO 2 AUTH operator x")) {
      assertThat(client.send(attempt + "\r\nPIECEWISE CHANGE\r\n").lines(2).getLast())
          .startsWith("-NOPERM");
    }
    client.send("MULTI\r\nAUTH operator token\r\nDISCARD\r\n").lines(3);
    assertThat(client.send("PIECEWISE RECOVER\r\nAUTH operator token\r\nPIECEWISE x\r\n").lines(4))
        .satisfies(lines -> assertThat(lines.getFirst()).startsWith("-NOPERM"))
        .endsWith("+OK", "$1", "x");

    assertThat(doorstep.connect().send("PIECEWISE x\r\n").lines(1).getFirst())
        .startsWith("-NOPERM");
    var greeter = doorstep.connect().send("HELLO 2 AUTH operator token\r\nPIECEWISE x\r\nQUIT\r\n");
    assertThat(greeter.in().lines()).endsWith("$1", "x", "+OK");
  }

  @Test
  void aRefusedCommandDoesNotFailItsNeighbours() throws IOException {
    assertThat(client.send("INCR a\r\nINCR away\r\nINCR a\r\n").lines(3))
        .map(line -> line.split(" ", -1)[0])
        .containsExactly(":1", "-REFUSED", ":2");
  }

  @Test
  void noRefusalMakesAStockClientResendAPlainCommand() throws IOException {
    String pipeline = "INCR away\r\nGET away\r\nWATCH away\r\nMULTI\r\nEXEC\r\n";
    assertThat(client.send(pipeline + "MSETNX away 1\r\n").lines(6))
        .filteredOn(line -> !line.equals("+OK"))
        .hasSize(5)
        .containsOnly("-REFUSED the request had no effect; send it again");
  }

  @Test
  void norDoesThatOfATxnMakeGoRedisRepeatItsPipeline() throws IOException {
    assertThat(client.send("TXN away DEL k\r\n").lines(1))
        .containsExactly("-" + ErrorReplies.IN_DOUBT.text());
  }

  @Test
  void aRefusedCommandDoesNotFailItsNeighboursInOneSlot() throws IOException {
    assertThat(doorstep.connectWith("INCR {away}a\r\nINCR away\r\nINCR {away}a\r\n").lines(3))
        .map(line -> line.split(" ", -1)[0])
        .containsExactly(":1", "-REFUSED", ":2");
  }

  @Test
  void aLongPipelineDoesNotTieItsWritesToAnotherSlot() throws IOException {
    assertThat(doorstep.connectWith("INCR a\r\n".repeat(9) + "GET stuck\r\n").lines(9))
        .endsWith(":9");
  }

  @Test
  void aCommandAcrossSlotsSharesItsCommitWithNoOther() throws IOException {
    assertThat(doorstep.connectWith("INCR a\r\nMGET a stuck\r\n").lines(1)).containsExactly(":1");
    assertThat(doorstep.connectWith("MSET {stuck}a 1 b 1\r\nGET stuck\r\n").lines(1))
        .containsExactly("+OK");
  }

  @Test
  void aValueThatIsTooLongIsAnErrorAndAbortsMulti() throws IOException {
    client.send(set("a", LARGEST) + "MULTI\r\n" + set("a", LARGEST + "v") + "EXEC\r\nSTRLEN a\r\n");
    assertThat(client.lines(5))
        .containsExactly(
            "+OK",
            "+OK",
            "-ERR argument is longer than 1 MiB",
            "-EXECABORT Transaction discarded because of previous errors.",
            ":1048576");
  }

  @Test
  void multiIsLimitedInKeysAndBytes() throws IOException {
    client.send("MULTI\r\nDEL" + keys(1_000) + "\r\nDEL 0\r\nDEL more\r\nDISCARD\r\n");
    assertThat(client.lines(5))
        .containsExactly(
            "+OK", "+QUEUED", "+QUEUED", "-ERR transaction has more than 1000 keys", "+OK");
    client.send("MULTI\r\n" + set("a", LARGEST).repeat(8) + "EXEC\r\nEXISTS a\r\n");
    assertThat(client.lines(11))
        .endsWith(
            "+QUEUED",
            "-ERR transaction is larger than 8 MiB",
            "-EXECABORT Transaction discarded because of previous errors.",
            ":0");
  }

  @Test
  void execDoesNotRunWithoutAWatchThatWasTooLarge() throws IOException {
    client.send(
        "WATCH" + keys(1_000) + "\r\nWATCH 0\r\nWATCH a\r\nMULTI\r\nINCR a\r\nEXEC\r\nINCR a\r\n");
    assertThat(client.lines(7))
        .map(line -> line.split(" ", -1)[0])
        .containsExactly("+OK", "+OK", "-ERR", "+OK", "+QUEUED", "-EXECABORT", ":1");
  }

  @Test
  void aClientThatDoesNotReadWaitsAndLosesNothing() throws Exception {
    int reads = 300;
    Client observer = doorstep.connect();
    client.send(set("a", LARGEST) + "GET a\r\nPING\r\n".repeat(reads) + "INCR done\r\n");
    await(() -> observer.info("mem_clients_normal") >= 32 * MEBIBYTE);
    assertThat(observer.send("EXISTS done\r\n").lines(1)).containsExactly(":0");

    assertThat(client.lines(1)).containsExactly("+OK");
    for (int read = 0; read < reads; read++) {
      assertThat(client.lines(3)).containsExactly("$1048576", LARGEST, "+PONG");
    }
    assertThat(client.lines(1)).containsExactly(":1");
    assertThat(observer.info("evicted_clients")).isZero();
  }

  @Test
  void aClientThatIsNotAnsweredIsNoLongerRead() throws Exception {
    Client observer = doorstep.connect();
    Thread flood = flood(client, "GET stuck\r\n" + set("a", LARGEST).repeat(150));
    await(() -> observer.info("mem_clients_normal") >= 8 * MEBIBYTE);
    flood.join(1_000);
    assertThat(observer.info("mem_clients_normal")).isBetween(8L * MEBIBYTE, 10L * MEBIBYTE);
    assertThat(flood.isAlive()).isTrue();
  }

  @Test
  void clientsThatHoardMemoryAreClosedAndOthersAreServed() throws Exception {
    String halfARequest = "*9\r\n" + bulk(LARGEST).repeat(7);
    String openMulti = "MULTI\r\n" + set("a", LARGEST).repeat(7);
    for (int hoarder = 0; hoarder < 30; hoarder++) {
      flood(doorstep.connect(), hoarder % 2 == 0 ? halfARequest : openMulti).join();
    }
    await(() -> client.info("evicted_clients") >= 30 - CLIENT_MEMORY / (7 * MEBIBYTE));
    assertThat(client.info("mem_clients_normal")).isLessThanOrEqualTo(CLIENT_MEMORY);
    assertThat(client.send("INCR b\r\n").lines(1)).containsExactly(":1");
  }

  @Test
  void theStoreIsToldOfAClientThatHasGoneButNotOfOneThatHasFinishedSending() throws Exception {
    client.send("GET stuck\r\n").socket().shutdownOutput();
    doorstep.connect().send("QUIT\r\n").socket().close();
    await(() -> doorstep.departures.get() > 0);
    assertThat(doorstep.connect().send("INCR b\r\n").lines(1)).containsExactly(":1");
    assertThat(doorstep.departures).hasValue(1);
  }

  @Test
  void oneClientTooManyIsToldSoUntilAnotherLeaves() throws Exception {
    Client last = client;
    for (int count = 1; count < MAX_CLIENTS; count++) {
      last.send("PING\r\n").lines(1);
      last = doorstep.connect();
    }
    last.send("PING\r\n").lines(1);
    assertThat(doorstep.connect().lines(2))
        .containsExactly("-ERR max number of clients reached", null);
    last.socket().close();
    await(() -> client.info("connected_clients") < MAX_CLIENTS);
    assertThat(doorstep.connect().send("PING\r\n").lines(1)).containsExactly("+PONG");
  }

  @Test
  void aFullNodeStillAnswersAnOperatorButNoOtherClient() throws Exception {
    client.send("PING\r\n").lines(1);
    for (int count = 1; count < MAX_CLIENTS; count++) {
      doorstep.connect().send("PING\r\n").lines(1);
    }
    assertThat(doorstep.connectWith("PIECEWISE node\r\nINCR a\r\n").lines(3))
        .containsExactly("$4", "node", null);
    assertThat(doorstep.connectWith("AUTH operator token\r\nPIECEWISE x\r\n").lines(4))
        .containsExactly("+OK", "$1", "x", null);
    String proved = "PIECEWISE PROVE challenge\r\n";
    assertThat(doorstep.connectWith(proved + "AUTH operator token\r\nPIECEWISE x\r\n").lines(5))
        .containsExactly("+proof", "+OK", "$1", "x", null);
    assertThat(doorstep.connectWith(proved + "PIECEWISE x\r\n").lines(3))
        .containsExactly("+proof", "-ERR max number of clients reached", null);
    for (String attempt : List.of("PIECEWISE x\r\n", "AUTH operator x\r\nPIECEWISE x\r\n")) {
      assertThat(doorstep.connectWith(attempt).lines(2))
          .containsExactly("-ERR max number of clients reached", null);
    }
    assertThat(doorstep.connectWith("INCR a\r\n").lines(2))
        .containsExactly("-ERR max number of clients reached", null);
  }

  @Test
  void execDoesNotRunWithoutAWatchThatWasTooLargeToRead() throws IOException {
    String watch = bulk("watch") + bulk("a");
    for (String refused :
        List.of(
            "*3\r\n" + watch + bulk("k".repeat(1_025)),
            "*3\r\n" + watch + bulk(LARGEST + "k"),
            "*12\r\n" + watch + bulk(LARGEST).repeat(10),
            "*70002\r\n" + watch + bulk("k").repeat(70_000))) {
      client.send(refused + "MULTI\r\nINCR a\r\nEXEC\r\nEXISTS a\r\nMULTI\r\nEXEC\r\n");
      assertThat(client.lines(7))
          .map(line -> line.split(" ", -1)[0])
          .containsExactly("-ERR", "+OK", "+QUEUED", "-EXECABORT", ":0", "+OK", "*0");
    }
  }

  @Test
  void multiCountsTheWordsThatSessionCommandsKeep() throws IOException {
    String name = " " + "n".repeat(128);
    for (String command :
        List.of(
            "INFO" + name.repeat(32),
            "CLIENT SETNAME " + "n".repeat(1_024),
            "HELLO 2 SETNAME " + "n".repeat(1_024))) {
      int count = 9 * MEBIBYTE / command.length();
      client.send("MULTI\r\n" + (command + "\r\n").repeat(count) + "DISCARD\r\n");
      assertThat(Set.copyOf(client.lines(count + 2)))
          .containsOnly("+OK", "+QUEUED", "-ERR transaction is larger than 8 MiB");
    }
  }

  @Test
  void repliesThatWaitForAnEarlierOneAreBoundedAndCounted() throws Exception {
    client.send(set("a", LARGEST) + set("b", "v".repeat(MEBIBYTE / 2))).lines(2);
    doorstep.connect().send("GET stuck\r\nMGET a a a a a a a\r\nGET b\r\n");
    await(() -> client.info("mem_clients_normal") >= MEBIBYTE / 2);
    assertThat(client.info("mem_clients_normal")).isLessThan(MEBIBYTE);
  }

  @Test
  void clientInfoHasEveryFieldThatRedisPyReadsAsANumber() throws IOException {
    String description = client.send("CLIENT INFO\r\n").lines(2).getLast();
    String fields = "id age idle db sub psub multi qbuf qbuf-free obl argv-mem oll omem tot-mem";
    for (String field : fields.split(" ", -1)) {
      assertThat(" " + description).containsPattern(" " + field + "=-?\\d+ ");
    }
  }

  @Test
  void aPipelineThatIsWrittenWholeBeforeAnyOfItIsReadIsAnswered(@TempDir Path folder)
      throws Exception {
    int echoes = 150;
    try (var roomy = new Doorstep(folder, MAX_CLIENTS, 512L * MEBIBYTE)) {
      Client writer = roomy.connect();
      Thread flood = flood(writer, ("*2\r\n" + bulk("ECHO") + bulk(LARGEST)).repeat(echoes));
      assertThat(flood.join(Duration.ofSeconds(60))).as("the write ends").isTrue();
      for (int echo = 0; echo < echoes; echo++) {
        assertThat(writer.lines(2)).containsExactly("$1048576", LARGEST);
      }
    }
  }

  private static Thread flood(Client sender, String bytes) {
    return Thread.startVirtualThread(
        () -> {
          try {
            sender.send(bytes);
          } catch (IOException _) {
            // Being cut off is how a flood ends.
          }
        });
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(10);
    }
  }

  private static String keys(int count) {
    return IntStream.range(0, count).mapToObj(key -> " " + key).collect(Collectors.joining());
  }

  private static String set(String key, String value) {
    return "*3\r\n" + bulk("SET") + bulk(key) + bulk(value);
  }

  private static String bulk(String word) {
    return "$" + word.length() + "\r\n" + word + "\r\n";
  }
}
