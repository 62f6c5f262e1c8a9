package dev.piecewise.store.server.door;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.server.resp.Request;
import dev.piecewise.store.server.resp.RequestReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A connection beyond the node's limit. If its first packet is a {@code PIECEWISE} command, that is
 * answered, so that {@code status} does not take a full node for a dead one. Anything else gets the
 * error that Redis gives. Either way the connection is then closed.
 */
final class OverflowConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final String REFUSAL = "-ERR max number of clients reached\r\n";
  private static final long WAIT_MILLIS = 100;

  private final Function<List<Bytes>, CompletableFuture<Bytes>> admin;
  private boolean decided;

  OverflowConnection(Function<List<Bytes>, CompletableFuture<Bytes>> admin) {
    this.admin = admin;
  }

  static void refuse(Channel client) {
    end(client, Unpooled.copiedBuffer(REFUSAL, US_ASCII));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable silence = () -> decide(context.channel(), null);
    var _ = context.executor().schedule(silence, WAIT_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    if (!decided) {
      decide(context.channel(), new RequestReader().next(bytes));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  /** The request is null if no whole one has come. */
  private void decide(Channel client, Request request) {
    if (decided) {
      return;
    }
    decided = true;
    if (request instanceof Request.Words(List<Bytes> words)
        && words.size() > 1
        && words.getFirst().utf8().equalsIgnoreCase("PIECEWISE")) {
      var _ =
          CompletableFuture.completedFuture(words.subList(1, words.size()))
              .thenCompose(admin)
              .whenComplete((answer, _) -> answer(client, answer));
    } else {
      refuse(client);
    }
  }

  private static void answer(Channel client, Bytes answer) {
    if (answer == null) {
      refuse(client);
      return;
    }
    byte[] head = ("$" + answer.length() + "\r\n").getBytes(US_ASCII);
    end(client, Unpooled.wrappedBuffer(head, answer.unwrap(), "\r\n".getBytes(US_ASCII)));
  }

  private static void end(Channel client, ByteBuf lastWords) {
    client.writeAndFlush(lastWords).addListener(ChannelFutureListener.CLOSE);
  }
}
