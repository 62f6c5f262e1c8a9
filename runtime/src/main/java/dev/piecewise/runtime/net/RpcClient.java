package dev.piecewise.runtime.net;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.tls.Tls;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Calls {@link RpcServer}s from a thread and sockets of its own, so that no call waits behind its
 * process's other work. It keeps one connection to each address, on which calls overlap. A request
 * is sent at most once. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close or a timer.
public final class RpcClient implements AutoCloseable {
  /** A connection that owes a frame for so long may have lost its path, and is dialled anew. */
  private static final Duration SILENCE_LIMIT = Duration.ofSeconds(5);

  /** TCP waits ever longer between its tries, which would prolong an outage. */
  private static final Duration CONNECT_LIMIT = Duration.ofMillis(1_500);

  /** All nodes may be waiting for one server's signatures. */
  private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(30);

  /** After a failure, the next dial waits for a random time of up to this. */
  private static final Duration REDIAL_SPREAD = Duration.ofMillis(200);

  private final ClusterSecret secret;
  private final Optional<Tls> tls;
  private final Optional<InetAddress> source;
  private final Codec codec;
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("rpc-client", true), Transport.handlers());
  private final EventLoop loop = group.next();
  private final NameResolver resolver = new NameResolver();
  private final Map<String, Dialled> connections = new HashMap<>();
  private final Map<String, Long> failedAtNanos = new HashMap<>();
  private long lastCall;
  private boolean closed;

  private record Call(Bytes request, CompletableFuture<Object> reply) {}

  /**
   * Dials nobody yet.
   *
   * @param source the host to dial from, or empty to let the system choose
   */
  public RpcClient(
      ClusterSecret secret, Optional<Tls> tls, Optional<InetAddress> source, Codec codec) {
    this.secret = secret;
    this.tls = tls;
    this.source = source;
    this.codec = codec;
  }

  /** The thread on which replies arrive. Nothing may block it. */
  public ScheduledExecutorService executor() {
    return loop;
  }

  /**
   * Never blocks. The result fails with an {@link IOException} or a {@link TimeoutException}, and
   * the request may have taken effect all the same.
   *
   * @param address {@code HOST:PORT}. A name is looked up at each dial
   */
  public CompletableFuture<Object> call(String address, Object request, Duration timeout) {
    var call = new Call(Bytes.wrap(codec.encode(request)), new CompletableFuture<>());
    try {
      loop.execute(() -> begin(address, call, timeout));
    } catch (RejectedExecutionException _) {
      call.reply().completeExceptionally(new IOException("the client is closed"));
    }
    return call.reply();
  }

  private void begin(String address, Call call, Duration timeout) {
    if (closed) {
      call.reply().completeExceptionally(new IOException("the client is closed"));
      return;
    }
    Optional.ofNullable(connections.get(address)).ifPresent(Dialled::failIfSilent);
    Dialled connection = connections.get(address);
    if (connection == null) {
      connection = new Dialled(address);
      connections.put(address, connection);
      connection.dialSoon();
    }
    connection.add(++lastCall, call, timeout);
  }

  /** Fails the calls that are under way. */
  @Override
  public void close() {
    if (!loop.isShuttingDown()) {
      loop.execute(
          () -> {
            closed = true;
            List.copyOf(connections.values()).forEach(it -> it.fail("the client is closed"));
          });
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  /** Serves until its first failure. */
  private final class Dialled extends RpcConnection {
    private final String address;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private Channel socket;
    private boolean failed;

    /** When it was dialled, or sent the first request that nothing has been heard since. */
    private Optional<Long> owedSinceNanos = Optional.empty();

    Dialled(String address) {
      super(secret, codec, true);
      this.address = address;
    }

    void dialSoon() {
      Long failedAt = failedAtNanos.remove(address);
      long pauseNanos =
          failedAt == null || System.nanoTime() - failedAt > SILENCE_LIMIT.toNanos()
              ? 0
              : ThreadLocalRandom.current().nextLong(REDIAL_SPREAD.toNanos());
      loop.schedule(this::lookUp, pauseNanos, TimeUnit.NANOSECONDS);
    }

    private void lookUp() {
      int colon = address.lastIndexOf(':');
      try {
        resolver.lookUp(
            InetSocketAddress.createUnresolved(
                address.substring(0, colon), Integer.parseInt(address.substring(colon + 1))),
            this::dialOnLoop);
      } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
        fail("it is not HOST:PORT");
      }
    }

    private void dialOnLoop(InetSocketAddress resolved) {
      try {
        loop.execute(() -> dial(resolved));
      } catch (RejectedExecutionException _) {
        // The client has been closed, which has failed the calls.
      }
    }

    private void dial(InetSocketAddress resolved) {
      if (failed || resolved.isUnresolved()) {
        fail("the host is unknown");
        return;
      }
      var bootstrap =
          new Bootstrap()
              .group(loop)
              .channel(Transport.channel())
              .option(ChannelOption.TCP_NODELAY, true)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_LIMIT.toMillis())
              .handler(PeerSockets.initializer(tls, Tls.Role.DIALLER, () -> this));
      source.ifPresent(host -> bootstrap.localAddress(host, 0));
      owedSinceNanos = Optional.of(System.nanoTime());
      ChannelFuture connected = bootstrap.connect(resolved);
      socket = connected.channel();
      connected.addListener(
          _ -> {
            if (!connected.isSuccess()) {
              boolean refused = String.valueOf(connected.cause().getMessage()).contains("refused");
              fail(refused ? "nothing listens there" : Transport.explain(connected.cause()));
            }
          });
    }

    void add(long number, Call call, Duration timeout) {
      calls.put(number, call);
      var timer = loop.schedule(() -> expire(number), timeout.toNanos(), TimeUnit.NANOSECONDS);
      call.reply().whenComplete((_, _) -> timer.cancel(false));
      if (isEstablished()) {
        transmit(number, call);
      }
    }

    private void transmit(long number, Call call) {
      owedSinceNanos = owedSinceNanos.or(() -> Optional.of(System.nanoTime()));
      send(number, call.request().unwrap());
    }

    void failIfSilent() {
      Duration limit = isEstablished() ? SILENCE_LIMIT : HANDSHAKE_LIMIT;
      if (owedSinceNanos.filter(it -> System.nanoTime() - it > limit.toNanos()).isPresent()) {
        fail("it is silent");
      }
    }

    private void expire(long number) {
      Call call = calls.remove(number);
      if (call != null) {
        call.reply().completeExceptionally(new TimeoutException(address + ": it is silent"));
      }
    }

    @Override
    void onEstablished() {
      owedSinceNanos = Optional.empty();
      new LinkedHashMap<>(calls).forEach(this::transmit);
    }

    @Override
    void onValue(long number, Object reply) {
      owedSinceNanos = Optional.empty();
      Call call = calls.remove(number);
      if (call != null) {
        call.reply().complete(reply);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
      fail(isEstablished() ? "it has hung up" : "it has another secret, or differs in TLS");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      boolean isGarbled = cause instanceof CorruptedFrameException && !isEstablished();
      fail(
          isGarbled && tls.isEmpty()
              ? "it needs TLS, or is another kind of server"
              : String.valueOf(cause.getMessage()));
    }

    void fail(String reason) {
      if (failed) {
        return;
      }
      failed = true;
      connections.remove(address);
      failedAtNanos.put(address, System.nanoTime());
      if (socket != null) {
        socket.close();
      }
      var failure = new IOException(address + ": " + reason);
      List<Call> lost = List.copyOf(calls.values());
      calls.clear();
      lost.forEach(call -> call.reply().completeExceptionally(failure));
    }
  }
}
