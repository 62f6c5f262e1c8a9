package dev.piecewise.examples.twophase;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.View;
import dev.piecewise.examples.twophase.TwoPhase.ResourceManager;
import java.util.ArrayList;
import java.util.List;

/** Checks whose numbers of states are known from other tools. */
public final class TwoPhaseChecks implements Suite {
  public static final int MOST_MANAGERS = 11;
  private static final int USUAL_MANAGERS = 3;

  @Override
  public List<Check> checks() {
    var checks = new ArrayList<Check>();
    for (int managers = 1; managers <= MOST_MANAGERS; managers++) {
      for (Check check : List.of(consistent(managers), refinesTransactionCommit(managers))) {
        checks.add(managers == USUAL_MANAGERS ? check : check.onRequest());
      }
    }
    checks.add(transactionCommit());
    return checks;
  }

  /** Has 6^N + 4^N + 2^N states. */
  public static Check consistent(int managers) {
    return Check.named("examples.two-phase." + managers)
        .of(TwoPhase.piece(managers, false))
        .faults(Faults.sticky())
        .invariant("no manager commits while another aborts", TwoPhaseChecks::isConsistent)
        .reachesMark(Stage.COMMITTED.name(), Stage.ABORTED.name());
  }

  public static Check refinesTransactionCommit(int managers) {
    return Check.named("examples.two-phase-refines-tcommit." + managers)
        .of(TwoPhase.piece(managers, true))
        .refines(TransactionCommit.piece(managers, true))
        .within(Observer.piece())
        .faults(Faults.sticky())
        .reachesMark(Stage.COMMITTED.name(), Stage.ABORTED.name());
  }

  /** Has 34 states. */
  static Check transactionCommit() {
    return Check.named("examples.tcommit")
        .of(TransactionCommit.piece(USUAL_MANAGERS, false))
        .faults(Faults.sticky())
        .onRequest();
  }

  private static boolean isConsistent(View view) {
    boolean committed = false;
    boolean aborted = false;
    for (ResourceManager manager : view.all(ResourceManager.class)) {
      committed |= manager.stage == Stage.COMMITTED;
      aborted |= manager.stage == Stage.ABORTED;
    }
    return !(committed && aborted);
  }
}
