package dev.piecewise.store.frontend;

import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MemoryPool;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.Uptime;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.coordinator.Coordinator;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.command.RequestLimits;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.monitor.Monitor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Serves the Redis protocol on one node, with a {@link Connection} machine for each client. */
public final class RespServer implements AutoCloseable {
  /**
   * How much a client may leave unread before its commands wait. Many send a whole pipeline before
   * they read any reply, and would wait for ever, so this is generous.
   */
  private static final WriteBufferWaterMark UNREAD = new WriteBufferWaterMark(16 << 20, 32 << 20);

  /** How many connections beyond the limit are given a moment to ask for the node's status. */
  private static final int MOST_OVERFLOWING = 64;

  private final Semaphore overflowing = new Semaphore(MOST_OVERFLOWING);
  private final Node node;
  private final Monitor monitor;
  private final List<Ref<Store.Request>> coordinators;
  private final ClientRegistry clientRegistry;
  private final MemoryPool builtValues;
  private final ClientSocket.Shared shared;
  private final PauseDetector pauses = new PauseDetector(Uptime.SYSTEM, this::afterPause);
  private final List<Future<?>> pauseChecks = new ArrayList<>();

  /** Null until it is bound. */
  private volatile Channel listener;

  /**
   * Starts to listen. It needs no bindings, and no types in the node's codec.
   *
   * @param coordinators running on this node; best is one on each event loop
   * @throws IOException if the address cannot be bound
   */
  public RespServer(
      Node node,
      List<Ref<Store.Request>> coordinators,
      RespServerSettings settings,
      Monitor monitor)
      throws IOException {
    this.node = node;
    this.monitor = monitor;
    this.coordinators = List.copyOf(coordinators);
    builtValues =
        new MemoryPool(
            Math.max(
                MemoryPool.sizeFor(RequestLimits.TRANSACTION_BYTES),
                settings.clientMemoryBytes() / 2));
    this.clientRegistry =
        new ClientRegistry(
            settings.maxClients(), settings.clientMemoryBytes(), monitor, settings.access());
    var table = new CommandTable(settings.allowFlush(), monitor::outage, monitor::time);
    this.shared =
        new ClientSocket.Shared(
            table,
            clientRegistry,
            node::isCongested,
            settings.mayServe(),
            settings.holdsLease(),
            settings.prover(),
            settings.admin());
    ChannelFuture bound =
        Transport.probingIdleClients(new ServerBootstrap())
            .group(node.eventLoops())
            .channel(Transport.serverChannel())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel unbound) {
                    unbound.pipeline().addLast(new InputAge(pauses), new AcceptPacing());
                  }
                })
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, AcceptPacing.inBatches())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, UNREAD)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel client) {
                    settings
                        .tls()
                        .ifPresent(
                            tls ->
                                client
                                    .pipeline()
                                    .addLast(tls.newHandler(Tls.Role.CLIENT_LISTENER)));
                    welcome(client);
                  }
                })
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    this.listener = bound.channel();
    node.eventLoops().forEach(loop -> pauseChecks.add(pauses.watch(loop)));
  }

  private void afterPause() {
    if (listener != null) {
      InputAge.catchUp(listener);
    }
    clientRegistry.all().forEach(InputAge::catchUp);
  }

  public int connectedClients() {
    return clientRegistry.census().connected();
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  /**
   * Takes no more clients, and completes once each of the others has had its {@link OrderlyClose}.
   * After a clean one, a request without a reply has had no effect. A second call waits for those
   * that were slow.
   */
  public CompletableFuture<List<OrderlyClose.Outcome>> drain() {
    clientRegistry.stopAdmitting();
    var _ = listener.close();
    var all = new ArrayList<CompletableFuture<OrderlyClose.Outcome>>();
    for (Channel client : clientRegistry.all()) {
      var outcome = new CompletableFuture<OrderlyClose.Outcome>();
      client.closeFuture().addListener(_ -> outcome.complete(OrderlyClose.Outcome.CLEAN));
      client.pipeline().fireUserEventTriggered(new ClientSocket.Drain(outcome));
      all.add(outcome);
    }
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(_ -> all.stream().map(CompletableFuture::join).toList());
  }

  /** Closes every client too. Call it before the node is closed. */
  @Override
  public void close() {
    pauseChecks.forEach(check -> check.cancel(false));
    listener.close().awaitUninterruptibly();
    clientRegistry.all().stream()
        .map(Channel::close)
        .toList()
        .forEach(ChannelFuture::awaitUninterruptibly);
  }

  void welcome(Channel client) {
    ClientSession clientSession = clientRegistry.admit(client);
    if (clientSession == null) {
      if (clientRegistry.isStopping()) {
        var _ = client.close();
      } else {
        overflow(client);
      }
      return;
    }
    Ref<Store.Request> coordinator = coordinatorFor(client, clientSession.id());
    Ref<SocketProtocol.Output> socket =
        node.attach(coordinator, _ -> new SocketAdapter(client), SocketProtocol.SOCKET);
    Ref<SocketProtocol.Input> connection =
        node.attach(
            coordinator,
            Map.of(Connection.MEMORY, builtValues),
            _ ->
                new MeteredConnection(
                    new Connection(socket, coordinator, ConnectionSettings.STANDARD),
                    client,
                    pauses,
                    () -> monitor.outage().isEmpty() && shared.holdsLease().getAsBoolean(),
                    clientSession.access(),
                    coordinator.as(Store.DEPARTURES)),
            SocketProtocol.CONNECTION,
            Store.CLIENT);
    Ref<Store.Reply> asker = connection.as(Store.CLIENT);
    monitor.track(connection, clientSession.requests());
    Runnable announce =
        () -> node.send(coordinator.as(Store.DEPARTURES), new Store.Departure(asker));
    Supplier<ClientShare> share =
        () ->
            node.inspectNow(coordinator, Coordinator.class)
                .map(it -> it.shareOf(asker))
                .orElse(ClientShare.UNLIMITED);
    var handler =
        new ClientSocket(
            client, clientSession, shared, share, input -> node.send(connection, input));
    var closed = new CompletableFuture<Void>();
    client
        .closeFuture()
        .addListener(
            _ -> {
              clientRegistry.remove(client);
              closed.complete(null);
            });
    var _ =
        closed.runAfterEither(
            handler.evictionEnded(),
            () -> {
              monitor.forget(connection);
              node.stop(connection, announce);
              node.stop(socket, () -> clientRegistry.release(client));
            });
    client.pipeline().addLast(handler);
  }

  private void overflow(Channel client) {
    if (overflowing.tryAcquire()) {
      client.closeFuture().addListener(_ -> overflowing.release());
      client.pipeline().addLast(new OverflowConnection(shared));
    } else {
      OverflowConnection.refuse(client);
    }
  }

  /** One on the socket's own thread if there is any, so that no request changes threads. */
  private Ref<Store.Request> coordinatorFor(Channel client, long id) {
    List<Ref<Store.Request>> near =
        coordinators.stream()
            .filter(each -> node.eventLoopOf(each).equals(client.eventLoop()))
            .toList();
    List<Ref<Store.Request>> candidates = near.isEmpty() ? coordinators : near;
    return candidates.get((int) (id % candidates.size()));
  }
}
