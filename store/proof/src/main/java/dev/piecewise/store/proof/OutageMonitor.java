package dev.piecewise.store.proof;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import java.util.TreeSet;

/** Whether any node that has crashed has come back. */
final class OutageMonitor implements Monitor {
  private final TreeSet<Integer> crashed = new TreeSet<>();
  private boolean isOver;

  static boolean noNodeIsBack(View view) {
    return !view.only(OutageMonitor.class).isOver;
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Crashed(int node, _)) {
      crashed.add(node);
    } else if (event instanceof Event.Created(var machine)) {
      isOver |= crashed.contains(machine.node());
    }
  }
}
