package dev.piecewise.simulator.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.simulator.Meter;
import dev.piecewise.simulator.NodeProcess;
import dev.piecewise.simulator.SimulatedNode;
import dev.piecewise.simulator.Simulation;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.command.CommandTable;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RequestReader;
import dev.piecewise.store.frontend.resp.RespReply;
import dev.piecewise.store.frontend.resp.RespRequest;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A client of one node. It stands in for the node's socket too, in front of a real connection, and
 * connects again after a restart. What a crash finds unanswered stays so.
 */
public final class SimulatedClient {
  private static final CommandTable COMMANDS = new CommandTable(false);
  private static final RespReply NO_LEASE = new RespReply.Problem("INDOUBT the lease has ended");

  @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
  private record Request(byte[] text, Consumer<RespReply> onReply) {}

  private final class Socket implements Machine<SocketProtocol.Output> {
    final NodeProcess process;
    final Ref<SocketProtocol.Output> self;
    final Ref<SocketProtocol.Input> connection;
    final RequestReader reader = new RequestReader();
    final Queue<Request> unanswered = new ArrayDeque<>();
    final Queue<Request> unread = new ArrayDeque<>();
    final Queue<Request> onTheWire = new ArrayDeque<>();
    List<Runnable> unwritten = new ArrayList<>();

    Socket(NodeProcess process, String name) {
      this.process = process;
      self = SocketProtocol.SOCKET.at(node.id, name);
      connection = SocketProtocol.CONNECTION.at(node.id, name);
      process.attach(this, List.of(SocketProtocol.SOCKET), name);
      process.attach(
          new Connection(self, coordinator, ConnectionSettings.STANDARD),
          List.of(SocketProtocol.CONNECTION, Store.CLIENT),
          name);
    }

    /** Requests that are sent while one is on its way share its packet. */
    void send(Request request) {
      onTheWire.add(request);
      if (onTheWire.size() == 1) {
        process.at(
            simulation.nowMicros() + linkMicros, () -> process.afterClientPacket(this::arrive));
      }
    }

    void arrive() {
      if (unread.isEmpty()) {
        process.post(this::read);
      }
      unread.addAll(onTheWire);
      onTheWire.clear();
    }

    void read() {
      Meter meter = simulation.meter;
      var calls = new ArrayList<Call>();
      for (Request request : unread) {
        meter.begin();
        var parsed = (RespRequest.Words) reader.next(Unpooled.wrappedBuffer(request.text));
        calls.add((Call) COMMANDS.parse(parsed.words()));
        meter.end(parsing, "parsing", 0);
      }
      unanswered.addAll(unread);
      unread.clear();
      process.send(self, connection, new SocketProtocol.Calls(calls, node.clock.wallMillis()));
    }

    @Override
    public void receive(SocketProtocol.Output output, Context context) {
      if (output instanceof SocketProtocol.Replied(RespReply reply)) {
        if (unwritten.isEmpty()) {
          process.atEndOfTurn(this::write);
        }
        Request request = unanswered.remove();
        RespReply told = process.hasLease() ? reply : NO_LEASE;
        unwritten.add(() -> request.onReply.accept(told));
      } else {
        context.send(connection, new SocketProtocol.Room());
      }
    }

    void write() {
      List<Runnable> replies = unwritten;
      unwritten = new ArrayList<>();
      process.afterClientPacket(
          () ->
              simulation.at(
                  simulation.nowMicros() + linkMicros, () -> replies.forEach(Runnable::run)));
    }
  }

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Ref<Store.Request> coordinator;
  private final long linkMicros;
  private final Meter.Group parsing;
  private final String name;
  private int connections;

  /** Null until it has connected. */
  private Socket socket;

  /** Its number must differ from those of the node's other clients. */
  public SimulatedClient(SimulatedStore store, int node, int number) {
    simulation = store.simulation;
    this.node = simulation.node(node);
    List<Ref<Store.Request>> coordinators = store.coordinatorsOf(node);
    coordinator = coordinators.get(number % coordinators.size());
    linkMicros = store.scenario.clientLinkMicros;
    parsing = simulation.meter.group(SocketProtocol.CONNECTION.name());
    name = "client" + Ref.GENERATED + number;
  }

  static byte[] textOf(List<String> words) {
    var text = new StringBuilder("*").append(words.size()).append("\r\n");
    for (String word : words) {
      text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** Returns false, and sends nothing, while the node is down or has no lease. */
  public boolean send(List<String> words, Consumer<RespReply> onReply) {
    return send(textOf(words), onReply);
  }

  boolean send(byte[] text, Consumer<RespReply> onReply) {
    if (socket == null || !socket.process.isAlive()) {
      socket = node.process().map(it -> new Socket(it, name + "-" + connections++)).orElse(null);
    }
    boolean serves = socket != null && socket.process.hasLease();
    if (serves) {
      socket.send(new Request(text, onReply));
    }
    return serves;
  }
}
