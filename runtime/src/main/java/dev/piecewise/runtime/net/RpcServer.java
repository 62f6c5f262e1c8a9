package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.tls.Tls;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the calls of {@link RpcClient}s that have the cluster's secret, on one thread. It never
 * dials. TLS makes its signatures on other threads, so a crowd that connects does not hold up the
 * connections that are open. It asks for no certificate: a client proves the secret over a key that
 * is exported from the session, as an operator does at a node.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
public final class RpcServer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(RpcServer.class);
  private static final Duration HANDSHAKE_LIMIT = Duration.ofSeconds(30);
  private static final Duration COMPLAINT_PAUSE = Duration.ofSeconds(10);

  /** A client that leaves so much unread is not waiting for it any more. */
  private static final long MOST_UNREAD_BYTES = Frames.MAX_BYTES;

  /** Runs on the server's thread. */
  public interface Handler {
    /**
     * Takes one request. If it throws, the connection is closed.
     *
     * @param reply to be called at most once, now or later, on the server's thread
     */
    void handle(Object request, Consumer<Object> reply);
  }

  private final ClusterSecret secret;
  private final Codec codec;
  private final Handler handler;
  private final ConnectionLimiter limiter = new ConnectionLimiter();
  private final Set<Channel> open = new HashSet<>();
  private final Channel listener;
  private long nextComplaintNanos = System.nanoTime();
  private volatile int connections;

  /** Listens at once. It is not to be made or closed on the loop. */
  public RpcServer(
      EventLoop loop,
      InetSocketAddress address,
      ClusterSecret secret,
      Optional<Tls> tls,
      Codec codec,
      Handler handler)
      throws IOException {
    this.secret = secret;
    this.codec = codec;
    this.handler = handler;
    ChannelFuture bound =
        Transport.probingIdleClients(new ServerBootstrap())
            .group(loop)
            .channel(Transport.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(PeerSockets.initializer(tls, Tls.Role.CLIENT_LISTENER, Accepted::new))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(Transport.explain(bound.cause()), bound.cause());
    }
    listener = bound.channel();
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Those that are open, for any thread. */
  public int connections() {
    return connections;
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    listener
        .eventLoop()
        .submit(() -> Set.copyOf(open).forEach(Channel::close))
        .awaitUninterruptibly();
  }

  private final class Accepted extends RpcConnection {
    Accepted() {
      super(secret, codec, false);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      super.channelActive(context);
      Channel channel = context.channel();
      open.add(channel);
      connections = open.size();
      var limit =
          channel
              .eventLoop()
              .schedule(this::closeIfStranger, HANDSHAKE_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
      channel
          .closeFuture()
          .addListener(
              _ -> {
                limit.cancel(false);
                open.remove(channel);
                connections = open.size();
              });
      limiter.entered(channel);
    }

    private void closeIfStranger() {
      if (!isEstablished()) {
        channel().close();
      }
    }

    @Override
    void onEstablished() {
      limiter.recognized(channel());
    }

    @Override
    void onValue(long call, Object request) {
      handler.handle(request, reply -> answer(call, reply));
    }

    private void answer(long call, Object reply) {
      if (channel().isActive() && channel().bytesBeforeWritable() <= MOST_UNREAD_BYTES) {
        send(call, codec.encode(reply));
      } else {
        channel().close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      boolean refused = cause instanceof SSLException || !(cause instanceof IOException);
      if (refused && System.nanoTime() - nextComplaintNanos >= 0) {
        nextComplaintNanos = System.nanoTime() + COMPLAINT_PAUSE.toNanos();
        log.warn("Hanging up on {}: {}", context.channel().remoteAddress(), cause.getMessage());
      }
      context.close();
    }
  }
}
