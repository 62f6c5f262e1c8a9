package dev.piecewise.simulator.store;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.model.LogSafetyMonitor;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.model.SafeRetirementMonitor;
import dev.piecewise.store.contracts.placement.model.TopologyAgreementMonitor;
import dev.piecewise.store.contracts.shard.model.VoteAgreementMonitor;
import dev.piecewise.store.contracts.store.model.StableOutcomeMonitor;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.SingleLeaderMonitor;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Those of the checks' monitors whose cost for an event does not grow with the run. */
final class StoreMonitors implements Monitor {
  private final List<Monitor> ofCluster;

  /** By the group's name. */
  private final Map<String, List<Monitor>> ofGroups = new TreeMap<>();

  StoreMonitors(Topology founding) {
    ofCluster =
        List.of(
            new VoteAgreementMonitor(),
            new StableOutcomeMonitor(false),
            new TopologyAgreementMonitor(),
            new SafeRetirementMonitor(founding));
  }

  @Override
  public void observe(Event event) {
    show(ofCluster, event);
    switch (event) {
      case Event.Sent(Ref<?> to, Object message, _) -> showToGroup(to, message, event);
      case Event.Delivered(Ref<?> to, Object message) -> showToGroup(to, message, event);
      case Event.Crashed _ -> ofGroups.values().forEach(monitors -> show(monitors, event));
      case Event.Created _ -> {}
    }
  }

  private void showToGroup(Ref<?> to, Object message, Event event) {
    if (message instanceof Log.Request
        || message instanceof Log.Notice
        || message instanceof Table.Request
        || message instanceof Table.Reply) {
      show(
          ofGroups.computeIfAbsent(
              to.name(), _ -> List.of(new LogSafetyMonitor(), new SingleLeaderMonitor())),
          event);
    }
  }

  private static void show(List<Monitor> monitors, Event event) {
    monitors.forEach(monitor -> monitor.observe(event));
  }
}
