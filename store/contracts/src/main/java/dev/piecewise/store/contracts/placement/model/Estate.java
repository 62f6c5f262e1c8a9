package dev.piecewise.store.contracts.placement.model;

import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Member;
import dev.piecewise.store.contracts.placement.Member.Role;
import dev.piecewise.store.contracts.placement.Outcome;
import dev.piecewise.store.contracts.placement.Outcome.Reason;
import dev.piecewise.store.contracts.shard.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/** What {@link PlacementModel} knows of the cluster: each shard's slots, and each node's role. */
final class Estate {
  private final int replicas;
  private final TreeMap<Integer, Span> slots = new TreeMap<>();
  private final TreeMap<Integer, Integer> parents = new TreeMap<>();
  private final List<Role> roles = new ArrayList<>();
  private final List<String> peers = new ArrayList<>();
  private final TreeSet<Integer> usedIds = new TreeSet<>();
  private final int founders;

  Estate(Chart chart, int replicas) {
    this.replicas = replicas;
    for (Group shard : chart.shards()) {
      slots.put(shard.id(), shard.share().orElseThrow().slots());
      parents.put(shard.id(), shard.share().orElseThrow().parent());
    }
    for (Member member : chart.members()) {
      roles.add(member.role());
      peers.add(member.addresses().peer());
    }
    chart.groups().forEach(group -> usedIds.add(group.id()));
    founders = Collections.frequency(parents.values(), Group.NO_PARENT);
  }

  int groupSize() {
    int holders = Collections.frequency(roles, Role.HOLDER);
    return Math.min(replicas, holders + Collections.frequency(roles, Role.DRAINED));
  }

  boolean isDrained(int node) {
    return roles.get(node) == Role.DRAINED;
  }

  /** The outcome of a change that is impossible, or that has been made before. */
  Optional<Outcome> foregone(Change change) {
    if (change instanceof Change.OfShard it
        && !slots.containsKey(it.shard())
        && (it.shard() != Group.DIRECTORY || it instanceof Change.Split)) {
      return refusal(Reason.NO_SUCH_SHARD, it.shard());
    }
    return switch (change) {
      case Change.Split split -> foregoneSplit(split);
      case Change.Move move -> foregoneMove(move.to());
      case Change.Drain(int node) -> foregoneRole(node, Role.DRAINED);
      case Change.Undrain(int node) -> foregoneRole(node, Role.HOLDER);
      case Change.Remove(int node) -> foregoneRemoval(node);
      case Change.DeclareLost _, Change.SplitAgain _ ->
          throw new UnexpectedInput("no promise spans a forced recovery");
      case Change.Unpin _, Change.Join _ -> Optional.empty();
    };
  }

  private Optional<Outcome> foregoneSplit(Change.Split split) {
    int at = slotOf(split);
    for (int shard : slots.keySet()) {
      if (split.at().isPresent()
          && parents.get(shard) == split.shard()
          && slots.get(shard).first() == at) {
        return Optional.of(new Outcome.Split(shard, at));
      }
    }
    return slots.get(split.shard()).canSplitAt(at)
        ? Optional.empty()
        : refusal(Reason.BAD_SLOT, at);
  }

  private Optional<Outcome> foregoneMove(List<Integer> to) {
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

  private Optional<Outcome> foregoneRole(int node, Role wanted) {
    if (node < 0 || node >= roles.size()) {
      return refusal(Reason.NO_SUCH_NODE, node);
    } else if (roles.get(node) == Role.REMOVED && wanted == Role.HOLDER) {
      return refusal(Reason.NODE_REMOVED, node);
    } else if (roles.get(node) == Role.REMOVED || roles.get(node) == Role.COORDINATOR_ONLY) {
      return Optional.of(new Outcome.Done());
    }
    boolean leavesTooFew =
        wanted == Role.DRAINED
            && !isDrained(node)
            && Collections.frequency(roles, Role.HOLDER) <= groupSize();
    return leavesTooFew ? refusal(Reason.TOO_FEW_NODES, groupSize()) : Optional.empty();
  }

  private Optional<Outcome> foregoneRemoval(int node) {
    if (node < 0 || node >= roles.size()) {
      return refusal(Reason.NO_SUCH_NODE, node);
    }
    return roles.get(node) == Role.HOLDER ? refusal(Reason.NOT_DRAINED, node) : Optional.empty();
  }

  /** The child's id is used up even if the split is rolled back. */
  Outcome plan(Change.Split split) {
    int child = split.shard();
    while (!usedIds.add(child)) {
      child += founders;
    }
    return new Outcome.Split(child, slotOf(split));
  }

  void divide(int parent, Outcome.Split split) {
    Span whole = slots.get(parent);
    slots.put(parent, whole.below(split.at()));
    slots.put(split.child(), whole.from(split.at()));
    parents.put(split.child(), parent);
  }

  Outcome assign(int node, Role role) {
    roles.set(node, role);
    return new Outcome.Done();
  }

  Outcome admit(Change.Join join) {
    int known = peers.lastIndexOf(join.addresses().peer());
    if (known < 0 || roles.get(known) == Role.REMOVED) {
      peers.add(join.addresses().peer());
      roles.add(join.holdsShards() ? Role.HOLDER : Role.COORDINATOR_ONLY);
    }
    return new Outcome.Joined(peers.lastIndexOf(join.addresses().peer()));
  }

  private int slotOf(Change.Split split) {
    Span span = slots.get(split.shard());
    return split.at().orElse((span.first() + span.last() + 1) / 2);
  }

  private static Optional<Outcome> refusal(Reason reason, int subject) {
    return Optional.of(new Outcome.Refused(reason, subject));
  }
}
