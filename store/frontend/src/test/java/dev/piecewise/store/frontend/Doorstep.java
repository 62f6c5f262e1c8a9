package dev.piecewise.store.frontend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.MachineBinding;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.NodeSettings;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.store.Command;
import dev.piecewise.store.contracts.store.CommandResult;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.contracts.store.model.SerialStore;
import dev.piecewise.store.frontend.acl.AccessControl;
import dev.piecewise.store.frontend.monitor.Monitor;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A real node and front door, before a store in memory that refuses the key or id "away" and never
 * answers about the key "stuck", except to refuse a batch. It keeps to deadlines.
 */
final class Doorstep implements AutoCloseable {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Ref<Store.Request> COORDINATOR = Store.COORDINATOR.at(0);

  /** How many clients the store has been told are gone. */
  final AtomicInteger departures = new AtomicInteger();

  private final Node node;
  private final RespServer door;
  private final List<Socket> sockets = new ArrayList<>();

  Doorstep(Path folder, int maxClients, long clientMemoryBytes) throws IOException {
    this(folder, maxClients, clientMemoryBytes, 2);
  }

  Doorstep(Path folder, int maxClients, long clientMemoryBytes, int threads) throws IOException {
    this(
        folder,
        maxClients,
        clientMemoryBytes,
        threads,
        AccessControl.withoutUsers(Bytes.of("token")::equals));
  }

  Doorstep(Path folder, int maxClients, long clientMemoryBytes, int threads, AccessControl access)
      throws IOException {
    node =
        Node.open(
            new NodeSettings("test", 0, folder, Map.of(0, ANY_PORT)).eventLoops(threads),
            Codec.of(List.of(), List.of()),
            List.of(
                MachineBinding.of(
                    _ -> new InMemory(), Store.COORDINATOR, Store.DEPARTURES, Store.DEADLINES)));
    node.start(List.of(COORDINATOR));
    door =
        new RespServer(
            node,
            List.of(COORDINATOR),
            new RespServerSettings(
                ANY_PORT,
                Optional.empty(),
                false,
                access,
                (challenge, _) ->
                    Optional.of("proof").filter(_ -> challenge.equals(Bytes.of("challenge"))),
                Doorstep::admin,
                () -> true,
                () -> true,
                maxClients,
                clientMemoryBytes),
            new Monitor());
  }

  Client connect() throws IOException {
    var socket = new Socket(door.address().getAddress(), door.address().getPort());
    socket.setSoTimeout(60_000);
    sockets.add(socket);
    return new Client(
        socket, new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)));
  }

  /** The node's threads wait meanwhile, so the bytes are there when it accepts the connection. */
  Client connectWith(String bytes) throws IOException {
    return whilePaused(() -> connect().send(bytes));
  }

  interface Step {
    Client run() throws IOException;
  }

  /** Keeps all the node's threads from running meanwhile. */
  Client whilePaused(Step step) throws IOException {
    var sent = new CompletableFuture<Boolean>();
    try {
      for (var loop : node.eventLoops()) {
        var waits = new CompletableFuture<Boolean>();
        loop.execute(
            () -> {
              waits.complete(true);
              sent.join();
            });
        waits.join();
      }
      return step.run();
    } finally {
      sent.complete(true);
    }
  }

  CompletableFuture<List<OrderlyClose.Outcome>> drain() {
    return door.drain();
  }

  /** As if the listener had accepted it a moment ago. */
  void welcome(Channel client) {
    door.welcome(client);
  }

  EventLoop thread() {
    return node.eventLoopOf(COORDINATOR);
  }

  @Override
  public void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    door.close();
    node.close();
  }

  record Client(Socket socket, BufferedReader in) {
    Client send(String bytes) throws IOException {
      socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
      return this;
    }

    List<String> lines(int count) throws IOException {
      var lines = new ArrayList<String>();
      while (lines.size() < count) {
        lines.add(in.readLine());
      }
      return lines;
    }

    /** One number from INFO. */
    long info(String field) throws IOException {
      send("INFO\r\nPING\r\n");
      long number = -1;
      for (String line = in.readLine(); !line.equals("+PONG"); line = in.readLine()) {
        if (line.startsWith(field + ":")) {
          number = Long.parseLong(line.substring(field.length() + 1));
        }
      }
      return number;
    }
  }

  private static CompletableFuture<Bytes> admin(List<Bytes> arguments) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (arguments.size() > 1) {
            throw new IllegalArgumentException("one at a time");
          }
          return arguments.getFirst();
        });
  }

  private final class InMemory implements Machine<Object> {
    private final Set<Bytes> ids = new HashSet<>();
    private final SerialStore store = new SerialStore(Map.of());

    @Override
    public void receive(Object message, Context context) {
      if (!(message instanceof Store.Request request)) {
        departures.addAndGet(message instanceof Store.Departure ? 1 : 0);
        return;
      }
      if (request.deadlineMillis() <= context.elapsedMillis()) {
        context.send(
            request.client(), new Store.Reply(request.tag(), new CommandResult.TryAgain()));
        return;
      }
      if (request.command() instanceof Command.Status(Bytes id)) {
        CommandResult outcome =
            ids.contains(id) ? new CommandResult.Committed(List.of()) : new CommandResult.Unknown();
        context.send(
            request.client(),
            new Store.Reply(
                request.tag(), id.utf8().equals("stuck") ? new CommandResult.TryAgain() : outcome));
        return;
      }
      if (request.command() instanceof Command.RunOnce once) {
        boolean away = once.id().utf8().equals("away");
        if (!away) {
          ids.add(once.id());
        }
        CommandResult commandResult =
            away ? new CommandResult.TryAgain() : new CommandResult.Committed(List.of());
        context.send(request.client(), new Store.Reply(request.tag(), commandResult));
        return;
      }
      List<Op> ops =
          request.command() instanceof Command.Batch batch
              ? batch.ops()
              : ((Command.Run) request.command()).ops();
      List<String> keys = ops.stream().map(op -> op.key().utf8()).toList();
      if (keys.contains("stuck") && request.command() instanceof Command.Run) {
        return;
      }
      boolean refused = keys.contains("away") || keys.contains("stuck");
      CommandResult commandResult = refused ? new CommandResult.TryAgain() : store.run(ops);
      context.send(request.client(), new Store.Reply(request.tag(), commandResult));
    }
  }
}
