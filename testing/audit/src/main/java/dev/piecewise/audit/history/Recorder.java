package dev.piecewise.audit.history;

import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Opens connections, for any number of threads, and passes on all that goes over them: what is
 * answered at once, and the rest when its connection is closed.
 */
final class Recorder {
  private final Map<Integer, InetSocketAddress> nodes;
  private final Stopwatch clock;
  private final Consumer<Exchange> record;
  private final AtomicInteger connections = new AtomicInteger();

  Recorder(Map<Integer, InetSocketAddress> nodes, Stopwatch clock, Consumer<Exchange> record) {
    this.nodes = nodes;
    this.clock = clock;
    this.record = record;
  }

  /** The ids of the nodes that the cluster has now. */
  List<Integer> nodes() {
    return List.copyOf(nodes.keySet());
  }

  int anyNode(RandomGenerator random) {
    List<Integer> ids = nodes();
    return ids.get(random.nextInt(ids.size()));
  }

  Connection connect(int node, Duration patience) throws IOException {
    InetSocketAddress address = nodes.get(node);
    if (address == null) {
      throw new IOException("node " + node + " has been removed");
    }
    return new Connection(node, new Client(address, patience));
  }

  private record Sent(long nanos, List<String> command) {}

  /** For one thread. After an exception it can only be closed. */
  final class Connection implements Closeable {
    private final int id = connections.incrementAndGet();
    private final Queue<Sent> unanswered = new ArrayDeque<>();
    private final int node;
    private final Client client;

    private Connection(int node, Client client) {
      this.node = node;
      this.client = client;
    }

    Reply call(List<String> command) throws IOException {
      send(command);
      return receive();
    }

    /** Sends them all before it reads any reply. */
    List<Reply> pipeline(List<List<String>> commands) throws IOException {
      for (List<String> command : commands) {
        send(command);
      }
      var replies = new ArrayList<Reply>();
      while (replies.size() < commands.size()) {
        replies.add(receive());
      }
      return replies;
    }

    void send(List<String> command) throws IOException {
      unanswered.add(new Sent(clock.nanos(), List.copyOf(command)));
      client.send(command);
    }

    Reply receive() throws IOException {
      Reply reply = client.receive();
      keep(unanswered.remove(), clock.nanos(), reply);
      return reply;
    }

    @Override
    public void close() throws IOException {
      while (!unanswered.isEmpty()) {
        keep(unanswered.remove(), Exchange.NEVER, null);
      }
      client.close();
    }

    private void keep(Sent sent, long answeredNanos, Reply reply) {
      record.accept(new Exchange(id, node, sent.nanos(), answeredNanos, sent.command(), reply));
    }
  }
}
