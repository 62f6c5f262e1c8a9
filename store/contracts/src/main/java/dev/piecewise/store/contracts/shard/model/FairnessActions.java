package dev.piecewise.store.contracts.shard.model;

import dev.piecewise.machine.Actions;
import dev.piecewise.machine.ModelContext;
import java.util.function.Consumer;

/** Offers the steps that are a duty at some times, and merely allowed at others. */
final class FairnessActions {
  private FairnessActions() {}

  /** A step that will be taken if it is {@code owed}, and is otherwise a mishap. */
  static void willIf(boolean owed, Actions actions, String name, Consumer<ModelContext> step) {
    if (owed) {
      actions.will(name, step);
    } else {
      actions.mishap(name, step);
    }
  }
}
