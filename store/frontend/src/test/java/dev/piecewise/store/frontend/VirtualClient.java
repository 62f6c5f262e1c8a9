package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.coordinator.ClientShare;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.monitor.Monitor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A real socket and connection in virtual time. The test plays the client and the coordinator. */
final class VirtualClient {
  final EmbeddedChannel channel = new EmbeddedChannel();

  /** The requests that the coordinator has yet to answer. */
  final List<Store.Request> open = new ArrayList<>();

  /** All so far. A bulk string stands as its text, and an array as {@code [a, b]}. */
  final List<String> replies = new ArrayList<>();

  final ClientRegistry clients;
  ClientShare share = ClientShare.UNLIMITED;
  long nowMillis;
  int refusedByCoordinator;

  private final ArrayDeque<Object> toConnection = new ArrayDeque<>();
  private final List<SocketProtocol.Output> toSocket = new ArrayList<>();
  private final PauseDetector pauses = new PauseDetector(() -> nowMillis, () -> {});
  private final MeteredConnection connection;
  private final Context context =
      (Context)
          Proxy.newProxyInstance(
              Context.class.getClassLoader(),
              new Class<?>[] {Context.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "elapsedMillis" -> nowMillis;
                    case "self" -> Store.CLIENT.at(0);
                    case "send" -> route(arguments[1]);
                    case "mark" -> null;
                    default -> throw new UnsupportedOperationException(method.getName());
                  });

  VirtualClient() {
    this(AccessControl.withoutUsers(_ -> false));
  }

  VirtualClient(AccessControl users) {
    clients = new ClientRegistry(1, 64 << 20, new Monitor(), users);
    var shared =
        new ClientSocket.Shared(
            new CommandTable(true),
            clients,
            () -> false,
            () -> true,
            () -> true,
            (_, _) -> Optional.empty(),
            _ -> new CompletableFuture<>());
    ClientSession session = clients.admit(channel);
    Ref<Store.Request> coordinator = Store.COORDINATOR.at(0);
    connection =
        new MeteredConnection(
            new Connection(SocketProtocol.SOCKET.at(0), coordinator, ConnectionSettings.STANDARD),
            channel,
            pauses,
            () -> true,
            session.access(),
            coordinator.as(Store.DEPARTURES));
    channel.freezeTime();
    channel
        .pipeline()
        .addLast(
            new InputAge(pauses),
            new ClientSocket(channel, session, shared, () -> share, toConnection::add));
  }

  /** The commands are written as they would be typed: {@code "MULTI; INCR a; EXEC"}. */
  void send(String commands) {
    sendBytes(commands.replace("; ", "\r\n") + "\r\n");
  }

  void sendBytes(String bytes) {
    channel.writeInbound(Unpooled.buffer(bytes.length() + 1).writeBytes(bytes.getBytes(US_ASCII)));
    settle();
  }

  void answer(Store.Request request, CommandResult result) {
    open.remove(request);
    toConnection.add(new Store.Reply(request.tag(), result));
    settle();
  }

  /** Requests are refused as their deadlines pass. */
  void pass(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      nowMillis += 10;
      var _ = pauses.pausedUntilMillis();
      channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      open.removeIf(request -> request.deadlineMillis() <= nowMillis && refuse(request));
      settle();
    }
  }

  /** Whether the client takes its replies. Either way they are recorded. */
  void reads(boolean reads) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, reads);
    settle();
  }

  /** From now on, replies are recorded but stay unsent until their promises are kept. */
  ArrayDeque<ChannelPromise> holdReplies() {
    var unsent = new ArrayDeque<ChannelPromise>();
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object out, ChannelPromise promise) {
                unsent.add(promise);
                var _ = context.write(out);
              }
            });
    return unsent;
  }

  private boolean route(Object message) {
    return switch (message) {
      case SocketProtocol.Output output -> toSocket.add(output);
      case Store.Request request ->
          request.deadlineMillis() <= nowMillis ? refuse(request) : open.add(request);
      case Store.EarlierDeadlines _ -> false;
      default -> open.removeIf(this::refuse);
    };
  }

  private boolean refuse(Store.Request request) {
    refusedByCoordinator++;
    return toConnection.add(new Store.Reply(request.tag(), new CommandResult.TryAgain()));
  }

  private void settle() {
    channel.runPendingTasks();
    while (!toConnection.isEmpty()) {
      connection.receive(toConnection.removeFirst(), context);
      if (!toSocket.isEmpty()) {
        channel.pipeline().fireUserEventTriggered(new ClientSocket.Delivery(List.copyOf(toSocket)));
        toSocket.clear();
      }
      channel.runPendingTasks();
    }
    for (ByteBuf out = channel.readOutbound(); out != null; out = channel.readOutbound()) {
      for (var lines = out.toString(US_ASCII).lines().iterator(); lines.hasNext(); ) {
        replies.add(replyFrom(lines));
      }
      out.release();
    }
  }

  private static String replyFrom(Iterator<String> lines) {
    String line = lines.next();
    if (line.matches("\\*\\d+")) {
      return Stream.generate(() -> replyFrom(lines))
          .limit(Long.parseLong(line.substring(1)))
          .toList()
          .toString();
    }
    return line.matches("\\$\\d+") ? lines.next() : line;
  }
}
