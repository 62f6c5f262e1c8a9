package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.frontend.acl.AccessControl;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that runs gives no library a reason to send a write again. */
@Timeout(120)
class NoResendTest {
  private static final String PAGE = "x".repeat(50_000);

  @TempDir Path folder;

  /** B378. */
  @ParameterizedTest
  @CsvSource({"redis-py, true, INDOUBT", "redis-py, false, -NOAUTH", "jedis, true, -NOAUTH"})
  void theEndOfALoginIsNoReason(String library, boolean writes, String reply) {
    AccessControl users = AccessControl.withoutUsers(_ -> false);
    var client = new VirtualClient(users);
    client.send("CLIENT SETINFO LIB-NAME " + library);
    if (writes) {
      client.send("MSETNX a 1");
      client.answer(client.open.getFirst(), new CommandResult.Committed(List.of()));
    }
    users.learn(UserList.NONE.with("default", List.of("off"), 9), true);
    client.send("INCR a");

    assertThat(client.replies.getLast()).startsWith(reply);
    assertThat(client.open).isEmpty();
  }

  /** B380. */
  @Test
  void norAreLargeRepliesForACrowd() throws IOException {
    try (var door = new Doorstep(folder, 100, 32 << 20)) {
      Doorstep.Client other = door.connect();
      other.send("SET page " + PAGE + "\r\n").lines(1);
      var crowd = new ArrayList<Doorstep.Client>();
      for (int reader = 0; reader < 60; reader++) {
        crowd.add(writer(door, "redis-py").send("GET page\r\n".repeat(300) + "PING\r\n"));
      }
      while (other.info("evicted_clients") == 0 && other.info("mem_clients_normal") < 16 << 20) {
        Thread.onSpinWait();
      }

      for (Doorstep.Client reader : crowd) {
        assertThat(lastLineOf(reader)).isEqualTo("+PONG");
      }
    }
  }

  /** B406. */
  @Test
  void aCrowdThatStallsLeavesRoomForAClientThatReads() throws IOException {
    try (var door = new Doorstep(folder, 100, 128 << 20)) {
      Doorstep.Client client = writer(door, "redis-py");
      client.send("SET page " + PAGE + "\r\n").lines(1);
      String request = "MGET" + " page".repeat(160) + "\r\n";
      String header;
      do {
        header = writer(door, "redis-py").send(request).lines(1).getFirst();
      } while (header.equals("*160"));

      assertThat(header).startsWith("-REFUSED");
      assertThat(client.send("GETDEL page\r\n").lines(1)).containsExactly("$" + PAGE.length());
    }
  }

  /** B380. The request that is not yet whole is dropped. */
  @ParameterizedTest
  @CsvSource({"redis-py, INDOUBT", "Lettuce, :2"})
  void oneThatIsEvictedStillGetsItsReplies(String library, String last) throws IOException {
    try (var door = new Doorstep(folder, 100, 4 << 20)) {
      Doorstep.Client client = writer(door, library).send("INCR n\r\n*17\r\n$4\r\nMSET\r\n");
      for (int pair = 0; pair < 8; pair++) {
        client.send("$1\r\nn\r\n$1000000\r\n" + PAGE.repeat(20) + "\r\n");
      }

      assertThat(lastLineOf(client)).startsWith(last);
      Doorstep.Client next = door.connect().send("SET page " + PAGE + "\r\nINCR n\r\n");
      assertThat(next.lines(2)).as("its memory is free").containsExactly("+OK", ":3");
      assertThat(next.info("evicted_clients")).isEqualTo(1);
    }
  }

  /** B405. The eviction comes amid a request, and the client then stands still. */
  @ParameterizedTest
  @CsvSource({
    "MULTI;DECR a, INCR b;EXEC, +OK;+QUEUED;+QUEUED;+QUEUED;-REFUSED",
    "MULTI, UNWATCH;EXEC now;INCR b;DISCARD, +OK;+QUEUED;+QUEUED;+QUEUED;+QUEUED;+OK",
    "WATCH a, EXEC;MULTI;INCR b;EXEC, +OK;-REFUSED;-ERR;+OK;+QUEUED;-REFUSED",
    "WATCH a, INCR b;TXN id SET b 1;UNWATCH, +OK;-REFUSED;-REFUSED;-INDOUBT;+OK"
  })
  void anEvictionWaitsForTheEndOfATransaction(String before, String after, String replies)
      throws IOException {
    try (var door = new Doorstep(folder, 100, 4 << 20)) {
      Doorstep.Client client = door.connect();
      client.send("CLIENT SETINFO LIB-NAME Lettuce\r\n").lines(1);
      client.send(before.replace(";", "\r\n") + "\r\n*17\r\n$4\r\nMSET\r\n");
      client.send(("$1\r\nn\r\n$1000000\r\n" + PAGE.repeat(20) + "\r\n").repeat(7));
      Doorstep.Client other = door.connect().send("SET page " + PAGE + "\r\n");
      assertThat(other.lines(1)).as("its memory is free").containsExactly("+OK");
      client.send("$1\r\nn\r\n$4\r\nEXEC\r\n" + after.replace(";", "\r\n") + "\r\nQUIT\r\n");

      assertThat(client.in().lines().map(line -> line.split(" ", 2)[0]))
          .containsExactly(replies.split(";", -1));
      assertThat(other.send("EXISTS a b n\r\n").lines(1)).containsExactly(":0");
    }
  }

  /** B405. Lettuce needs no handshake either, if it speaks RESP2 and gives no name. */
  @Test
  void soItDoesForAClientWithNoHandshake() throws IOException {
    try (var door = new Doorstep(folder, 100, 4 << 20)) {
      Doorstep.Client client = evictedAfter("MULTI\r\nDECR a\r\n", door);
      client.send("INCR b\r\nEXEC\r\n");

      assertThat(client.in().lines().map(line -> line.split(" ", 2)[0]))
          .containsExactly("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "-REFUSED");
      assertThat(door.connect().send("EXISTS a b n\r\n").lines(1)).containsExactly(":0");
    }
  }

  /** B483. Lettuce runs a part of a transaction that it is writing as its connection ends. */
  @Test
  void anEvictedClientIsClosedOnlyOnceItHasStoppedWriting() {
    var client = new VirtualClient();
    client.send("MULTI");
    client.channel.pipeline().fireUserEventTriggered(new ClientSocket.Evicted());
    client.pass(10);
    for (String next : List.of("EXEC", "MULTI", "DECR a", "INCR b", "EXEC")) {
      client.send(next);
      client.pass(80);
      assertThat(client.channel.isOpen()).isTrue();
    }
    client.pass(200);

    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.replies).hasSize(2).last().asString().startsWith("-REFUSED");
  }

  /** B482. */
  @Test
  void theRestOfAnEvictedTransactionIsReadOnlyWhileItsRepliesHaveRoom() throws IOException {
    try (var door = new Doorstep(folder, 100, 4 << 20)) {
      Doorstep.Client client = evictedAfter("HELLO 2\r\nWATCH a\r\n", door);
      byte[] rest = ("GET a\r\nTXN t\r\n".repeat(500_000) + "UNWATCH\r\n").getBytes(US_ASCII);
      var sent =
          new FutureTask<>(
              () -> {
                client.socket().getOutputStream().write(rest);
                return true;
              });
      Thread.ofVirtual().start(sent);
      // The write ends first only if the node reads on, or the kernel holds it all.
      var _ = catchThrowable(() -> sent.get(1, TimeUnit.SECONDS));

      assertThat(client.in().lines().filter(line -> line.startsWith("-INDOUBT")).count())
          .isEqualTo(500_000);
    }
  }

  /** B484. Its timer runs meanwhile, and it reads nothing until its write has ended. */
  @Test
  void redisPyIsNotHeldUpForTheRestOfItsTransaction() {
    var client = evictedAndNotReading("CLIENT SETINFO LIB-NAME redis-py; MULTI; INCR a", 50);
    client.sendBytes("INCR a\r\n".repeat(5_000));
    assertThat(client.channel.config().isAutoRead()).isTrue();
    client.sendBytes("EXEC\r\n" + "INCR a\r\n".repeat(20_000));

    assertThat(client.channel.config().isAutoRead()).isTrue();
    assertThat(client.replies.getLast()).startsWith("INDOUBT");
  }

  /** B498. After a cut it may reconnect, and go on outside its transaction. */
  @ParameterizedTest
  @CsvSource({"WATCH a, send UNWATCH", "MULTI, QUEUED"})
  void butItIsNotCutOffInsideIt(String beginning, String reply) {
    var client = new VirtualClient();
    client.send("CLIENT SETINFO LIB-NAME redis-py; SET a 1; " + beginning);
    client.pass(2_000);
    client.clients.evict(client.channel);
    client.pass(2_000);
    client.send("GET a");

    assertThat(client.channel.isOpen()).isTrue();
    assertThat(client.replies.getLast()).contains(reply);
  }

  /** B485. It reads only once it has written all. */
  @ParameterizedTest
  @CsvSource({"40, 20000", "50, 1500"})
  void anEvictedClientIsReadOnThoughLargeRepliesHaveNoRoom(int owedMebibytes, int commands) {
    var client = evictedAndNotReading("WATCH a", owedMebibytes);
    client.sendBytes("INCR a\r\n".repeat(commands));
    client.pass(40_000);

    assertThat(client.channel.isOpen()).isTrue();
    assertThat(client.channel.config().isAutoRead()).isTrue();
  }

  /** B485. */
  @Test
  void oneThatIsNotReadOnIsClosedInTime() {
    var client = evictedAndNotReading("WATCH a", 50);
    client.sendBytes("INCR a\r\n".repeat(20_000));
    client.pass(25_000);
    assertThat(client.channel.isOpen()).isTrue();
    assertThat(client.channel.config().isAutoRead()).isFalse();
    client.pass(10_000);

    assertThat(client.channel.isOpen()).isFalse();
  }

  /** Others are owed so much of the 64 MiB that clients have. */
  private static VirtualClient evictedAndNotReading(String requests, long owedMebibytes) {
    var client = new VirtualClient();
    client.send(requests);
    client.clients.nowOwes(new EmbeddedChannel(), owedMebibytes << 20);
    var _ = client.holdReplies();
    client.clients.evict(client.channel);
    client.pass(2_000);
    return client;
  }

  /** The eviction comes amid an MSET, which is then ended. */
  private static Doorstep.Client evictedAfter(String requests, Doorstep door) throws IOException {
    Doorstep.Client client = door.connect().send(requests + "*17\r\n$4\r\nMSET\r\n");
    return client.send(("$1\r\nn\r\n$1000000\r\n" + PAGE.repeat(20) + "\r\n").repeat(8));
  }

  /** B402. It reads nothing until it has written all, and gives each write 5 s. */
  @Test
  void redisPyIsNotLeftBlockedBehindItsOwnReplies() throws IOException {
    try (var door = new Doorstep(folder, 100, 32 << 20)) {
      Doorstep.Client client = writer(door, "redis-py");
      for (int pair = 0; pair < 2_000; pair++) {
        client.send("SET page " + PAGE + "\r\nGET page\r\n");
      }

      assertThat(lastLineOf(client)).startsWith("INDOUBT");
    }
  }

  private static Doorstep.Client writer(Doorstep door, String library) throws IOException {
    Doorstep.Client client = door.connect();
    client.send("CLIENT SETINFO LIB-NAME " + library + "\r\nINCR n\r\n").lines(2);
    return client;
  }

  private static String lastLineOf(Doorstep.Client client) throws IOException {
    String last = "";
    for (String line; !last.equals("+PONG") && (line = client.in().readLine()) != null; ) {
      last = line;
    }
    return last.substring(0, Math.min(last.length(), 100));
  }
}
