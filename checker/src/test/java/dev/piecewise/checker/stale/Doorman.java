package dev.piecewise.checker.stale;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Piece;
import dev.piecewise.checker.Suite;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Require;
import java.util.List;

/** Has a package to itself, since a planted patch compiles its whole package. */
public record Doorman(String greeting, boolean fixed) implements Machine<Object>, Suite {
  private static final Interface<Object> DOOR = Interface.of("door", Object.class);

  public Doorman() {
    this("hello", true);
  }

  @Override
  public void start(Context context) {
    context.send(DOOR.at(0), greeting);
  }

  @Override
  public void receive(Object message, Context context) {
    Require.that(fixed, "it copes");
    context.mark("greeted");
  }

  @Override
  public List<Check> checks() {
    Piece door = Piece.real("doorman").bind(_ -> this, DOOR).start(DOOR.at(0));
    return List.of(Check.named("door").of(door).faults(Faults.reordering()));
  }
}
