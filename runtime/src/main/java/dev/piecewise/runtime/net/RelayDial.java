package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;

/** A {@link Relay}'s connection to the far peer, until its handshake is through. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RelayDial extends ByteToMessageDecoder {
  private final Network network;
  private final Peer peer;
  private final Route route;
  private final Splice nearEnd;
  private Handshake handshake;

  RelayDial(Network network, Peer peer, Route route, Splice nearEnd) {
    this.network = network;
    this.peer = peer;
    this.route = route;
    this.nearEnd = nearEnd;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (network.settings().sockets().tls().isEmpty()) {
      beginHandshake(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess()) {
      beginHandshake(context);
    }
    super.userEventTriggered(context, event);
  }

  private void beginHandshake(ChannelHandlerContext context) {
    handshake = network.handshakeWith(peer, context.channel());
    context.writeAndFlush(handshake.challenge());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    ByteBuf frame = Frames.take(in, Hello.MAX_BYTES);
    if (frame == null) {
      return;
    }
    handshake.take(frame).ifPresent(context::writeAndFlush);
    if (handshake.isDone()) {
      context.writeAndFlush(RelayFrames.announcing(route));
      var farEnd = new Splice(context.channel());
      context.pipeline().replace(this, null, farEnd);
      farEnd.join(nearEnd);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof VirtualMachineError) {
      network.fail(cause);
    }
    context.close();
  }
}
