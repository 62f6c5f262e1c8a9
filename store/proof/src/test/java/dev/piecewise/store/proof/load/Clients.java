package dev.piecewise.store.proof.load;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Machine;
import dev.piecewise.store.contracts.store.Store;
import dev.piecewise.store.frontend.command.Call;
import dev.piecewise.store.frontend.connection.Connection;
import dev.piecewise.store.frontend.connection.ConnectionSettings;
import dev.piecewise.store.frontend.connection.SocketProtocol;
import dev.piecewise.store.frontend.resp.RespReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The benchmark's clients, on real {@link Connection}s. They send a request to another node after
 * 100 ms of silence and 5 ms after a refusal, and pass over a node that has fallen silent.
 */
final class Clients {
  private static final long SILENCE_MICROS = 100_000;
  private static final long BACK_OFF_MICROS = 5_000;
  private static final int DEPTH = 256;

  /** A request, from when it is due until it has its answer. */
  static final class Wish {
    final Call call;
    final long dueMicros;
    long waitMicros = Long.MAX_VALUE;
    private boolean finished;
    private int tries;
    private int lastNode = -1;

    Wish(Call call, long dueMicros) {
      this.call = call;
      this.dueMicros = dueMicros;
    }
  }

  private record Try(Wish wish, int count) {}

  /** Whether they resend what is refused. */
  boolean stubborn = true;

  long refusals;
  long resends;

  private final Processors processors;
  private final List<List<Socket>> forTransfers = new ArrayList<>();
  private final List<List<Socket>> forReads = new ArrayList<>();
  private final Queue<Wish> unsentTransfers = new ArrayDeque<>();
  private final Queue<Wish> unsentReads = new ArrayDeque<>();
  private final int[] owed = new int[VirtualCluster.NODES];
  private final long[] quietSinceMicros = new long[VirtualCluster.NODES];
  private int turn;

  Clients(Processors processors, int connections) {
    this.processors = processors;
    for (int node = 0; node < VirtualCluster.NODES; node++) {
      forTransfers.add(sockets(node, "transfers", connections, DEPTH));
      forReads.add(sockets(node, "reads", 4 * connections, 1));
    }
  }

  void offer(Wish wish) {
    wish.tries++;
    (wish.call instanceof Call.Concurrent ? unsentTransfers : unsentReads).add(wish);
  }

  void flush() {
    flush(unsentTransfers, forTransfers);
    flush(unsentReads, forReads);
  }

  private void flush(Queue<Wish> unsent, List<List<Socket>> sockets) {
    while (!unsent.isEmpty() && (unsent.peek().finished || send(unsent.peek(), sockets))) {
      unsent.remove();
    }
  }

  private boolean send(Wish wish, List<List<Socket>> sockets) {
    for (int asked = 0; asked < 2 * owed.length; asked++) {
      turn = (turn + 1) % owed.length;
      boolean silent =
          owed[turn] > 0 && processors.nowMicros - quietSinceMicros[turn] > SILENCE_MICROS;
      if (asked < owed.length && (silent || turn == wish.lastNode)) {
        continue;
      }
      Socket best = sockets.get(turn).getFirst();
      for (Socket other : sockets.get(turn)) {
        best = other.open.size() < best.open.size() ? other : best;
      }
      if (best.open.size() < best.depth) {
        best.send(wish);
        return true;
      }
    }
    return false;
  }

  private void retry(Try last, long afterMicros) {
    processors.after(
        afterMicros,
        () -> {
          if (!last.wish.finished && last.wish.tries == last.count) {
            resends++;
            offer(last.wish);
          }
        });
  }

  private List<Socket> sockets(int node, String kind, int count, int depth) {
    var sockets = new ArrayList<Socket>();
    while (sockets.size() < count) {
      sockets.add(
          new Socket(
              node, kind + sockets.size(), sockets.size() % Processors.THREADS_IN_A_NODE, depth));
    }
    return sockets;
  }

  private final class Socket implements Machine<Object> {
    final Queue<Try> open = new ArrayDeque<>();
    final int node;
    final int depth;
    final Processors.Host connection;

    Socket(int node, String name, int thread, int depth) {
      this.node = node;
      this.depth = depth;
      var self = SocketProtocol.SOCKET.at(node, name);
      var coordinator = Store.COORDINATOR.at(node, Integer.toString(thread));
      processors.add(this, self, thread, List.of(SocketProtocol.SOCKET));
      connection =
          processors.add(
              new Connection(self, coordinator, ConnectionSettings.STANDARD),
              self.as(SocketProtocol.CONNECTION),
              thread,
              List.of(SocketProtocol.CONNECTION, Store.CLIENT));
    }

    void send(Wish wish) {
      var attempt = new Try(wish, wish.tries);
      open.add(attempt);
      wish.lastNode = node;
      if (owed[node]++ == 0) {
        quietSinceMicros[node] = processors.nowMicros;
      }
      connection.post(
          new SocketProtocol.Calls(List.of(wish.call), processors.nowMicros / 1_000), 0);
      retry(attempt, SILENCE_MICROS);
    }

    @Override
    public void receive(Object output, Context context) {
      if (!(output instanceof SocketProtocol.Replied(RespReply respReply))) {
        connection.post(new SocketProtocol.Room(), 0);
        return;
      }
      Try attempt = open.remove();
      owed[node]--;
      quietSinceMicros[node] = processors.nowMicros;
      if (respReply instanceof RespReply.Problem) {
        refusals++;
        attempt.wish.finished |= !stubborn;
        retry(attempt, BACK_OFF_MICROS);
      } else if (!attempt.wish.finished) {
        attempt.wish.finished = true;
        attempt.wish.waitMicros = processors.nowMicros - attempt.wish.dueMicros;
      }
    }
  }
}
