package dev.piecewise.checker.traps;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A machine whose messages are words, and whose whole behaviour fits in a test. */
public final class Toy implements Machine<String>, Spontaneous {
  public static final String START = "start";
  public static final Interface<String> A = Interface.of("a", String.class);
  public static final Interface<String> B = Interface.of("b", String.class);
  public static final Interface<String> C = Interface.of("c", String.class);

  public interface Reaction {
    void to(Toy toy, Context context);
  }

  /** Every message and reminder so far, the current one included. */
  public final List<String> heard = new ArrayList<>();

  /** For whatever else a test needs to remember. */
  Object kept;

  private final Map<String, Reaction> reactions;
  private final List<Consumer<Context>> owed = new ArrayList<>();

  Toy(Map<String, Reaction> reactions) {
    this.reactions = reactions;
  }

  public static Piece real(String name, Ref<String> address, Map<String, Reaction> reactions) {
    return Piece.real(name).bind(_ -> new Toy(reactions), address.face()).start(address);
  }

  public static Piece model(String name, Ref<String> address, Map<String, Reaction> reactions) {
    return Piece.model(name).bind(_ -> new Toy(reactions), address.face()).start(address);
  }

  /** Sends some words in one step. */
  public static Reaction says(Ref<String> to, String... words) {
    List<String> all = List.of(words);
    return (_, context) -> all.forEach(word -> context.send(to, word));
  }

  /** Sends some words, each in a spontaneous step of its own. */
  public static Reaction saysLater(Ref<String> to, String... words) {
    List<String> all = List.of(words);
    return (toy, _) -> all.forEach(word -> toy.owed.add(context -> context.send(to, word)));
  }

  @Override
  public void start(Context context) {
    react(START, context);
  }

  @Override
  public void receive(String word, Context context) {
    heard.add(word);
    react(word, context);
  }

  @Override
  public void remind(Object reminder, Context context) {
    receive(reminder.toString(), context);
  }

  @Override
  public void offer(Actions actions) {
    if (!owed.isEmpty()) {
      actions.will("go on", context -> owed.removeFirst().accept(context));
    }
  }

  private void react(String word, Context context) {
    if (reactions.containsKey(word)) {
      reactions.get(word).to(this, context);
    }
  }
}
