package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;

/** Keeps the log's one assumption: a second disk is damaged only once the first is repaired. */
final class Repairs implements Monitor {
  private int lastDamaged = Log.NOBODY;

  /** A replica is repaired when it says so, so one that says so too early is found out. */
  static boolean areDone(View view) {
    int node = view.only(Repairs.class).lastDamaged;
    return node == Log.NOBODY || States.any(view, each -> each.node() == node && each.trusted());
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Crashed(int node, Crash crash) && crash.damagesDisk()) {
      lastDamaged = node;
    }
  }
}
