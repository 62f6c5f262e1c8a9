package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/** How many replicas and leaders each node will have once the tasks in a topology are done. */
final class NodeLoads {
  private final Topology topology;
  private final int[] replicas;
  private final int[] leaders;
  private final int groupSize;

  /** The nodes that may take a replica, the emptiest first. */
  private final List<Integer> free;

  /** The directory's group is small and idle, so it weighs nothing. */
  NodeLoads(Topology topology, IntPredicate usable, int wantedReplicas) {
    this.topology = topology;
    int nodes = topology.members().size();
    replicas = new int[nodes];
    leaders = new int[nodes];
    for (ReplicaGroup replicaGroup : topology.groups()) {
      List<Integer> destination = replicaGroup.destination();
      if (replicaGroup.id() != ReplicaGroup.DIRECTORY && !destination.isEmpty()) {
        leaders[destination.getFirst()]++;
        for (int node : destination) {
          replicas[node]++;
        }
      }
    }
    long holders =
        topology.members().stream()
            .map(ClusterMember::role)
            .filter(role -> role == ClusterMember.Role.HOLDER || role == ClusterMember.Role.DRAINED)
            .count();
    groupSize = (int) Math.min(wantedReplicas, holders);
    free =
        topology.members().stream()
            .filter(
                clusterMember ->
                    clusterMember.role() == ClusterMember.Role.HOLDER
                        && usable.test(clusterMember.id()))
            .map(ClusterMember::id)
            .sorted(Comparator.comparing(node -> replicas[node]))
            .toList();
  }

  private NodeLoads(NodeLoads all, IntPredicate usable) {
    topology = all.topology;
    replicas = all.replicas;
    leaders = all.leaders;
    groupSize = all.groupSize;
    free = all.free.stream().filter(usable::test).toList();
  }

  /** The same loads, with fewer nodes free. */
  NodeLoads only(IntPredicate usable) {
    return new NodeLoads(this, usable);
  }

  /** How many members each group should have. */
  int groupSize() {
    return groupSize;
  }

  List<Integer> free() {
    return free;
  }

  int replicasOn(int node) {
    return replicas[node];
  }

  int leadersOn(int node) {
    return leaders[node];
  }

  /** The emptiest free node that is not one of these. */
  Optional<Integer> spareBesides(List<Integer> taken) {
    return free.stream().filter(node -> !taken.contains(node)).findFirst();
  }

  /**
   * These members without the removed ones, with a spare in the place of each that may not stay,
   * and then with as many more spares as there are, up to the size of a group. Empty if one that
   * may not stay cannot be replaced, or if no node is left.
   */
  Optional<List<Integer>> mend(List<Integer> listed, IntPredicate mayStay) {
    List<Integer> members = topology.remaining(listed);
    var taken = new ArrayList<>(members);
    var mended = new ArrayList<Integer>();
    for (int place = 0; place < Math.max(groupSize, members.size()); place++) {
      if (place < members.size() && mayStay.test(members.get(place))) {
        mended.add(members.get(place));
        continue;
      }
      Optional<Integer> spare = spareBesides(taken);
      if (spare.isEmpty() && place < members.size()) {
        return Optional.empty();
      }
      spare.ifPresent(taken::add);
      spare.ifPresent(mended::add);
    }
    return mended.isEmpty() ? Optional.empty() : Optional.of(List.copyOf(mended));
  }
}
