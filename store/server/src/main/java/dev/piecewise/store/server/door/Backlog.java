package dev.piecewise.store.server.door;

import dev.piecewise.store.server.command.Call;
import dev.piecewise.store.server.command.Limits;
import dev.piecewise.store.server.command.Parsed;
import dev.piecewise.store.server.resp.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One client's requests from when they are read until they are answered, and what they weigh. */
final class Backlog {
  /** Reading pauses at either limit, so one read may overshoot it. */
  private static final int MAX_REQUESTS = 16_384;

  private static final long MAX_BYTES = 8 << 20;

  /** More than MULTI and WATCH ever keep. */
  private static final long MAX_KEPT_BYTES = 2L * Limits.TRANSACTION_BYTES;

  private record Entry(Parsed request, long bytes) {}

  private final ArrayDeque<Entry> withConnection = new ArrayDeque<>();
  private final ArrayDeque<Entry> withSocket = new ArrayDeque<>();
  private long bytes;

  /** Of requests that are answered, but that the connection keeps for an EXEC. */
  private long keptBytes;

  void add(Parsed request, long weight) {
    withSocket.add(new Entry(request, weight));
    bytes += weight;
  }

  /** The calls to pass on now: those before the first request that is for the socket itself. */
  List<Call> takeCalls() {
    if (withSocket.isEmpty()) {
      return List.of();
    }
    var calls = new ArrayList<Call>(withSocket.size());
    while (!withSocket.isEmpty() && withSocket.getFirst().request() instanceof Call call) {
      calls.add(call);
      withConnection.add(withSocket.removeFirst());
    }
    return List.copyOf(calls);
  }

  /** The oldest request if the connection is not the one to answer it, or else null. */
  Parsed socketsTurn() {
    return withConnection.isEmpty() && !withSocket.isEmpty()
        ? withSocket.getFirst().request()
        : null;
  }

  /** Notes the reply to the oldest request. */
  void answered(Reply reply) {
    Entry entry = (withConnection.isEmpty() ? withSocket : withConnection).removeFirst();
    bytes -= entry.bytes();
    if (reply.equals(Reply.QUEUED) || entry.request() instanceof Call.Watch) {
      keptBytes = Math.min(MAX_KEPT_BYTES, keptBytes + entry.bytes());
    } else if (entry.request() instanceof Call.Control control && releases(control, reply)) {
      keptBytes = 0;
    }
  }

  private static boolean releases(Call.Control control, Reply reply) {
    boolean misplaced = reply instanceof Reply.Problem(String text) && text.startsWith("ERR");
    return control != Call.Control.MULTI && !misplaced;
  }

  boolean isEmpty() {
    return withConnection.isEmpty() && withSocket.isEmpty();
  }

  boolean isFull() {
    return withConnection.size() + withSocket.size() >= MAX_REQUESTS || bytes >= MAX_BYTES;
  }

  long heldBytes() {
    return bytes + keptBytes;
  }
}
