package dev.piecewise.runtime.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import dev.piecewise.runtime.codec.MalformedValue;
import dev.piecewise.runtime.net.FrameBatcher.Parcel;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's links to its peers. They have a thread of their own, so that one write carries what all
 * the other threads have for a peer, and a busy machine does not delay a heartbeat.
 *
 * <p>A busy node works in <em>rounds</em>. This thread reads its sockets once in each, and then
 * wakes the threads that run machines. What they send is written as soon as each has finished, so a
 * message waits for one round on its way, and not for one at each thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks are guarded instead.
public final class Network implements AutoCloseable {
  /** Nodes of different versions refuse each other. */
  public static final int PROTOCOL_VERSION = Hello.FORMAT_VERSION;

  static final String DROPPED_FOR_SLOW_PEER = "runtime: frames dropped for a slow peer";

  private static final Logger log = LoggerFactory.getLogger(Network.class);
  private static final Duration TICK = Duration.ofMillis(25);

  /**
   * @param secret what a peer must prove that it has
   * @param address where this node listens; it dials from the same host
   * @param patience how long a ping may go unanswered before the peer is suspected
   * @param linkDelay added to every message, for benchmarks
   */
  public record Settings(
      String cluster,
      ClusterSecret secret,
      int node,
      InetSocketAddress address,
      Duration patience,
      Duration linkDelay) {}

  /** The rest of the node. Called on the network thread, apart from {@link #count}. */
  public interface Listener {
    /** Whether there is room for more messages. If not, they are dropped. */
    boolean hasRoom();

    /**
     * Takes a message, which need not be passed on before {@link #flush}. It is for the thread that
     * will handle it to {@link #open}: objects made on another core cost a cache miss each.
     */
    void receive(Ref<?> to, byte[] bytes, int offset, int length);

    /** Called at the start of each round, once the sockets have been read. */
    void flush();

    /** Repeated at every tick while the node stays suspected and watched. */
    void suspect(int node);

    void count(String event);

    void fail(Throwable cause);
  }

  private record Exclusion(IntPredicate nodes, Set<Interface<?>> exempt) {}

  private final Settings settings;
  private final Codec codec;
  private final Listener listener;
  private final SingleThreadEventLoop loop =
      (SingleThreadEventLoop) Transport.newGroup(1, "network").next();
  private final BatchingTimer rounds = new BatchingTimer();
  private final Queue<List<Parcel>> outgoing = new ConcurrentLinkedQueue<>();
  private final Runnable flushSoon = guarded(this::flushSoon);
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Set<Peer> unflushed = new LinkedHashSet<>();
  private final Set<PeerConnection> admitted = new LinkedHashSet<>();
  private final ConnectionLimiter connectionLimiter = new ConnectionLimiter();
  private final NameResolver resolver = new NameResolver();
  private volatile Exclusion exclusion = new Exclusion(_ -> false, Set.of());
  private LamportClock clock = LamportClock.NONE;
  private String details = "";
  private Admission admission = Admission.EVERY_PEER;
  private boolean flushScheduled;
  private volatile long nextComplaintNanos = System.nanoTime();

  public Network(Settings settings, Codec codec, Listener listener) {
    this.settings = settings;
    this.codec = codec;
    this.listener = listener;
  }

  /** Has every frame of messages carry a clock. Called before any other thread is about. */
  public void carry(LamportClock nodeClock) {
    clock = nodeClock;
  }

  /**
   * Sets the details with which an {@link ClusterIdQuery} is answered. Called before {@link
   * #listen}.
   */
  public void describeAs(String text) {
    details = text;
  }

  /** Called before {@link #listen}. */
  public void admitBy(Admission rule) {
    admission = rule;
  }

  /** Shows each connected peer this node's present credentials, and judges that peer's again. */
  public void reviewPeers() {
    try {
      loop.execute(guarded(() -> List.copyOf(admitted).forEach(PeerConnection::review)));
    } catch (RejectedExecutionException _) {
      // The network has been closed, and has no peers.
    }
  }

  Admission.Verdict judge(Hello hello, boolean dialled) {
    return admission.judge(hello.from(), hello.credentials(), dialled);
  }

  void track(PeerConnection connection, Channel channel) {
    admitted.add(connection);
    channel.closeFuture().addListener(_ -> admitted.remove(connection));
  }

  ClusterIdQuery.Answer answer() {
    return new ClusterIdQuery.Answer(settings.node(), settings.cluster(), details);
  }

  LamportClock clock() {
    return clock;
  }

  /** Starts to accept connections and to watch peers. */
  public void listen() throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new PeerConnection(Network.this, null));
                  }
                })
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      InetSocketAddress address = settings.address();
      throw new IOException(
          "Cannot listen for peers on %s:%d: %s."
              .formatted(
                  address.getHostString(), address.getPort(), Transport.explain(bound.cause())),
          bound.cause());
    }
    loop.scheduleWithFixedDelay(guarded(this::tick), 0, TICK.toNanos(), NANOSECONDS);
  }

  private void tick() {
    peers.values().forEach(Peer::tick);
    forgetStrangers();
  }

  void forgetStrangers() {
    for (Peer peer : peers.values()) {
      if (peer.isForgettable()) {
        peers.computeIfPresent(peer.node(), (_, same) -> same.isForgettable() ? null : same);
      }
    }
  }

  /**
   * Says where a node listens, or with null that it is not to be dialled. A host name is looked up
   * again whenever the node cannot be reached.
   */
  public void meet(int node, InetSocketAddress address) {
    change(node, peer -> peer.moveTo(address));
  }

  /**
   * Drops every message from and to these nodes, unless it is for an exempt interface. Whoever
   * watches such a node is told that it is suspected. Each call replaces the one before.
   */
  public void exclude(IntPredicate nodes, Set<Interface<?>> exempt) {
    exclusion = new Exclusion(nodes, Set.copyOf(exempt));
  }

  public boolean isExcluded(int node) {
    return exclusion.nodes().test(node);
  }

  /** Whether a message for that address may travel between this node and a peer. */
  boolean admits(int peer, Ref<?> to) {
    Exclusion now = exclusion;
    if (now.nodes().test(peer) && !now.exempt().contains(to.face())) {
      count("runtime: messages from or to an excluded node");
      return false;
    }
    return true;
  }

  /** Asks for {@link Listener#suspect}, until a matching {@link #unwatch}. */
  public void watch(int node) {
    change(node, peer -> peer.addWatchers(1));
  }

  public void unwatch(int node) {
    peer(node).addWatchers(-1);
  }

  public boolean isSuspected(int node) {
    return peer(node).isSuspected();
  }

  /** The peers that have spoken to this node in the last second and a half, in order. */
  public List<Integer> heard() {
    return peers.values().stream().filter(Peer::isHeard).map(Peer::node).sorted().toList();
  }

  public FrameBatcher newOutbox() {
    return new FrameBatcher(this, codec.newEncoder());
  }

  @Override
  public void close() {
    loop.parent().shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    peers.values().forEach(Peer::dropWaiting);
    outgoing.forEach(parcels -> parcels.forEach(parcel -> parcel.frame().release()));
    outgoing.clear();
  }

  NameResolver resolver() {
    return resolver;
  }

  ConnectionLimiter crowd() {
    return connectionLimiter;
  }

  Peer peer(int node) {
    Peer peer = peers.get(node);
    return peer != null ? peer : change(node, _ -> {});
  }

  /** In one step, so that the peer is not forgotten between being found and being changed. */
  private Peer change(int node, Consumer<Peer> change) {
    int ticks = (int) Math.max(1, settings.patience().dividedBy(TICK));
    return peers.compute(
        node,
        (_, known) -> {
          Peer peer = known != null ? known : new Peer(this, node, ticks);
          change.accept(peer);
          return peer;
        });
  }

  /** Takes sealed frames from any thread. */
  void dispatch(List<Parcel> parcels) {
    var reserved = new ArrayList<Parcel>(parcels.size());
    for (Parcel parcel : parcels) {
      if (parcel.peer().reserve(parcel.frame().readableBytes())) {
        reserved.add(parcel);
      } else {
        parcel.frame().release();
        count(DROPPED_FOR_SLOW_PEER);
      }
    }
    if (settings.linkDelay().isZero()) {
      enqueue(reserved);
    } else {
      loop.schedule(guarded(() -> enqueue(reserved)), settings.linkDelay().toNanos(), NANOSECONDS);
    }
  }

  private void enqueue(List<Parcel> parcels) {
    outgoing.add(parcels);
    loop.execute(flushSoon);
    rounds.wake();
  }

  /** How long a round lasts at present, or 0 if the node is too quiet to need rounds. */
  public long roundNanos() {
    return rounds.roundNanos();
  }

  void arrived(int from, ByteBuf messages) {
    if (!listener.hasRoom()) {
      count("runtime: frames dropped while congested");
      return;
    }
    flushSoon();
    byte[] bytes = ByteBufUtil.getBytes(messages);
    int base = messages.readerIndex();
    while (messages.isReadable()) {
      int length = messages.readInt();
      int offset = messages.readerIndex() - base;
      // Millions of tiny messages in one frame would overflow an inbox before it could push back.
      if (offset > 2 * Frames.FULL_BYTES) {
        throw new CorruptedFrameException("a frame goes on after it is full");
      }
      messages.skipBytes(length);
      deliver(from, bytes, offset, length);
      rounds.countMessage();
    }
  }

  private void deliver(int from, byte[] bytes, int offset, int length) {
    try {
      Ref<?> to = codec.addressOf(bytes, offset, length);
      if (admits(from, to)) {
        listener.receive(to, bytes, offset, length);
      }
    } catch (MalformedValue e) {
      drop(e.getMessage());
    }
  }

  /** Decodes what the listener was given, on any thread. Null if it has to be dropped. */
  public Envelope open(byte[] bytes, int offset, int length) {
    try {
      if (codec.decode(bytes, offset, length) instanceof Envelope envelope && fits(envelope)) {
        return envelope;
      }
      drop("it does not fit its address");
    } catch (MalformedValue e) {
      drop(e.getMessage());
    }
    return null;
  }

  /** A message from a newer version may be unreadable. Losing it is what a remote link may do. */
  private void drop(String reason) {
    if (mayComplain()) {
      log.warn("Dropping a message: {}", reason);
    }
    count("runtime: unreadable messages");
  }

  private boolean fits(Envelope envelope) {
    return envelope.to() != null
        && envelope.to().node() == settings.node()
        && envelope.to().face().messages().isInstance(envelope.message());
  }

  /** Flushes once the reads and tasks that are already waiting have been handled. */
  private void flushSoon() {
    if (!flushScheduled) {
      flushScheduled = true;
      loop.executeAfterEventLoopIteration(guarded(this::flush));
    }
  }

  private void flush() {
    flushScheduled = false;
    listener.flush();
    rounds.awaitNextRound(this::write);
  }

  private void write() {
    for (List<Parcel> parcels = outgoing.poll(); parcels != null; parcels = outgoing.poll()) {
      for (Parcel parcel : parcels) {
        parcel.peer().send(parcel.frame());
        unflushed.add(parcel.peer());
      }
    }
    unflushed.forEach(Peer::flush);
    unflushed.clear();
  }

  Channel dial(Peer peer, InetSocketAddress address) {
    return new Bootstrap()
        .group(loop)
        .channel(Transport.channel())
        .option(ChannelOption.TCP_NODELAY, true)
        .handler(new PeerConnection(this, peer))
        .connect(address, new InetSocketAddress(settings.address().getAddress(), 0))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .channel();
  }

  /** The peer is null for a connection that was accepted. */
  Handshake handshakeWith(Peer dialled, Channel channel) {
    return dialled == null
        ? Handshake.listening(settings.secret(), settings.node(), Endpoints.ofAccepted(channel))
        : Handshake.dialling(settings.secret(), dialled.node(), Endpoints.ofDialled(channel));
  }

  Hello helloTo(int peer) {
    return new Hello(settings.cluster(), settings.node(), peer, admission.credentialsFor(peer));
  }

  void vet(Hello hello) {
    if (!hello.cluster().equals(settings.cluster())) {
      throw new CorruptedFrameException(
          "it belongs to another cluster, %s, and this node to %s"
              .formatted(hello.cluster().replaceAll("\\p{Cntrl}", "?"), settings.cluster()));
    }
    if (hello.to() != settings.node() || hello.from() == settings.node()) {
      throw new CorruptedFrameException(
          "it is node " + hello.from() + ", looking for node " + hello.to());
    }
  }

  /** True at most once a second, so that a confused peer cannot fill the disk with warnings. */
  boolean mayComplain() {
    long now = System.nanoTime();
    if (now - nextComplaintNanos < 0) {
      return false;
    }
    nextComplaintNanos = now + SECONDS.toNanos(1);
    return true;
  }

  void suspect(int node) {
    listener.suspect(node);
  }

  void count(String event) {
    listener.count(event);
  }

  void fail(Throwable cause) {
    listener.fail(cause);
  }

  /** Netty would log a task's exception and carry on, with this node half alive. */
  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        if (!loop.isShuttingDown()) {
          fail(e);
        }
      }
    };
  }
}
