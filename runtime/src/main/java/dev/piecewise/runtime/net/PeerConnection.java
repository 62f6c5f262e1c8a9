package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection: its handshake, and the frames that arrive on it. Lives on the network thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PeerConnection extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(PeerConnection.class);

  /** Longer than the pause between an idle peer's pings, so only a dead connection reaches it. */
  static final int SWEEP_SECONDS = 15;

  /** A frame that grows by less than this between sweeps is only there to hold the connection. */
  private static final int LEAST_PROGRESS_BYTES = 64 << 10;

  private final Network network;
  private final boolean dialled;
  private Handshake handshake;
  private Peer peer;
  private Channel channel;
  private boolean greeted;

  /** The last hellos that were taken and sent. */
  private Hello theirs;

  private Hello ours;
  private boolean tookFrame;
  private int heldAtSweep;

  /** An empty write, which is done once all that was waiting before it has been taken. */
  private ChannelFuture marker;

  /** The peer is null for a connection that was accepted, until it says who it is. */
  PeerConnection(Network network, Peer peer) {
    this.network = network;
    this.peer = peer;
    this.dialled = peer != null;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    handshake = network.handshakeWith(peer, channel);
    network.crowd().entered(channel);
    if (dialled) {
      channel.writeAndFlush(handshake.challenge());
    }
    var sweep =
        context
            .executor()
            .scheduleWithFixedDelay(
                this::closeIfUseless, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> sweep.cancel(false));
  }

  /** Hangs up on whoever is silent, drips, or does not read. */
  private void closeIfUseless() {
    int held = actualReadableBytes();
    boolean speaks = tookFrame || held - heldAtSweep >= LEAST_PROGRESS_BYTES;
    if (!speaks || (marker != null && !marker.isDone())) {
      channel.close();
      return;
    }
    tookFrame = false;
    heldAtSweep = held;
    marker = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (!channel.isActive()) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (greeted) {
      // Part of a frame counts, so that one large message on a slow link raises no suspicion.
      peer.heardOn(channel);
    }
    ByteBuf frame = Frames.take(in, greeted ? Frames.MAX_BYTES : Hello.MAX_BYTES);
    network.crowd().holds(channel, frame == null ? in.readableBytes() : 0);
    if (frame == null) {
      return;
    }
    tookFrame = true;
    if (!handshake.isDone()) {
      handshake.take(frame).ifPresent(channel::writeAndFlush);
      if (handshake.isDone() && dialled) {
        introduce(peer.node());
      }
      return;
    }
    if (!greeted && !dialled && frame.getByte(frame.readerIndex()) == Frames.INQUIRY) {
      in.skipBytes(in.readableBytes());
      channel.config().setAutoRead(false);
      channel.writeAndFlush(network.answer().toFrame()).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    if (!greeted) {
      greet(Hello.read(frame));
      return;
    }
    switch (frame.readByte()) {
      case Frames.MESSAGES -> {
        network.clock().heard(peer.node(), LamportClock.NO_LIFE, 0);
        network.arrived(peer.node(), frame);
      }
      case Frames.STAMPED_MESSAGES -> {
        network.clock().heard(peer.node(), frame.readLong(), frame.readLong());
        network.arrived(peer.node(), frame);
      }
      case Frames.PING -> {
        if (channel.isWritable()) {
          channel.writeAndFlush(Frames.empty(Frames.PONG), channel.voidPromise());
        }
      }
      case Frames.PONG -> {}
      case Frames.HELLO -> admit(Hello.read(frame.readerIndex(frame.readerIndex() - 1)));
      default -> throw new CorruptedFrameException("a frame is of an unknown kind");
    }
  }

  private void greet(Hello hello) {
    admit(hello);
    if (!dialled) {
      peer = network.peer(hello.from());
      if (peer.isImpersonatedOn(channel)) {
        throw new CorruptedFrameException("node " + peer.node() + " is alive at another address");
      }
    }
    // A dialler's credentials may have changed since it sent them.
    introduce(peer.node());
    greeted = true;
    network.track(this, channel);
    if (peer.hasAddress()) {
      network.crowd().recognized(channel);
    }
    peer.connected(channel);
  }

  /** Throws unless messages may pass. */
  private void admit(Hello hello) {
    network.vet(hello);
    if (peer != null && hello.from() != peer.node()) {
      throw new CorruptedFrameException("it is node " + hello.from() + ", not " + peer.node());
    }
    theirs = hello;
    if (network.judge(hello, dialled)
        instanceof Admission.Refused(String reason, boolean answered)) {
      if (answered) {
        introduce(hello.from());
      }
      throw new CorruptedFrameException(reason);
    }
  }

  /** Sends a hello, unless the peer has the same one already. */
  private void introduce(int node) {
    Hello hello = network.helloTo(node);
    if (!hello.equals(ours)) {
      ours = hello;
      channel.writeAndFlush(hello.toFrame());
    }
  }

  void review() {
    try {
      admit(theirs);
      introduce(peer.node());
    } catch (CorruptedFrameException refusal) {
      complain(channel, refusal);
      channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof VirtualMachineError) {
      network.fail(cause);
    } else if (!(cause instanceof IOException)) {
      complain(context.channel(), cause);
    }
    context.close();
  }

  private void complain(Channel refused, Throwable cause) {
    network.count("runtime: connections refused");
    if (network.mayComplain()) {
      log.warn("Hanging up on {}: {}", refused.remoteAddress(), cause.getMessage());
    }
  }
}
