package dev.piecewise.checker.coverage;

import dev.piecewise.checker.HandlerListener;
import dev.piecewise.checker.module.PrimitivePiece;
import dev.piecewise.machine.Machine;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What the real machines of one check have taken, sent and marked. Thread-safe. */
public final class CoverageHits implements HandlerListener {
  /** The ways in which a piece can meet a kind of thing. */
  public enum Verb {
    TAKES("message handlers"),
    WAKES_FOR("reminder handlers"),
    SENDS("messages sent"),
    MARKS("marks");

    final String things;

    Verb(String things) {
      this.things = things;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /**
   * @param kind the name of a class, that of an enum and its constant, or a mark
   */
  public record Item(String piece, Verb verb, String kind) {
    public String toLine() {
      return String.join("\t", piece, verb.name(), kind).replaceAll("\\R", " ");
    }

    public static Item ofLine(String line) {
      String[] parts = line.split("\t", 3);
      return new Item(parts[0], Verb.valueOf(parts[1]), parts[2]);
    }
  }

  private record Notes(
      Set<Object> taken, Set<Object> sent, Set<Object> reminders, Set<Object> marks) {
    Notes() {
      this(
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet());
    }
  }

  private final Map<String, Notes> byPiece = new ConcurrentHashMap<>();

  /** This runs for every step of a search, so once a kind is known it only reads. */
  @Override
  public void handled(
      PrimitivePiece primitivePiece, Class<?> machine, Object message, Effects effects) {
    if (primitivePiece.model() || machine == Machine.class) {
      return;
    }
    Notes notes = byPiece.get(primitivePiece.name());
    notes =
        notes != null ? notes : byPiece.computeIfAbsent(primitivePiece.name(), _ -> new Notes());
    if (message != null) {
      note(notes.taken, kindOf(message));
    }
    if (effects.reminder() != null) {
      note(notes.reminders, kindOf(effects.reminder()));
    }
    Set<Object> sent = notes.sent;
    effects.forEachSent(each -> note(sent, kindOf(each)));
    for (String mark : effects.marks()) {
      note(notes.marks, mark);
    }
  }

  private static Object kindOf(Object value) {
    return value instanceof Enum<?> ? value : value.getClass();
  }

  private static void note(Set<Object> known, Object kind) {
    if (!known.contains(kind)) {
      known.add(kind);
    }
  }

  public Set<Item> items() {
    var items = new HashSet<Item>();
    byPiece.forEach(
        (piece, notes) ->
            Map.of(
                    Verb.TAKES,
                    notes.taken,
                    Verb.SENDS,
                    notes.sent,
                    Verb.WAKES_FOR,
                    notes.reminders,
                    Verb.MARKS,
                    notes.marks)
                .forEach(
                    (verb, kinds) ->
                        kinds.forEach(kind -> items.add(new Item(piece, verb, nameOf(kind))))));
    return items;
  }

  static String nameOf(Object kind) {
    return switch (kind) {
      case Class<?> type -> type.getName();
      case Enum<?> constant -> constant.getDeclaringClass().getName() + "$" + constant.name();
      default -> kind.toString();
    };
  }
}
