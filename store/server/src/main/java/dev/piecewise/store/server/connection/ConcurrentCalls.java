package dev.piecewise.store.server.connection;

import dev.piecewise.machine.Require;
import dev.piecewise.store.server.resp.Reply;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The TXN calls that are under way together, and the replies that wait for earlier ones. */
final class ConcurrentCalls {
  private final TreeMap<Long, Reply> early = new TreeMap<>();

  /** The tags from {@code first} up to but not including {@code next} are not yet replied to. */
  private long first;

  private long next;

  long size() {
    return next - first;
  }

  /** Returns the tag for one more call. */
  long begin() {
    return next++;
  }

  /** Passes on every reply that this one was holding up, in the order of the calls. */
  void finish(long tag, Reply reply, Consumer<Reply> inOrder) {
    boolean open = tag >= first && tag < next && !early.containsKey(tag);
    Require.ofSender(open, "a request is answered once");
    for (Reply ready = tag == first ? reply : null; ready != null; ready = early.remove(++first)) {
      inOrder.accept(ready);
    }
    if (tag >= first) {
      early.put(tag, reply);
    } else if (first == next) {
      // Starting over makes idle connections alike, whatever they did before.
      first = 0;
      next = 0;
    }
  }
}
