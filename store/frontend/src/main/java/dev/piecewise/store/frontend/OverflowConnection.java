package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.Endpoints;
import dev.piecewise.store.frontend.acl.ClientAccess;
import dev.piecewise.store.frontend.command.ParsedRequest;
import dev.piecewise.store.frontend.resp.RequestReader;
import dev.piecewise.store.frontend.resp.RespRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A connection beyond the node's limit. If its first packet is a {@code PIECEWISE} command, that is
 * answered, so that {@code status} does not take a full node for a dead one. An operator may ask
 * for a proof, log in, and ask which cluster this is first. Anything else gets the error that Redis
 * gives. Either way the connection is then closed.
 */
final class OverflowConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final String REFUSAL = "-ERR max number of clients reached\r\n";
  private static final long WAIT_MILLIS = 100;
  private static final long OPERATOR_WAIT_MILLIS = 3_000;

  private final ClientSocket.Shared shared;
  private final ClientAccess access;
  private Future<?> silence;
  private boolean proved;
  private boolean operator;
  private boolean identified;
  private boolean decided;

  OverflowConnection(ClientSocket.Shared shared) {
    this.shared = shared;
    access = new ClientAccess(shared.clients().accessControl());
  }

  static void refuse(Channel client) {
    end(client, Unpooled.copiedBuffer(REFUSAL, US_ASCII));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    boolean shakesHands = context.pipeline().get(SslHandler.class) != null;
    await(context.channel(), shakesHands ? OPERATOR_WAIT_MILLIS : WAIT_MILLIS);
  }

  private void await(Channel client, long millis) {
    silence =
        client.eventLoop().schedule(() -> decide(client, null), millis, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    while (!decided && bytes.isReadable()) {
      ParsedRequest request =
          new RequestReader().next(bytes) instanceof RespRequest.Words(List<Bytes> words)
              ? access.screen(words, shared.commands().parse(words), false).request()
              : null;
      Optional<String> proof =
          !proved && request instanceof ParsedRequest.Admin question
              ? question
                  .challenge()
                  .flatMap(it -> shared.prover().prove(it, Endpoints.ofAccepted(context.channel())))
              : Optional.empty();
      if (proof.isPresent()) {
        proved = true;
        goOnAfter(proof.get(), context.channel());
      } else if (!operator && access.isOperator()) {
        operator = true;
        goOnAfter("OK", context.channel());
      } else {
        decide(context.channel(), request);
      }
    }
  }

  private void goOnAfter(String status, Channel client) {
    goOnAfter(Unpooled.copiedBuffer("+" + status + "\r\n", US_ASCII), client);
  }

  private void goOnAfter(ByteBuf reply, Channel client) {
    silence.cancel(false);
    await(client, OPERATOR_WAIT_MILLIS);
    var _ = client.writeAndFlush(reply);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  /** The request is null if no whole one has come. */
  private void decide(Channel client, ParsedRequest request) {
    if (decided) {
      return;
    }
    decided = true;
    if (request instanceof ParsedRequest.Admin question) {
      boolean goesOn =
          operator && !identified && question.arguments().equals(List.of(Bytes.of("CONFIG")));
      var _ =
          CompletableFuture.completedFuture(question.arguments())
              .thenCompose(shared.admin())
              .whenCompleteAsync((answer, _) -> answer(client, answer, goesOn), client.eventLoop());
    } else {
      refuse(client);
    }
  }

  private void answer(Channel client, Bytes answer, boolean goesOn) {
    if (answer == null) {
      refuse(client);
      return;
    }
    byte[] head = ("$" + answer.length() + "\r\n").getBytes(US_ASCII);
    ByteBuf reply = Unpooled.wrappedBuffer(head, answer.unwrap(), "\r\n".getBytes(US_ASCII));
    if (goesOn) {
      identified = true;
      decided = false;
      goOnAfter(reply, client);
    } else {
      end(client, reply);
    }
  }

  private static void end(Channel client, ByteBuf lastWords) {
    client.writeAndFlush(lastWords).addListener(ChannelFutureListener.CLOSE);
  }
}
