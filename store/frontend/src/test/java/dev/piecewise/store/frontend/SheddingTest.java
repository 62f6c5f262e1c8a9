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
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A socket whose coordinator advises it to keep few requests. Its connection is played by hand. */
class SheddingTest {
  private static final String TXN = "TXN id ADD a 1\r\n";
  private static final String IN_DOUBT = "-INDOUBT";

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Call> passedOn = new ArrayList<>();
  private ClientShare advice = new ClientShare(2, true);

  @BeforeEach
  void connect() {
    channel.freezeTime();
    var clientRegistry =
        new ClientRegistry(
            1, Long.MAX_VALUE, new Monitor(), AccessControl.withoutUsers(_ -> false));
    var shared =
        new ClientSocket.Shared(
            new CommandTable(false),
            clientRegistry,
            () -> false,
            () -> true,
            () -> true,
            (_, _) -> Optional.empty(),
            _ -> new CompletableFuture<>());
    var clientSession = clientRegistry.admit(channel);
    channel
        .pipeline()
        .addLast(new ClientSocket(channel, clientSession, shared, () -> advice, this::pass));
  }

  @Test
  void refusalsKeepTheirPlacesAmongTheReplies() {
    send(TXN + TXN + TXN + "GET a\r\n" + "SET b 1\r\n" + TXN);
    assertThat(passedOn).hasSize(3);
    assertThat(replies()).isEmpty();

    answer("first");
    assertThat(replies()).containsExactly("+first");
    answer("second");
    assertThat(replies()).containsExactly("+second", IN_DOUBT, "-REFUSED");
    // A socket that has refused rests, and is not read until that is over.
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    send(TXN);
    answer("third");
    answer("fourth");
    assertThat(replies()).containsExactly("+third", IN_DOUBT, "+fourth");
  }

  @Test
  void requestsThatAreRefusedUnparsedKeepTheirPlacesWhereverTheInputIsCut() {
    String input =
        array("txn id ADD a 1")
            + array("GET a")
            + array("GETSET b 1")
            + array("Get a")
            + array("TXN.STATUS id");
    for (int cut = 1; cut < input.length(); cut++) {
      send(TXN + TXN + input.substring(0, cut));
      send(input.substring(cut));
      for (int rests = 0; rests < 2; rests++) {
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
      }
      assertThat(passedOn).hasSize(3 * cut);
      List.of("first", "second", "third").forEach(this::answer);
      assertThat(replies())
          .containsExactly(
              "+first", "+second", IN_DOUBT, "-REFUSED", "+third", "-REFUSED", "-TRYAGAIN");
    }
  }

  @Test
  void nothingIsRefusedInsideMulti() {
    send(TXN + TXN + "MULTI\r\nGET a\r\n" + TXN + "EXEC\r\nGET a\r\n");
    assertThat(passedOn).hasSize(6).endsWith(Call.Control.EXEC);
  }

  @Test
  void aSocketThatHasRefusedIsReadAgainAfterAWhile() {
    send(TXN.repeat(100));
    assertThat(channel.config().isAutoRead()).isFalse();
    channel.advanceTimeBy(1, TimeUnit.MINUTES);
    channel.runScheduledPendingTasks();
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aSocketLeavesUnreadWhatItHasNoTimeToRefuse() {
    channel.writeInbound(
        Stream.generate(() -> Unpooled.copiedBuffer(array("txn id ADD a 1").repeat(500), US_ASCII))
            .limit(3)
            .toArray());
    List.of("first", "second").forEach(this::answer);
    assertThat(replies()).hasSize(500);

    for (int rests = 0; rests < 2; rests++) {
      channel.advanceTimeBy(30, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
      List.of("first", "second").forEach(this::answer);
      assertThat(replies()).hasSize(500).startsWith("+first", "+second", IN_DOUBT);
    }
  }

  @Test
  void withoutAdviceALongPipelineIsSlowedAndNotRefused() {
    advice = ClientShare.UNLIMITED;
    send(TXN.repeat(5_000));
    assertThat(passedOn).hasSize(5_000);
    assertThat(channel.config().isAutoRead()).isFalse();
    passedOn.forEach(_ -> answer("done"));
    assertThat(replies()).hasSize(5_000).containsOnly("+done");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aClientThatIsNotShedIsLeftUnreadBeyondItsShare() {
    advice = new ClientShare(2, false);
    send(TXN.repeat(3));
    assertThat(passedOn).hasSize(3);
    answer("first");
    assertThat(channel.config().isAutoRead()).isFalse();
    answer("second");
    assertThat(channel.config().isAutoRead()).isTrue();
    assertThat(replies()).containsExactly("+first", "+second");
  }

  private static String array(String command) {
    String[] words = command.split(" ", -1);
    var text = new StringBuilder("*" + words.length + "\r\n");
    for (String word : words) {
      text.append("$" + word.length() + "\r\n" + word + "\r\n");
    }
    return text.toString();
  }

  private void pass(SocketProtocol.Input input) {
    passedOn.addAll(((SocketProtocol.Calls) input).calls());
  }

  private void send(String requests) {
    channel.writeInbound(Unpooled.copiedBuffer(requests, US_ASCII));
  }

  private void answer(String status) {
    var replied = new SocketProtocol.Replied(new RespReply.Status(status));
    channel.pipeline().fireUserEventTriggered(new ClientSocket.Delivery(List.of(replied)));
  }

  /** The first word of each reply since the last call. */
  private List<String> replies() {
    var text = new StringBuilder();
    for (ByteBuf out = channel.readOutbound(); out != null; out = channel.readOutbound()) {
      text.append(out.toString(US_ASCII));
      out.release();
    }
    return text.toString().lines().map(line -> line.split(" ", -1)[0]).toList();
  }
}
