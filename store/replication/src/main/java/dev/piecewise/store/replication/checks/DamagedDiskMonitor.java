package dev.piecewise.store.replication.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import java.util.TreeMap;

/** Remembers which disks were damaged, and what each had to get back. */
final class DamagedDiskMonitor implements Monitor {
  private final TreeMap<Integer, Long> appliedWhenDamaged = new TreeMap<>();
  private long applied;
  private int lastDamaged = Log.NOBODY;

  /**
   * The log's one assumption is that a second disk is damaged only once this holds. A replica is
   * repaired when it says so, so one that says so too early is found out.
   */
  static boolean areDone(View view) {
    int node = view.only(DamagedDiskMonitor.class).lastDamaged;
    return node == Log.NOBODY
        || RaftStates.any(view, each -> each.node() == node && each.trusted());
  }

  boolean wasDamaged(int node) {
    return appliedWhenDamaged.containsKey(node);
  }

  /** The highest position that any client had applied when a node's disk was last damaged. */
  long owedBy(int node) {
    return appliedWhenDamaged.getOrDefault(node, 0L);
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Delivered(_, Log.Apply(long position, _))) {
      applied = Math.max(applied, position);
    } else if (event instanceof Event.Crashed(int node, Crash crash) && crash.damagesDisk()) {
      lastDamaged = node;
      appliedWhenDamaged.put(node, applied);
    }
  }
}
