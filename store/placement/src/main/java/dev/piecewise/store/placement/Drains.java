package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Outcome;

/** A drain is only a node's role. The planner does the work, and this notices its end. */
final class Drains {
  private Drains() {}

  static void endFinished(Register register) {
    Chart chart = register.draft();
    for (Receipt receipt : register.open()) {
      if (receipt.change() instanceof Change.Drain(int node)) {
        if (chart.member(node).orElseThrow().role() == Member.Role.HOLDER) {
          register.end(receipt, new Outcome.RolledBack());
        } else if (chart.isRemoved(node) || !chart.hasReplicasOn(node)) {
          register.end(receipt, new Outcome.Done());
        }
      }
    }
  }
}
