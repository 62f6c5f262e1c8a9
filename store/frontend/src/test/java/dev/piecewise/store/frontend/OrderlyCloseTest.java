package dev.piecewise.store.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.SerialStore;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a node ends a connection. B251, B252 and B326. */
class OrderlyCloseTest {
  private final VirtualClient client = new VirtualClient();
  private final CompletableFuture<OrderlyClose.Outcome> outcome = new CompletableFuture<>();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "MULTI; DECR a | INCR b; EXEC | [:-1, :1]",
        "WATCH a | MULTI; INCR a; EXEC | [:1]",
        "WATCH a; EXEC; DISCARD | UNWATCH | +OK",
        "MULTI; UNWATCH | DISCARD | +OK"
      })
  void anOpenTransactionIsServedToItsEnd(String before, String after, String lastReply) {
    client.send(before);
    commit();
    drain();
    client.pass(2_000);
    assertThat(client.channel.isOpen()).isTrue();

    client.send(after);
    commit();
    assertThat(client.replies).endsWith(lastReply);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void oneThatStaysOpenIsReportedAtTheLimit() {
    client.send("MULTI");
    drain();
    client.pass(4_900);
    assertThat(outcome).isNotDone();
    client.pass(200);
    assertThat(outcome).isCompletedWithValue(OrderlyClose.Outcome.INSIDE_TRANSACTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"MULTI; INCR a", "WATCH a; INCR a"})
  void aNewOneGetsNoReply(String commands) {
    drain();
    client.send(commands);
    assertThat(client.replies).isEmpty();
    assertThat(client.open).isEmpty();
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void aPipelineThatHasBegunGetsAllItsReplies() {
    for (int read = 0; read < 5; read++) {
      client.sendBytes("MSETNX a 1\r\n".repeat(1_000));
    }
    drain();
    while (client.channel.isOpen()) {
      commit();
      client.pass(100);
    }
    assertThat(client.replies).hasSize(5_000).startsWith(":1");
    assertThat(client.nowMillis).isLessThan(3_000);
  }

  /** B347. */
  @Test
  void aVeryLongOneIsRefusedAtOnceSoThatItsRepliesCanBeRead() {
    for (int read = 0; read < 200; read++) {
      client.sendBytes("*2\r\n$4\r\nINCR\r\n$1\r\na\r\n".repeat(1_000));
    }
    drain();
    client.pass(100);

    assertThat(client.replies.size()).isEqualTo(200_000);
    assertThat(client.replies.getLast()).startsWith("-REFUSED");
    assertThat(client.refusedByCoordinator).as("round trips").isLessThan(2_000);
  }

  /** B347. */
  @Test
  void oneOfRedisPyThatCannotBeRefusedInTimeEndsInAnErrorOnWhichItDoesNotResend() {
    client.send("CLIENT SETINFO LIB-NAME redis-py");
    for (int read = 0; read < 200; read++) {
      client.sendBytes("*2\r\n$4\r\nINCR\r\n$1\r\na\r\n".repeat(1_000));
    }
    drain();
    client.pass(100);

    assertThat(client.replies.size()).as("these fit the kernel's buffers").isLessThan(4_000);
    assertThat(client.replies.getLast()).startsWith("INDOUBT the node is stopping");
    assertThat(client.channel.isOpen()).isFalse();
  }

  /** B372. The node may have answered all that has come of a pipeline. */
  @ParameterizedTest
  @CsvSource({
    "140, 0, INDOUBT",
    "140, 9000, INDOUBT",
    "1, 0, INDOUBT",
    "1, 4000, INDOUBT",
    "2, 5000, :1"
  })
  void soDoesOneThatMayStillBeArriving(int commands, long idleMillis, String last) {
    client.send("CLIENT SETINFO LIB-NAME redis-py");
    serveAPiece(commands);
    client.pass(idleMillis);
    drain();
    client.pass(200);

    assertThat(client.replies.getLast()).startsWith(last);
    assertThat(client.channel.isOpen()).isFalse();
  }

  /** B372. */
  @Test
  void whileItsPiecesKeepComingItIsServed() {
    client.send("CLIENT SETINFO LIB-NAME redis-py");
    client.replies.clear();
    drain();
    for (int piece = 0; piece < 40; piece++) {
      assertThat(client.channel.isOpen()).isTrue();
      serveAPiece(140);
      client.pass(50);
    }

    assertThat(client.replies).hasSize(40 * 140).containsOnly(":1");
  }

  /** B372. It reads only once it has written all, and takes a reset for a reason to resend. */
  @Test
  void aStopWaitsForRedisPyToReadThatItsPipelineIsCut(@TempDir Path folder) throws Exception {
    try (var door = new Doorstep(folder, 2, 64 << 20)) {
      Doorstep.Client slow = door.connect();
      slow.send("CLIENT SETINFO LIB-NAME redis-py\r\nSET a " + "v".repeat(7_000) + "\r\n").lines(2);

      long beganNanos = System.nanoTime();
      var outcomes = door.drain().get();

      assertThat(System.nanoTime() - beganNanos).isGreaterThan(4_900_000_000L);
      assertThat(outcomes).hasSize(1);
      assertThat(slow.lines(1).getFirst()).startsWith("INDOUBT");
    }
  }

  /** B372. */
  @ParameterizedTest
  @CsvSource({"20, 24000", "100, 60000"})
  void aStopGoesOnWaitingWhileRedisPyWritesItsPipeline(int writesSeconds, long endMillis) {
    client.send("CLIENT SETINFO LIB-NAME redis-py");
    serveAPiece(1);
    client.reads(false);
    drain();
    var second = new CompletableFuture<OrderlyClose.Outcome>();
    var _ =
        outcome.thenRunAsync(
            () -> client.channel.pipeline().fireUserEventTriggered(new ClientSocket.Drain(second)),
            client.channel.eventLoop());
    for (int seconds = 0; !second.isDone(); seconds++) {
      if (seconds < writesSeconds) {
        serveAPiece(1);
      }
      client.pass(1_000);
    }

    assertThat(client.nowMillis).isBetween(endMillis, endMillis + 1_000);
    assertThat(second).isCompletedWithValue(OrderlyClose.Outcome.LACKS_REPLIES);
  }

  private void serveAPiece(int commands) {
    client.sendBytes(("MSETNX a " + "v".repeat(40) + "\r\n").repeat(commands));
    while (!client.open.isEmpty()) {
      commit();
    }
  }

  /** B383. */
  @Test
  void oneThatIsAcceptedAsTheStopBeginsIsClosedWithoutAWord(@TempDir Path folder) throws Exception {
    try (var door = new Doorstep(folder, 2, 64 << 20)) {
      door.drain().get();
      var late = new EmbeddedChannel();
      door.welcome(late);

      assertThat(late.isOpen()).isFalse();
      assertThat(late.outboundMessages()).isEmpty();
    }
  }

  @Test
  void aStopWaitsForRepliesThatAreStillInTheKernel(@TempDir Path folder) throws Exception {
    try (var door = new Doorstep(folder, 2, 64 << 20)) {
      Doorstep.Client slow = door.connect();
      slow.socket().setReceiveBufferSize(64 << 10);
      String page = "x".repeat(50_000);
      slow.send("SET page " + page + "\r\n" + "GET page\r\n".repeat(12) + "INCR n\r\n");
      awaitIncrement(door.connect());

      var drained = door.drain();
      Thread.sleep(1_000);
      assertThat(
              drained.isDone()
                  && drained.get().stream().allMatch(OrderlyClose.Outcome.CLEAN::equals))
          .isFalse();

      assertThat(slow.lines(26)).endsWith(page, ":1");
      drained.get();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"OFF", "skip"})
  void aClientThatExpectsNoRepliesIsNotGivenAny(String mode) {
    client.send("PING; CLIENT REPLY " + mode + "; SET a 1; CLIENT REPLY ON");
    assertThat(client.replies).containsExactly("+PONG", "-ERR CLIENT REPLY is not supported");
    assertThat(client.open).isEmpty();
    assertThat(client.channel.isOpen()).isFalse();
  }

  private static void awaitIncrement(Doorstep.Client other) throws IOException {
    while (other.send("EXISTS n\r\n").lines(1).contains(":0")) {
      Thread.onSpinWait();
    }
  }

  private void drain() {
    client.channel.pipeline().fireUserEventTriggered(new ClientSocket.Drain(outcome));
  }

  private void commit() {
    if (!client.open.isEmpty()) {
      Store.Request request = client.open.getFirst();
      client.answer(
          request, new SerialStore(Map.of()).run(((Command.Run) request.command()).ops()));
    }
  }
}
