package dev.piecewise.steps;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.CommandTable;
import dev.piecewise.store.server.connection.Connection;
import dev.piecewise.store.server.connection.ConnectionSettings;
import dev.piecewise.store.server.connection.SocketProtocol;
import dev.piecewise.store.server.resp.RequestReader;
import dev.piecewise.store.server.resp.RespReply;
import dev.piecewise.store.server.resp.RespRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Stands for a client and its socket, in front of a real connection. It never resends. */
final class VirtualClient implements Machine<SocketProtocol.Output> {
  private static final CommandTable COMMANDS = new CommandTable(false);

  private record Request(long dueMicros, ByteBuf text, Consumer<RespReply> onReply) {}

  private final Queue<Request> unread = new ArrayDeque<>();
  private final Queue<Request> unanswered = new ArrayDeque<>();
  private final RequestReader reader = new RequestReader();
  private final VirtualNode node;
  private final Ref<SocketProtocol.Input> connection;
  private final Meter.Group parsing;

  private VirtualClient(VirtualNode node, String name) {
    this.node = node;
    connection = SocketProtocol.CONNECTION.at(node.id, name);
    parsing = node.cluster.meter.group(connection.face().name());
  }

  static VirtualClient connect(VirtualNode node, Ref<Store.Request> coordinator, int number) {
    String name = "client" + Ref.GENERATED + number;
    var client = new VirtualClient(node, name);
    node.add(client, List.of(SocketProtocol.SOCKET), name);
    node.add(
        new Connection(
            SocketProtocol.SOCKET.at(node.id, name), coordinator, ConnectionSettings.STANDARD),
        List.of(SocketProtocol.CONNECTION, Store.CLIENT),
        name);
    node.pollEachRound(client::read);
    return client;
  }

  /** Requests must be offered in the order of their times. */
  void offer(long dueMicros, List<String> words, Consumer<RespReply> onReply) {
    var text = new StringBuilder("*").append(words.size()).append("\r\n");
    for (String word : words) {
      text.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
    }
    unread.add(new Request(dueMicros, Unpooled.copiedBuffer(text, US_ASCII), onReply));
  }

  private boolean hasInput() {
    return !unread.isEmpty() && unread.peek().dueMicros() <= node.cluster.nowMicros;
  }

  private void read() {
    if (!hasInput()) {
      return;
    }
    var calls = new ArrayList<Call>();
    while (hasInput()) {
      Request request = unread.remove();
      unanswered.add(request);
      node.cluster.meter.begin();
      calls.add((Call) COMMANDS.parse(((RespRequest.Words) reader.next(request.text())).words()));
      node.cluster.meter.end(parsing, "parsing", 0);
    }
    node.send(connection, new SocketProtocol.Calls(calls, node.cluster.clockMillis()));
  }

  @Override
  public void receive(SocketProtocol.Output output, Context context) {
    if (output instanceof SocketProtocol.Replied(RespReply reply)) {
      unanswered.remove().onReply().accept(reply);
    } else {
      context.send(connection, new SocketProtocol.Room());
    }
  }
}
