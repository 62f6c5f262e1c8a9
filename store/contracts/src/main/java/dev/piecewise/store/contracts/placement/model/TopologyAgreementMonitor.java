package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.checker.Event;
import dev.piecewise.checker.Monitor;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.store.ShardMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All nodes tell one history: an epoch has one topology, which gives every slot one owner. And a
 * topology is never early: it gives a child its slots only once its parent has said that it has
 * them. A node that has been removed stays so, and is given no replica.
 */
public final class TopologyAgreementMonitor implements Monitor {
  private final TreeMap<Long, Topology> topologies = new TreeMap<>();
  private final TreeSet<Long> splitsDone = new TreeSet<>();

  /** The latest topology that any node has shown, or {@link Topology#NONE}. */
  public Topology latest() {
    return topologies.isEmpty() ? Topology.NONE : topologies.get(topologies.lastKey());
  }

  @Override
  public void observe(Event event) {
    switch (event) {
      case Event.Sent(_, Resharding.SplitDone done, _) -> splitsDone.add(done.epoch());
      case Event.Sent(_, Topology topology, _) -> judge(topology);
      default -> {}
    }
  }

  private void judge(Topology topology) {
    Topology before = topologies.put(topology.epoch(), topology);
    Require.that(before == null || before.equals(topology), "an epoch has one topology");
    if (before == null) {
      Optional.ofNullable(topologies.lowerEntry(topology.epoch()))
          .ifPresent(earlier -> judgeRemovals(earlier.getValue(), topology));
      Optional.ofNullable(topologies.higherEntry(topology.epoch()))
          .ifPresent(later -> judgeRemovals(topology, later.getValue()));
    }
    for (ShardMap.Range range : topology.map().ranges()) {
      Require.that(
          range.epoch() == ShardMap.FOUNDING || splitsDone.contains(range.epoch()),
          "a topology shows only splits that are done");
    }
  }

  private static void judgeRemovals(Topology earlier, Topology later) {
    for (ClusterMember clusterMember : earlier.members()) {
      if (earlier.isRemoved(clusterMember.id())) {
        Require.that(later.isRemoved(clusterMember.id()), "a removed node stays removed");
        Require.that(
            earlier.hasReplicasOn(clusterMember.id()) || !later.hasReplicasOn(clusterMember.id()),
            "a removed node is given no replica");
      }
    }
  }
}
