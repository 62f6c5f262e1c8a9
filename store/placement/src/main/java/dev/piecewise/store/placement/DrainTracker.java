package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;

/** A drain is only a node's role. The planner does the work, and this notices its end. */
final class DrainTracker {
  private DrainTracker() {}

  static void endFinished(TopologyStore topologyStore) {
    Topology topology = topologyStore.draft();
    for (ChangeRecord changeRecord : topologyStore.open()) {
      if (changeRecord.change() instanceof TopologyChange.Drain(int node)) {
        if (topology.member(node).orElseThrow().role() == ClusterMember.Role.HOLDER) {
          topologyStore.end(changeRecord, new ChangeOutcome.RolledBack());
        } else if (topology.isRemoved(node) || !topology.hasReplicasOn(node)) {
          topologyStore.end(changeRecord, new ChangeOutcome.Done());
        }
      }
    }
  }
}
