package dev.piecewise.audit.ledger;

import dev.piecewise.audit.ledger.Request.Try;
import dev.piecewise.audit.wire.Pipeline;
import dev.piecewise.audit.wire.Reply;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;

/**
 * One lane's connections to every node. Nodes take turns, except that one which has fallen silent
 * is passed over, as a real client would. Transfers are pipelined, since a connection runs them
 * side by side. It must run a read after all that came before, so each read takes an idle
 * connection from a pool, as independent clients would.
 */
final class Routes implements Closeable {
  private static final int TRANSFERS_IN_A_PIPELINE = 256;
  private static final int READERS_PER_CONNECTION = 4;

  /** How often every connection is seen to, for those that are broken or were full. */
  private static final long SWEEP_NANOS = 10_000_000;

  private final Selector selector = Selector.open();
  private final Pipeline.Listener<Try> listener;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Pipeline<Try>> pipelines = new ArrayList<>();

  /** Those that were given a command in this round. */
  private final List<Pipeline<Try>> loaded = new ArrayList<>();

  private long sweptNanos = System.nanoTime() - SWEEP_NANOS;
  private int turn;

  Routes(List<InetSocketAddress> addresses, Traffic traffic, Pipeline.Listener<Try> listener)
      throws IOException {
    this.listener = listener;
    int connections = traffic.connections();
    // Enough that reads do not queue here, unseen by the nodes, before they count as silent.
    double readsInSilence = traffic.readsPerSecondForALane() * Lane.SILENCE_NANOS / 1e9;
    int readers =
        Math.max(READERS_PER_CONNECTION * connections, (int) (readsInSilence / addresses.size()));
    for (InetSocketAddress address : addresses) {
      var node = new Node(nodes.size());
      for (int each = 0; each < connections; each++) {
        node.forTransfers.add(new Pipeline<>(address, TRANSFERS_IN_A_PIPELINE, selector, node));
      }
      for (int each = 0; each < readers; each++) {
        node.forReads.add(new Pipeline<>(address, 1, selector, node));
      }
      nodes.add(node);
      pipelines.addAll(node.forTransfers);
      pipelines.addAll(node.forReads);
    }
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
    final List<Pipeline<Try>> forTransfers = new ArrayList<>();
    final List<Pipeline<Try>> forReads = new ArrayList<>();
    int owed;

    /** Its last reply, or when it began to owe one if that is later. */
    long quietSinceNanos;

    Node(int index) {
      this.index = index;
    }

    boolean isPromising(Try attempt) {
      boolean silent = owed > 0 && attempt.sentNanos() - quietSinceNanos > Lane.SILENCE_NANOS;
      return !silent && attempt.request().lastNode != index;
    }

    boolean send(Try attempt) {
      Request request = attempt.request();
      Pipeline<Try> best = null;
      for (Pipeline<Try> each : request.isRead() ? forReads : forTransfers) {
        if (each.hasRoomFor(request.command)
            && (best == null || each.outstanding() < best.outstanding())) {
          best = each;
          if (best.outstanding() == 0) {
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
