package dev.piecewise.store.proof;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.replication.Replica;
import dev.piecewise.store.replication.checks.DurabilityInvariants;
import dev.piecewise.store.table.checks.TableStates;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * What one real log has had applied. The checks of the log and the table learn that from a driver
 * or a model. With this the control can have their invariants too.
 */
final class AppliedLog implements Monitor {
  private final String name;
  private final List<Integer> nodes;
  private final List<Object> commands = new ArrayList<>();

  /** For each node, how many commands there were when its disk was last damaged. */
  private final TreeMap<Integer, Integer> owed = new TreeMap<>();

  AppliedLog(String name, List<Integer> nodes) {
    this.name = name;
    this.nodes = nodes;
  }

  static boolean disksAreAsClaimed(View view) {
    return view.all(AppliedLog.class).stream()
        .allMatch(log -> log.nodes.stream().allMatch(node -> log.isAsClaimed(node, view)));
  }

  static boolean noRowIsBehind(View view) {
    return view.all(AppliedLog.class).stream()
        .allMatch(log -> TableStates.noRowIsBehind(view, log.name, log.nodes, log.commands));
  }

  private boolean isAsClaimed(int node, View view) {
    Replica replica = view.at(Log.REPLICA.at(node, name), Replica.class);
    if (replica == null || !replica.hasStarted()) {
      return true;
    }
    var status = replica.status();
    return DurabilityInvariants.isSynced(view, name, status)
        && (!status.trusted() || status.stored() >= owed.getOrDefault(node, 0));
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Sent(_, Log.Apply(long position, Object command), _)
        && position == commands.size() + 1) {
      commands.add(command);
    } else if (event instanceof Event.Crashed(int node, Crash crash) && crash.damagesDisk()) {
      owed.put(node, commands.size());
    }
  }
}
