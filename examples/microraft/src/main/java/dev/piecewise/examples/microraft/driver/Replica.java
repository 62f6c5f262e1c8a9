package dev.piecewise.examples.microraft.driver;

import dev.piecewise.checker.drive.Linearizable.Effect;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;

/** One node's copy of the register. */
final class Replica implements StateMachine {
  private static final String NEW_TERM = "new term";

  private final Group group;
  private int value;

  Replica(Group group) {
    this.group = group;
  }

  @Override
  public Object runOperation(long index, Object operation) {
    if (!(operation instanceof Register.Read)) {
      group.run.note(() -> "apply at " + index + ": " + operation);
      group.noteApplied(index, operation);
    }
    if (operation instanceof Register.Operation known) {
      Effect<Integer> effect = Register.apply(value, known);
      value = effect.state();
      return effect.answer();
    }
    return null;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(value);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    value = (Integer) chunks.getFirst();
    group.run.mark("a snapshot is installed");
    group.run.note(() -> "install a snapshot at " + index + ": " + value);
  }

  @Override
  public Object getNewTermOperation() {
    return NEW_TERM;
  }
}
