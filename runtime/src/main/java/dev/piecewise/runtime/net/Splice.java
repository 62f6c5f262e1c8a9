package dev.piecewise.runtime.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;

/**
 * One of the two connections that a {@link Relay} joins. It copies what it reads to the other, and
 * reads no more while that one is full, so a backlog stays with its sender.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Splice extends ChannelInboundHandlerAdapter {
  /** The ends close a silent connection sooner, unless both have vanished. */
  private static final int SILENT_SECONDS = 3 * PeerConnection.SWEEP_SECONDS;

  private static final int LINGER_SECONDS = 1;

  private final Channel channel;

  /** What was read before there was another connection: a hello. */
  private final List<Object> early = new ArrayList<>();

  /** Null until they are joined. */
  private Splice other;

  Splice(Channel channel) {
    this.channel = channel;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(new ReadTimeoutHandler(SILENT_SECONDS));
  }

  void join(Splice opposite) {
    copyTo(opposite);
    opposite.copyTo(this);
  }

  private void copyTo(Splice opposite) {
    other = opposite;
    early.forEach(other.channel::write);
    early.clear();
    other.channel.flush();
    channel.config().setAutoRead(true);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (other == null) {
      early.add(bytes);
    } else {
      other.channel.write(bytes, other.channel.voidPromise());
    }
    channel.config().setAutoRead(other != null && other.channel.isWritable());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (other != null) {
      other.channel.flush();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (other != null && channel.isWritable()) {
      other.channel.config().setAutoRead(true);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    early.forEach(ReferenceCountUtil::release);
    early.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /** A peer's last words may be the credentials by which the other learns why it is refused. */
  static void closeOnceFlushed(Channel channel) {
    if (channel.isActive() && !channel.eventLoop().isShuttingDown()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, SECONDS);
    } else {
      channel.close();
    }
  }
}
