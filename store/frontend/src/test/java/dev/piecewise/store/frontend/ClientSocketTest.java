package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.resp.RespReply;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A socket with no network, no connection and no real time. */
class ClientSocketTest {
  private static final int CLIENT_MEMORY = 4 << 20;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ClientRegistry clientRegistry =
      new ClientRegistry(2, CLIENT_MEMORY, new Monitor(), AccessControl.withoutUsers(_ -> false));
  private int unanswered;
  private SocketProtocol.Calls lastCalls;

  @BeforeEach
  void open() {
    var commands = new CommandTable(false);
    var shared =
        new ClientSocket.Shared(
            commands,
            clientRegistry,
            () -> false,
            () -> true,
            () -> true,
            (_, _) -> Optional.empty(),
            _ -> new CompletableFuture<>());
    var clientSession = clientRegistry.admit(channel);
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            new ClientSocket(
                channel, clientSession, shared, () -> ClientShare.UNLIMITED, this::take));
  }

  @AfterEach
  void close() {
    channel.finishAndReleaseAll();
  }

  @Test
  void whatIsReadAfterAHalfCloseIsParsedOnlyAsThereIsRoom() {
    for (int read = 0; read < 100; read++) {
      receive("x\n".repeat(1_000));
    }
    channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    assertThat(clientRegistry.census().heldBytes()).isBetween(300_000L, 500_000L);

    int answered = 0;
    while (unanswered > 0) {
      assertThat(unanswered).isLessThan(2_048 + 1_000);
      answered += answerAll();
    }
    assertThat(answered).isEqualTo(100_000);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aClientThatOnlySendsIsReadForAWhileAndThenClosed() {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object out, ChannelPromise never) {
                ReferenceCountUtil.release(out);
              }
            });
    receive("PING\n");
    answerAll();
    receive("PING\n".repeat(3_000));
    assertThat(channel.config().isAutoRead()).isFalse();

    passSeconds(1);
    while (channel.config().isAutoRead()) {
      receive("PING\n".repeat(3_000));
    }
    assertThat(clientRegistry.census().heldBytes())
        .isBetween(CLIENT_MEMORY / 2L, (long) CLIENT_MEMORY);
    passSeconds(28);
    assertThat(channel.isOpen()).isTrue();
    passSeconds(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aRequestThatIsKeptUnparsedKeepsItsAge() {
    var uptime = new AtomicLong();
    channel.pipeline().addFirst(new InputAge(new PauseDetector(uptime::get, () -> {})));
    receive("PING\n".repeat(3_000));
    receive("TXN t DEL k\n");

    for (int second = 0; second < 10; second++) {
      uptime.addAndGet(1_000);
      // A read that does not fill its buffer has emptied the socket.
      channel.writeInbound(Unpooled.buffer(8).writeByte('\n'));
    }
    assertThat(InputAge.ofLatestRead(channel)).isGreaterThan(5_000);
    answerAll();

    assertThat(lastCalls.calls()).singleElement().isInstanceOf(Call.Concurrent.class);
    assertThat(lastCalls.arrivedMillis()).isZero();
  }

  @Test
  void onlySmallRequestsAreParsedWhileAClosedClientStillHoldsTheMemory() {
    var hoarder = new EmbeddedChannel();
    clientRegistry.admit(hoarder);
    clientRegistry.nowHolds(hoarder, 2 * CLIENT_MEMORY);
    assertThat(hoarder.isOpen()).isFalse();

    receive("PING\n");
    assertThat(answerAll()).isOne();
    receive("PING\n".repeat(1_000));
    passSeconds(1);
    assertThat(unanswered).isZero();
    assertThat(channel.config().isAutoRead()).isFalse();

    clientRegistry.release(hoarder);
    passSeconds(1);
    assertThat(unanswered).isEqualTo(1_000);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void onACrowdedNodeWhatFollowsAWideRequestIsParsedOnlyOnceThatIsAnswered() {
    String wide = "MGET" + " k".repeat(32) + "\n";
    receive(wide);
    receive(wide);
    assertThat(answerAll()).isEqualTo(2);

    var others = new EmbeddedChannel();
    clientRegistry.admit(others);
    clientRegistry.nowHolds(others, CLIENT_MEMORY / 4);
    receive("MGET" + " k".repeat(31) + "\n");
    receive("MSET" + " k v".repeat(32) + "\n");
    receive(wide);
    receive(wide);
    receive("PING\n");
    assertThat(channel.config().isAutoRead()).isFalse();
    assertThat(List.of(answerAll(), answerAll(), answerAll(), answerAll()))
        .containsExactly(2, 1, 1, 1);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void passSeconds(int count) {
    for (int second = 0; second < count; second++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }

  private void take(SocketProtocol.Input input) {
    if (input instanceof SocketProtocol.Calls calls) {
      unanswered += calls.calls().size();
      lastCalls = calls;
    }
  }

  private void receive(String bytes) {
    channel.writeInbound(Unpooled.copiedBuffer(bytes, US_ASCII));
  }

  private int answerAll() {
    int count = unanswered;
    unanswered = 0;
    List<SocketProtocol.Output> replies =
        Collections.nCopies(count, new SocketProtocol.Replied(RespReply.OK));
    channel.pipeline().fireUserEventTriggered(new ClientSocket.Delivery(replies));
    channel.runPendingTasks();
    return count;
  }
}
