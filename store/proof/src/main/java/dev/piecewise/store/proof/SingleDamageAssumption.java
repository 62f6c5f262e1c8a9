package dev.piecewise.store.proof;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.checker.View;
import dev.piecewise.machine.Crash;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.replication.Replica;

/** Keeps the service's assumption that a disk is damaged only once the last one is repaired. */
final class SingleDamageAssumption implements Monitor {
  private int lastDamaged = Log.NOBODY;

  /** Every shard's replica on the last damaged node counts towards a majority again. */
  static boolean areDone(View view, ShardMap map) {
    int node = view.only(SingleDamageAssumption.class).lastDamaged;
    return map.owners().stream()
        .filter(owner -> owner.nodes().contains(node))
        .allMatch(owner -> counts(node, owner.name(), view));
  }

  /** The same where groups come and go, by the latest topology. */
  static boolean areDone(View view, Topology topology) {
    int node = view.only(SingleDamageAssumption.class).lastDamaged;
    return (node == Log.NOBODY || !topology.equals(Topology.NONE))
        && topology.groups().stream()
            .filter(replicaGroup -> replicaGroup.hosts().contains(node))
            .allMatch(replicaGroup -> counts(node, ReplicaGroup.nameOf(replicaGroup.id()), view));
  }

  private static boolean counts(int node, String name, View view) {
    Replica replica = view.at(Log.REPLICA.at(node, name), Replica.class);
    return replica != null && replica.hasStarted() && replica.status().trusted();
  }

  @Override
  public void observe(Event event) {
    if (event instanceof Event.Crashed(int node, Crash crash) && crash.damagesDisk()) {
      lastDamaged = node;
    }
  }
}
