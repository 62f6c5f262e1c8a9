package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.Request.Try;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Dialler;
import dev.piecewise.store.client.Pipeline;
import dev.piecewise.store.client.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One lane's share of the {@link Connections}. Nodes take turns, except that one which has fallen
 * silent is passed over, as a real client would.
 */
final class Routes implements Closeable {
  private static final int TRANSFERS_IN_A_PIPELINE = 256;
  private static final int REQUESTS_IN_A_MULTIPLEXED_PIPELINE = 16_384;
  private static final int READERS_PER_CONNECTION = 4;

  /** How often every connection is seen to, for those that are broken or were full. */
  private static final long SWEEP_NANOS = 10_000_000;

  private final Selector selector = Selector.open();
  private final Pipeline.Listener<Try> listener;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Pipeline<Try>> pipelines = new ArrayList<>();

  /** Those that were given a command in this round. */
  private final List<Pipeline<Try>> loaded = new ArrayList<>();

  private final Dialler dialler;
  private final boolean pooled;
  private final long silenceNanos;
  private long sweptNanos = System.nanoTime() - SWEEP_NANOS;
  private int turn;

  Routes(int lane, Cluster cluster, Traffic traffic, Pipeline.Listener<Try> listener)
      throws IOException {
    this.listener = listener;
    this.dialler = cluster.dialler();
    this.silenceNanos = traffic.habits().silence().toNanos();
    cluster.nodes().forEach(address -> nodes.add(new Node(nodes.size(), address)));
    Connections connections = traffic.connections();
    pooled = connections.use() == Connections.Use.POOLED;
    if (pooled) {
      // Enough that reads do not queue here, unseen by the nodes, before they count as silent.
      double readsInSilence = traffic.readsPerSecondForALane() * silenceNanos / 1e9;
      int readers =
          Math.max(
              READERS_PER_CONNECTION * connections.count(), (int) (readsInSilence / nodes.size()));
      for (Node node : nodes) {
        IntStream.range(0, connections.count())
            .forEach(_ -> node.forTransfers.add(node.connect(TRANSFERS_IN_A_PIPELINE)));
        IntStream.range(0, readers).forEach(_ -> node.forReads.add(node.connect(1)));
      }
      return;
    }
    for (Node node : share(connections.count() - connections.forReads(), lane, traffic.lanes())) {
      node.forTransfers.add(node.connect(REQUESTS_IN_A_MULTIPLEXED_PIPELINE));
      if (connections.use() == Connections.Use.SHARED) {
        node.forReads.add(node.forTransfers.getLast());
      }
    }
    for (Node node : share(connections.forReads(), lane, traffic.lanes())) {
      node.forReads.add(node.connect(REQUESTS_IN_A_MULTIPLEXED_PIPELINE));
    }
    nodes.removeIf(node -> node.forTransfers.isEmpty() && node.forReads.isEmpty());
  }

  /** The nodes that one lane connects to, of so many connections that are dealt out in turn. */
  private List<Node> share(int connections, int lane, int lanes) {
    return IntStream.range(connections * lane / lanes, connections * (lane + 1) / lanes)
        .mapToObj(number -> nodes.get(number % nodes.size()))
        .toList();
  }

  /** Sends to a node other than the last one tried, if it can. False if no node has room. */
  boolean send(Try attempt) {
    for (boolean choosy : new boolean[] {true, false}) {
      for (int asked = 0; asked < nodes.size(); asked++) {
        turn = (turn + 1) % nodes.size();
        Node node = nodes.get(turn);
        if ((!choosy || node.isPromising(attempt)) && node.send(attempt)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Writes what was sent, and passes on the replies that have come. */
  void exchange(long nowNanos) throws IOException {
    boolean sweeps = nowNanos - sweptNanos >= SWEEP_NANOS;
    sweptNanos = sweeps ? nowNanos : sweptNanos;
    for (Pipeline<Try> pipeline : sweeps ? pipelines : loaded) {
      pipeline.flush(nowNanos);
    }
    loaded.clear();
    selector.selectNow(key -> ((Pipeline<?>) key.attachment()).onReady(key));
  }

  @Override
  public void close() throws IOException {
    pipelines.forEach(Pipeline::close);
    selector.close();
  }

  private final class Node implements Pipeline.Listener<Try> {
    final int index;
    final InetSocketAddress address;
    final List<Pipeline<Try>> forTransfers = new ArrayList<>();
    final List<Pipeline<Try>> forReads = new ArrayList<>();
    int owed;
    int sent;

    /** Its last reply, or when it began to owe one if that is later. */
    long quietSinceNanos;

    Node(int index, InetSocketAddress address) {
      this.index = index;
      this.address = address;
    }

    Pipeline<Try> connect(int depth) {
      pipelines.add(new Pipeline<>(address, dialler, depth, selector, this));
      return pipelines.getLast();
    }

    boolean isPromising(Try attempt) {
      boolean silent = owed > 0 && attempt.sentNanos() - quietSinceNanos > silenceNanos;
      return !silent && attempt.request().lastNode != index;
    }

    boolean send(Try attempt) {
      Request request = attempt.request();
      Pipeline<Try> best = null;
      List<Pipeline<Try>> candidates = request.isRead() ? forReads : forTransfers;
      // A client that multiplexes has one connection, and cannot pick another that is less busy.
      int first = pooled ? 0 : ++sent;
      for (int asked = 0; asked < candidates.size(); asked++) {
        Pipeline<Try> each = candidates.get(Math.floorMod(first + asked, candidates.size()));
        if (each.hasRoomFor(request.command)
            && (best == null || each.outstanding() < best.outstanding())) {
          best = each;
          if (!pooled || best.outstanding() == 0) {
            break;
          }
        }
      }
      if (best == null) {
        return false;
      }
      best.send(request.command, attempt);
      loaded.add(best);
      request.lastNode = index;
      if (owed++ == 0) {
        quietSinceNanos = attempt.sentNanos();
      }
      return true;
    }

    @Override
    public void replied(Try attempt, Reply reply) {
      owed--;
      quietSinceNanos = System.nanoTime();
      listener.replied(attempt, reply);
    }

    @Override
    public void cutOff(Try attempt) {
      owed--;
      listener.cutOff(attempt);
    }
  }
}
