package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterMember.Presence;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;

/**
 * Takes dead nodes that hold nothing out of those that a {@link TopologySync} waits for, and puts
 * them back when they return.
 *
 * <p>An old disk may still call a node absent to which its shard has moved since. So a node that
 * returns gets no replica until every node of the directory has stored its return, and the
 * directory stays on nodes that were never absent. The old disk waits for all of those that it
 * knows. One may have joined since, and one may have forgotten, but the third tells of the return.
 */
final class AbsentNodeTracker {
  private AbsentNodeTracker() {}

  static void review(
      TopologyStore topologyStore,
      NodeLiveness nodeLiveness,
      PlacementSettings settings,
      Context context) {
    Topology topology = topologyStore.draft();
    List<Integer> witnesses =
        topology.remaining(topology.group(ReplicaGroup.DIRECTORY).orElseThrow().hosts());
    List<ClusterMember> holders =
        topology.members().stream()
            .filter(
                it ->
                    it.role() == ClusterMember.Role.HOLDER
                        || it.role() == ClusterMember.Role.DRAINED)
            .toList();
    for (ClusterMember clusterMember : holders) {
      if (clusterMember.presence() == Presence.ABSENT && nodeLiveness.isUp(clusterMember.id())) {
        topologyStore.putPresence(clusterMember, Presence.RETURNING);
      } else if (clusterMember.presence() == Presence.RETURNING
          && witnesses.stream()
              .allMatch(node -> nodeLiveness.isReady(node, clusterMember.epoch()))) {
        topologyStore.putPresence(clusterMember, Presence.RETURNED);
        context.mark("absent node returned");
      }
    }
    List<ClusterMember> dead =
        holders.stream()
            .filter(it -> nodeLiveness.isDead(it.id()) && !topology.hasReplicasOn(it.id()))
            .toList();
    // One silent node stops nobody, and each absence leaves the directory one node fewer to use.
    if (dead.size() < 2) {
      return;
    }
    int steady =
        new NodeLoads(topology, nodeLiveness::isUp, settings.replicas())
            .forGroup(ReplicaGroup.DIRECTORY)
            .free()
            .size();
    for (ClusterMember clusterMember : dead) {
      boolean isSpared =
          clusterMember.presence() != Presence.STEADY || steady >= 2 * settings.replicas();
      if (clusterMember.presence() != Presence.ABSENT && isSpared) {
        topologyStore.putPresence(clusterMember, Presence.ABSENT);
        context.mark("dead node taken for absent");
      }
    }
  }
}
