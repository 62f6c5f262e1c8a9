package dev.piecewise.checker.drift;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.value.Values;
import dev.piecewise.machine.Ref;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Notes the kinds of thing that a piece does: each kind of message that it sends, and on local
 * links, where order counts, each kind that follows another. It promises nothing.
 */
final class Behaviours implements Monitor {
  /** A monitor is copied with its state, so what it notes has to be kept outside it. */
  private static final Map<Long, Map<Behaviour, String>> NOTEBOOKS = new ConcurrentHashMap<>();

  private static final AtomicLong NEXT_NOTEBOOK = new AtomicLong();
  private static final String START = "a start";
  private static final String CRASH = "a crash";

  /**
   * @param after what the same link carried before, or empty for the kind as such
   */
  record Behaviour(String kind, String after) {}

  /** What the runs of some pieces have done, with an example of each. Thread-safe. */
  static final class Notebook implements AutoCloseable {
    final Map<Behaviour, String> examples = new ConcurrentHashMap<>();
    private final long number = NEXT_NOTEBOOK.getAndIncrement();

    Notebook() {
      NOTEBOOKS.put(number, examples);
    }

    Piece watching(Piece piece) {
      return piece.watchedBy("its behaviours", () -> new Behaviours(number));
    }

    @Override
    public void close() {
      NOTEBOOKS.remove(number);
    }
  }

  private final long notebook;
  private final Map<Ref<?>, String> lastSentTo = new HashMap<>();

  private Behaviours(long notebook) {
    this.notebook = notebook;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(Ref<?> to, Object message, Ref<?> localSender)) {
      String kind = Values.variantOf(message);
      note(new Behaviour(kind, ""), message);
      if (localSender != null) {
        note(
            new Behaviour(kind, Objects.requireNonNullElse(lastSentTo.put(to, kind), START)),
            message);
      }
    } else if (event instanceof Event.Crashed(int node, _)) {
      lastSentTo.replaceAll((to, kind) -> to.node() == node ? CRASH : kind);
    }
  }

  private void note(Behaviour behaviour, Object message) {
    Map<Behaviour, String> examples = NOTEBOOKS.get(notebook);
    if (examples != null && !examples.containsKey(behaviour)) {
      examples.put(behaviour, Values.render(message));
    }
  }
}
