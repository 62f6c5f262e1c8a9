package dev.piecewise.examples.twophase;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;

/** Listens to changes of stage. Refinement compares events, so this makes the stages visible. */
final class Observer implements Machine<Observer.Entered> {
  record Entered(int manager, Stage stage) {}

  private static final Ref<Entered> ADDRESS = Interface.of("observer", Entered.class).at(-1);

  static Piece piece() {
    return Piece.model("observer").bind(_ -> new Observer(), ADDRESS.face()).start(ADDRESS);
  }

  static void report(int manager, Stage stage, Context context) {
    context.send(ADDRESS, new Entered(manager, stage));
  }

  @Override
  public void receive(Entered message, Context context) {}
}
