package dev.piecewise.store.placement.checks;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.ReplicaLifecycle;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.DirectoryProtocol;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The two halves of what a host's {@code ready} promises the directory. Breaking either erases a
 * needed replica only after two more moves, which is more than a search can be trusted to find.
 */
public final class NodeReadinessMonitor implements Monitor {
  /** For each node, the highest epoch that any of its starts has been ready for. */
  private final TreeMap<Integer, Long> promised = new TreeMap<>();

  private final TreeMap<Integer, Topology> topologies = new TreeMap<>();

  /** For each node, the groups that it is erasing. */
  private final TreeMap<Integer, TreeSet<Integer>> erasing = new TreeMap<>();

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(Ref<?> to, Topology topology, _) -> topologies.put(to.node(), topology);
      case Event.Sent(Ref<?> to, ReplicaLifecycle.Leave _, _) -> {
        long epoch = topologies.get(to.node()).epoch();
        Require.that(
            epoch >= promised.getOrDefault(to.node(), epoch),
            "a host never erases on an older topology than it has been ready for");
        erasingOn(to.node()).add(ReplicaGroup.idOf(to.name()));
      }
      case Event.Delivered(Ref<?> to, ReplicaLifecycle.Left(int group)) ->
          erasingOn(to.node()).remove(group);
      case Event.Sent(_, DirectoryProtocol.Heartbeat heartbeat, _) -> reported(heartbeat);
      case Event.Crashed(int node, _) -> erasing.remove(node);
      default -> {}
    }
  }

  private void reported(DirectoryProtocol.Heartbeat heartbeat) {
    int node = heartbeat.node();
    long ready = heartbeat.ready();
    Require.that(
        heartbeat.unsure().isPresent() || heartbeat.known() >= promised.getOrDefault(node, ready),
        "a host is never sure of an older topology than it has been ready for");
    promised.merge(node, ready, Math::max);
    for (int id : erasingOn(node)) {
      ReplicaGroup replicaGroup = topologies.get(node).group(id).orElseThrow();
      Require.that(
          !replicaGroup.hosts().contains(node) || ready < replicaGroup.epoch(),
          "a host is not ready for a replica that it is still erasing");
    }
  }

  private Set<Integer> erasingOn(int node) {
    return erasing.computeIfAbsent(node, _ -> new TreeSet<>());
  }
}
