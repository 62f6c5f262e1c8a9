package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;
import dev.piecewise.store.contracts.placement.ClusterMember;
import dev.piecewise.store.contracts.placement.ClusterMember.Role;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.placement.UserList;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** What {@link PlacementModel} knows of the cluster: each shard's slots, and each node's role. */
final class ModelTopology {
  private final int replicas;
  private final TreeMap<Integer, SlotRange> slots = new TreeMap<>();
  private final TreeMap<Integer, Integer> parents = new TreeMap<>();
  private final List<Role> roles = new ArrayList<>();
  private final List<String> peers = new ArrayList<>();
  private final TreeSet<Integer> usedIds = new TreeSet<>();
  private final TreeSet<String> users = new TreeSet<>();
  private final TreeSet<String> guards = new TreeSet<>();
  private final int founders;

  ModelTopology(Topology topology, int replicas) {
    this.replicas = replicas;
    for (ReplicaGroup shard : topology.shards()) {
      slots.put(shard.id(), shard.share().orElseThrow().slots());
      parents.put(shard.id(), shard.share().orElseThrow().parent());
    }
    for (ClusterMember clusterMember : topology.members()) {
      roles.add(clusterMember.role());
      peers.add(clusterMember.addresses().peer());
    }
    topology.groups().forEach(replicaGroup -> usedIds.add(replicaGroup.id()));
    founders = Collections.frequency(parents.values(), ReplicaGroup.NO_PARENT);
  }

  int groupSize() {
    int holders = Collections.frequency(roles, Role.HOLDER);
    return Math.min(replicas, holders + Collections.frequency(roles, Role.DRAINED));
  }

  int nodes() {
    return roles.size();
  }

  boolean isDrained(int node) {
    return roles.get(node) == Role.DRAINED;
  }

  /** The outcome of a change that is impossible, or that has been made before. */
  Optional<ChangeOutcome> foregone(TopologyChange topologyChange) {
    if (topologyChange instanceof TopologyChange.OfShard it
        && !slots.containsKey(it.shard())
        && (it.shard() != ReplicaGroup.DIRECTORY || it instanceof TopologyChange.Split)) {
      return refusal(Reason.NO_SUCH_SHARD, it.shard());
    }
    return switch (topologyChange) {
      case TopologyChange.Split split -> foregoneSplit(split);
      case TopologyChange.Move move -> foregoneMove(move.to());
      case TopologyChange.Lead(_, int node) ->
          node < 0 || node >= roles.size() ? refusal(Reason.NO_SUCH_NODE, node) : Optional.empty();
      case TopologyChange.Drain(int node) -> foregoneRole(node, Role.DRAINED);
      case TopologyChange.Undrain(int node) -> foregoneRole(node, Role.HOLDER);
      case TopologyChange.Remove(int node) -> foregoneRemoval(node);
      case TopologyChange.DeclareLost _, TopologyChange.SplitAgain _ ->
          throw new UnexpectedInput("no promise spans a forced recovery");
      case TopologyChange.Unpin _, TopologyChange.Join _, TopologyChange.SetWitness _ ->
          Optional.empty();
      case TopologyChange.OfUsers _, TopologyChange.Fenced _ -> Optional.empty();
    };
  }

  private Optional<ChangeOutcome> foregoneSplit(TopologyChange.Split split) {
    int at = slotOf(split);
    for (int shard : slots.keySet()) {
      if (split.at().isPresent()
          && parents.get(shard) == split.shard()
          && slots.get(shard).first() == at) {
        return Optional.of(new ChangeOutcome.Split(shard, at));
      }
    }
    return slots.get(split.shard()).canSplitAt(at)
        ? Optional.empty()
        : refusal(Reason.BAD_SLOT, at);
  }

  private Optional<ChangeOutcome> foregoneMove(List<Integer> to) {
    for (int node : to) {
      if (node < 0 || node >= roles.size()) {
        return refusal(Reason.NO_SUCH_NODE, node);
      } else if (roles.get(node) == Role.REMOVED) {
        return refusal(Reason.NODE_REMOVED, node);
      } else if (roles.get(node) != Role.HOLDER) {
        return refusal(isDrained(node) ? Reason.NODE_DRAINED : Reason.HOLDS_NO_SHARDS, node);
      }
    }
    return to.size() == groupSize() && new TreeSet<>(to).size() == to.size()
        ? Optional.empty()
        : refusal(Reason.WRONG_COUNT, groupSize());
  }

  private Optional<ChangeOutcome> foregoneRole(int node, Role wanted) {
    if (node < 0 || node >= roles.size()) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (roles.get(node) == Role.REMOVED && wanted == Role.HOLDER) {
      return refusal(Reason.NODE_REMOVED, node);
    } else if (roles.get(node) == Role.REMOVED || roles.get(node) == Role.COORDINATOR_ONLY) {
      return Optional.of(new ChangeOutcome.Done());
    }
    boolean leavesTooFew =
        wanted == Role.DRAINED
            && !isDrained(node)
            && Collections.frequency(roles, Role.HOLDER) <= groupSize();
    return leavesTooFew ? refusal(Reason.TOO_FEW_NODES, groupSize()) : Optional.empty();
  }

  private Optional<ChangeOutcome> foregoneRemoval(int node) {
    if (node < 0 || node >= roles.size()) {
      return refusal(Reason.NO_SUCH_NODE, node);
    }
    return roles.get(node) == Role.HOLDER ? refusal(Reason.NOT_DRAINED, node) : Optional.empty();
  }

  /** The child's id is used up even if the split is rolled back. */
  ChangeOutcome plan(TopologyChange.Split split) {
    int child = split.shard();
    while (!usedIds.add(child)) {
      child += founders;
    }
    return new ChangeOutcome.Split(child, slotOf(split));
  }

  void divide(int parent, ChangeOutcome.Split split) {
    SlotRange whole = slots.get(parent);
    slots.put(parent, whole.below(split.at()));
    slots.put(split.child(), whole.from(split.at()));
    parents.put(split.child(), parent);
  }

  ChangeOutcome assign(int node, Role role) {
    roles.set(node, role);
    return new ChangeOutcome.Done();
  }

  ChangeOutcome admit(TopologyChange.Join join) {
    int known = peers.lastIndexOf(join.addresses().peer());
    if (known < 0 || roles.get(known) == Role.REMOVED) {
      peers.add(join.addresses().peer());
      roles.add(join.holdsShards() ? Role.HOLDER : Role.COORDINATOR_ONLY);
    }
    return new ChangeOutcome.Joined(peers.lastIndexOf(join.addresses().peer()));
  }

  ChangeOutcome change(TopologyChange.OfUsers change) {
    if (change instanceof TopologyChange.SetUser(String name, _)) {
      users.add(name);
      return new ChangeOutcome.Done();
    } else if (change instanceof TopologyChange.SetGuard(String pattern, boolean guarded)) {
      if (!guarded) {
        guards.remove(pattern);
      } else if (guards.size() < UserList.MOST_GUARDS || guards.contains(pattern)) {
        guards.add(pattern);
      } else {
        return new ChangeOutcome.Refused(
            ChangeOutcome.Reason.TOO_MANY_GUARDS, UserList.MOST_GUARDS);
      }
      return new ChangeOutcome.Done();
    }
    int before = users.size();
    change.names().forEach(users::remove);
    return new ChangeOutcome.UsersDeleted(before - users.size());
  }

  private int slotOf(TopologyChange.Split split) {
    SlotRange slotRange = slots.get(split.shard());
    return split.at().orElse((slotRange.first() + slotRange.last() + 1) / 2);
  }

  private static Optional<ChangeOutcome> refusal(Reason reason, int subject) {
    return Optional.of(new ChangeOutcome.Refused(reason, subject));
  }
}
