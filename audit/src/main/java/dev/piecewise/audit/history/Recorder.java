package dev.piecewise.audit.history;

import dev.piecewise.audit.wire.Client;
import dev.piecewise.audit.wire.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Opens connections, for any number of threads, and keeps all that passes over them. */
public final class Recorder {
  private final List<InetSocketAddress> nodes;
  private final long originNanos = System.nanoTime();
  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicInteger commits = new AtomicInteger();
  private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();

  public Recorder(List<InetSocketAddress> nodes) {
    this.nodes = List.copyOf(nodes);
  }

  /** The history's clock, by which faults can be placed in it. */
  public long nowNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Complete once every connection is closed. Those of one connection are in the order sent. */
  public List<Exchange> history() {
    return List.copyOf(exchanges);
  }

  /** How many times an {@code EXEC} has succeeded so far. */
  public int commits() {
    return commits.get();
  }

  int nodeCount() {
    return nodes.size();
  }

  Connection connect(int node, Duration patience) throws IOException {
    return new Connection(node, new Client(nodes.get(node), patience));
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
      unanswered.add(new Sent(nowNanos(), List.copyOf(command)));
      client.send(command);
    }

    Reply receive() throws IOException {
      Reply reply = client.receive();
      keep(unanswered.remove(), nowNanos(), reply);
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
      exchanges.add(new Exchange(id, node, sent.nanos(), answeredNanos, sent.command(), reply));
      if (reply instanceof Reply.Sequence && sent.command().getFirst().equals("EXEC")) {
        commits.incrementAndGet();
      }
    }
  }
}
