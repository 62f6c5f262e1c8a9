package dev.piecewise.examples.twophase;

import dev.piecewise.checker.Piece;
import dev.piecewise.machine.Actions;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Spontaneous;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Lamport's TCommit: what any commit protocol must look like, with no messages and no coordinator.
 */
final class TransactionCommit implements Machine<Void>, Spontaneous {
  private static final Interface<Void> ALL_MANAGERS = Interface.of("all managers", Void.class);

  private final List<Stage> stages;
  private final boolean reporting;

  private TransactionCommit(int managers, boolean reporting) {
    stages = new ArrayList<>(Collections.nCopies(managers, Stage.WORKING));
    this.reporting = reporting;
  }

  static Piece piece(int managers, boolean reporting) {
    return Piece.model("TCommit")
        .bind(_ -> new TransactionCommit(managers, reporting), ALL_MANAGERS)
        .start(ALL_MANAGERS.at(0))
        .hide(ALL_MANAGERS);
  }

  @Override
  public void receive(Void message, Context context) {}

  @Override
  public void offer(Actions actions) {
    boolean canCommit = !stages.contains(Stage.WORKING) && !stages.contains(Stage.ABORTED);
    for (int manager = 1; manager <= stages.size(); manager++) {
      Stage stage = stages.get(manager - 1);
      if (stage == Stage.WORKING) {
        offer(actions, manager, Stage.PREPARED);
      }
      if (stage == Stage.PREPARED && canCommit) {
        offer(actions, manager, Stage.COMMITTED);
      }
      if ((stage == Stage.WORKING || stage == Stage.PREPARED)
          && !stages.contains(Stage.COMMITTED)) {
        offer(actions, manager, Stage.ABORTED);
      }
    }
  }

  private void offer(Actions actions, int manager, Stage next) {
    actions.will(
        "make " + manager + " " + next,
        context -> {
          stages.set(manager - 1, next);
          if (reporting) {
            Observer.report(manager, next, context);
          }
        });
  }
}
