package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection: its handshake, and the frames that arrive on it. It lives on the thread that has
 * dialled it. One that was accepted begins on the network thread, and moves once its hello says
 * which of the peer's threads it comes from.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PeerConnection extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(PeerConnection.class);

  /** A connection that is silent for so long is dead, or idle and no longer sent on. */
  static final int SWEEP_SECONDS = 15;

  /** A frame that grows by less than this between sweeps is only there to hold the connection. */
  private static final int LEAST_PROGRESS_BYTES = 64 << 10;

  private final Network network;
  private final boolean dialled;

  /** The node that was dialled, which is the peer or a relay. Null if this one was. */
  private final Peer hop;

  /** Null unless a relay was dialled. */
  private final RelayFrames.Request relayRequest;

  private LinkThread thread;
  private Handshake handshake;
  private Peer peer;
  private Channel channel;
  private Future<?> sweeps;
  private boolean moving;

  /** Null until the peer has been greeted, and the connection is on its thread. */
  private PeerLink link;

  /** The network's count of reviews when the peer was last judged. */
  private int reviews;

  /** The last hellos that were taken and sent. */
  private Hello theirs;

  private Hello ours;
  private boolean tookFrame;
  private boolean spokeBeforeSweep;
  private boolean awaitsRestOfFrame;
  private int heldAtSweep;

  /** An empty write, which is done once all that was waiting before it has been taken. */
  private ChannelFuture marker;

  /** The peer is null for a connection that was accepted, until it says who it is. */
  PeerConnection(Network network, Peer peer) {
    this(network, network.networkThread(), peer, peer, null);
  }

  PeerConnection(
      Network network, LinkThread thread, Peer peer, Peer hop, RelayFrames.Request relayRequest) {
    this.network = network;
    this.thread = thread;
    this.peer = peer;
    this.hop = hop;
    this.relayRequest = relayRequest;
    this.dialled = peer != null;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    network.limiter().entered(channel);
    if (network.settings().sockets().tls().isEmpty()) {
      beginHandshake();
    }
    startSweeps();
    channel.closeFuture().addListener(_ -> sweeps.cancel(false));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
    if (event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess()) {
      beginHandshake();
    }
    super.userEventTriggered(context, event);
  }

  private void beginHandshake() {
    handshake = network.handshakeWith(hop, channel);
    if (dialled) {
      channel.writeAndFlush(handshake.challenge());
    }
  }

  private void startSweeps() {
    sweeps =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::closeIfUseless, SWEEP_SECONDS, SWEEP_SECONDS, TimeUnit.SECONDS);
  }

  /** Hangs up on whoever is silent, drips, or does not read. */
  private void closeIfUseless() {
    int held = actualReadableBytes();
    boolean speaks = tookFrame || held - heldAtSweep >= LEAST_PROGRESS_BYTES;
    // A link that is kept open is pinged only once in each sweep's time.
    boolean mayBeSilent = spokeBeforeSweep && link != null && network.timings().isClusterLarge();
    spokeBeforeSweep = speaks;
    if (!(speaks || mayBeSilent) || (marker != null && !marker.isDone())) {
      channel.close();
      return;
    }
    tookFrame = false;
    heldAtSweep = held;
    marker = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (moving) {
      return;
    }
    boolean greeted = link != null;
    if (greeted) {
      // A loop that was held up reads its sockets before it runs the task that asks for this.
      reviewIfDue();
    }
    if (!channel.isActive()) {
      in.skipBytes(in.readableBytes());
      return;
    }
    if (greeted) {
      // Part of a frame counts, so that one large message on a slow link raises no suspicion.
      link.heardOn(channel);
    }
    ByteBuf frame = Frames.take(in, greeted ? Frames.MAX_BYTES : Hello.MAX_BYTES);
    if (frame == null || awaitsRestOfFrame) {
      awaitsRestOfFrame = frame == null;
      network.limiter().holds(channel, awaitsRestOfFrame ? in.readableBytes() : 0);
    }
    if (frame == null) {
      return;
    }
    tookFrame = true;
    if (!handshake.isDone()) {
      handshake.take(frame).ifPresent(channel::writeAndFlush);
      if (handshake.isDone() && dialled) {
        if (relayRequest != null) {
          channel.write(relayRequest.toFrame());
        }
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
    if (!greeted && !dialled && tookRoute(context, frame)) {
      return;
    }
    if (!greeted) {
      greet(Hello.read(frame));
      return;
    }
    switch (frame.readByte()) {
      case Frames.MESSAGES -> {
        network.clock().heard(peer.node(), LamportClock.NO_LIFE, 0);
        link.used();
        thread.arrived(peer.node(), frame);
      }
      case Frames.STAMPED_MESSAGES -> {
        network.clock().heard(peer.node(), frame.readLong(), frame.readLong());
        link.used();
        thread.arrived(peer.node(), frame);
      }
      case Frames.PING -> {
        if (channel.isWritable() && network.hasLease()) {
          channel.writeAndFlush(Frames.empty(Frames.PONG), channel.voidPromise());
        }
      }
      case Frames.PONG -> {}
      case Frames.SEEK -> forEachNodeIn(frame, sought -> network.relay().seek(peer, sought));
      case Frames.OFFER -> forEachNodeIn(frame, heard -> heard.detour().offeredBy(peer.node()));
      case Frames.HELLO -> admit(Hello.read(frame.readerIndex(frame.readerIndex() - 1)));
      default -> throw new CorruptedFrameException("a frame is of an unknown kind");
    }
  }

  /** Takes a frame that says where the connection leads or comes from, if this is one. */
  private boolean tookRoute(ChannelHandlerContext context, ByteBuf frame) {
    byte kind = frame.getByte(frame.readerIndex());
    if (kind != Frames.RELAY && kind != Frames.RELAYED) {
      return false;
    }
    if (Route.relayOf(channel) != Route.DIRECT) {
      throw new CorruptedFrameException("it has passed through a relay already");
    }
    frame.skipBytes(1);
    if (kind == Frames.RELAYED) {
      RelayFrames.readRoute(frame).mark(channel);
    } else {
      var splice = network.relay().connect(channel, RelayFrames.Request.read(frame));
      sweeps.cancel(false);
      context.pipeline().replace(this, null, splice);
    }
    return true;
  }

  private void forEachNodeIn(ByteBuf frame, Consumer<Peer> action) {
    while (frame.isReadable()) {
      Peer named = network.known(frame.readInt());
      if (named != null && !named.equals(peer)) {
        action.accept(named);
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    thread.finishedReading();
    super.channelReadComplete(context);
  }

  private void greet(Hello hello) {
    reviews = network.reviews();
    admit(hello);
    if (!dialled) {
      peer = network.change(hello.from(), known -> known.rememberWhileOpen(channel));
      if (peer.isImpersonatedOn(channel)) {
        throw new CorruptedFrameException("node " + peer.node() + " is alive at another address");
      }
    }
    // A dialler's credentials may have changed since it sent them.
    introduce(peer.node());
    LinkThread home = dialled ? thread : network.counterpartOf(hello.thread());
    if (home.equals(thread)) {
      establish();
    } else {
      moveTo(home);
    }
  }

  private void moveTo(LinkThread home) {
    if (!network.limiter().tryToBeginMove()) {
      throw new CorruptedFrameException("too many connections wait for a thread that is held up");
    }
    moving = true;
    sweeps.cancel(false);
    channel
        .deregister()
        .addListener(
            _ -> {
              if (channel.isOpen()) {
                home.loop().register(channel).addListener(_ -> arriveOn(home));
              } else {
                network.limiter().endMove();
              }
            });
  }

  private void arriveOn(LinkThread home) {
    network.limiter().endMove();
    if (channel.isRegistered() && channel.isActive()) {
      thread = home;
      moving = false;
      startSweeps();
      establish();
      // Frames may have come right behind the hello.
      channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
    }
  }

  private void establish() {
    thread.track(this, channel);
    reviewIfDue();
    if (channel.isActive()) {
      if (peer.address() != null) {
        network.limiter().recognized(channel);
      }
      link = peer.linkOf(thread);
      link.keepOpen(channel, dialled ? PeerLink.THIS_THREAD : theirs.thread());
      link.connected(channel);
    }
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
    Hello hello = network.helloTo(node, thread);
    if (ours == null || !hello.credentials().equals(ours.credentials())) {
      ours = hello;
      channel.writeAndFlush(hello.toFrame());
    }
  }

  void reviewIfDue() {
    if (reviews == network.reviews()) {
      return;
    }
    reviews = network.reviews();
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
    } else if (cause instanceof SSLException || !(cause instanceof IOException)) {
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
