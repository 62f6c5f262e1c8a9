package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.monitor.Monitor;
import dev.piecewise.store.frontend.resp.RespReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node loses its right to serve between a request and the store's answer. */
class UnconfirmedRepliesTest {
  private boolean holdsLease = true;

  @ParameterizedTest
  @CsvSource({
    "SET k v, OK, -INDOUBT",
    "TXN id ADD k 1, COMMITTED, -INDOUBT",
    "TXN id ADDMIN k -1 0, DECLINED 0, -INDOUBT",
    "MSETNX k v, 1, -INDOUBT",
    "RENAME k l, OK, -INDOUBT",
    "EXEC, OK, -INDOUBT",
    "FLUSHALL, OK, -INDOUBT",
    "GET k, old, -REFUSED",
    "SCAN 0, old, -REFUSED",
    "KEYS *, old, -REFUSED",
    "DBSIZE, 1, -REFUSED",
    "TXN.STATUS id, COMMITTED, -TRYAGAIN",
    "MULTI, OK, +OK",
    "ECHO a, a, +a"
  })
  void itConfirmsNothing(String request, String answer, String expected) {
    var channel = new EmbeddedChannel();
    var clients =
        new ClientRegistry(
            1, Long.MAX_VALUE, new Monitor(), AccessControl.withoutUsers(_ -> false));
    var shared =
        new ClientSocket.Shared(
            new CommandTable(true),
            clients,
            () -> false,
            () -> true,
            () -> holdsLease,
            (_, _) -> Optional.empty(),
            _ -> new CompletableFuture<>());
    channel
        .pipeline()
        .addLast(
            new ClientSocket(
                channel, clients.admit(channel), shared, () -> ClientShare.UNLIMITED, _ -> {}));

    channel.writeInbound(Unpooled.copiedBuffer(request + "\r\n", US_ASCII));
    holdsLease = false;
    var replied = new SocketProtocol.Replied(new RespReply.Status(answer));
    channel.pipeline().fireUserEventTriggered(new ClientSocket.Delivery(List.of(replied)));

    ByteBuf out = channel.readOutbound();
    assertThat(out.toString(US_ASCII)).startsWith(expected);
    out.release();
    channel.finishAndReleaseAll();
  }
}
