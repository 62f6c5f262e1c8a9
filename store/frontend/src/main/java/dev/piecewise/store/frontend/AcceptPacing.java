package dev.piecewise.store.frontend;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;

/**
 * Pauses a listener while too many of its connections wait for their threads. Each has a descriptor
 * already, but only its thread admits or refuses it. The others wait in the kernel meanwhile.
 */
final class AcceptPacing extends ChannelInboundHandlerAdapter {
  static final int MOST_WAITING = 64;

  private int waiting;

  /**
   * Lets a listener accept many connections between two turns of its thread. Left to itself it
   * takes one, so on a busy node a new client would wait for a whole turn for each that came before
   * it. Clients take turns only once they are accepted.
   */
  static RecvByteBufAllocator inBatches() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(MOST_WAITING);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel listener = context.channel();
    if (++waiting >= MOST_WAITING) {
      listener.config().setAutoRead(false);
    }
    // This gives the connection its thread, and a task there that comes before the one below.
    context.fireChannelRead(accepted);
    ((Channel) accepted)
        .eventLoop()
        .execute(() -> listener.eventLoop().execute(() -> seenTo(listener)));
  }

  private void seenTo(Channel listener) {
    if (waiting-- == MOST_WAITING && listener.isOpen()) {
      listener.config().setAutoRead(true);
    }
  }
}
