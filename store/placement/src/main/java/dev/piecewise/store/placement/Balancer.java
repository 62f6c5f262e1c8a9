package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Finds one move that makes the spread better: over zones, then of replicas, then of hot leaders,
 * and then of all leaders. No kind of move undoes an earlier kind, so they come to an end. Nodes
 * then differ by one at most, as far as zones and hot shards allow.
 */
final class Balancer {
  /** One step of a chain: this shard's leader could give way to another of its members. */
  private record Step(ReplicaGroup shard, int heir) {}

  private Balancer() {}

  /** Takes a replica out of a zone that has another of its group, from the fullest such node. */
  static Optional<ReplicaGroup> zones(ReplicaGroup group, NodeLoads nodeLoads) {
    return group.members().reversed().stream()
        .filter(node -> nodeLoads.zoneMatesOf(node, othersIn(group, node)) > 0)
        .max(Comparator.comparing(nodeLoads::replicasOn))
        .flatMap(
            node -> spareFor(group, node, 1, nodeLoads).map(spare -> replace(group, node, spare)));
  }

  /** Takes a replica off this node, if its group's spread over zones does not suffer. */
  static Optional<ReplicaGroup> off(int node, ReplicaGroup group, NodeLoads nodeLoads) {
    return spareFor(group, node, 0, nodeLoads).map(spare -> replace(group, node, spare));
  }

  /** A node for a member's place, which shares a zone with at least so many fewer of the others. */
  private static Optional<Integer> spareFor(
      ReplicaGroup group, int node, int gain, NodeLoads nodeLoads) {
    List<Integer> others = othersIn(group, node);
    return nodeLoads
        .forReplicaOf(group)
        .spareBesides(group.members(), others)
        .filter(
            spare ->
                nodeLoads.zoneMatesOf(node, others) - nodeLoads.zoneMatesOf(spare, others) >= gain);
  }

  private static List<Integer> othersIn(ReplicaGroup group, int node) {
    return group.members().stream().filter(other -> other != node).toList();
  }

  private static ReplicaGroup replace(ReplicaGroup group, int node, int spare) {
    return group.aimedAt(group.members().stream().map(it -> it == node ? spare : it).toList());
  }

  /** Takes a replica across the widest gap, and with it the lead if that narrows a gap too. */
  static Optional<ReplicaGroup> replicas(List<ReplicaGroup> movable, NodeLoads nodeLoads) {
    ReplicaGroup best = null;
    int bestScore = 0;
    int fewest = nodeLoads.free().stream().mapToInt(nodeLoads::replicasOn).min().orElse(0);
    for (ReplicaGroup shard : movable) {
      for (int place = 0; place < shard.members().size(); place++) {
        int node = shard.members().get(place);
        // An even cluster seeks no spare at all.
        if (nodeLoads.replicasOn(node) - fewest <= 1) {
          continue;
        }
        int spare = spareFor(shard, node, 0, nodeLoads).orElse(node);
        int gap = nodeLoads.replicasOn(node) - nodeLoads.replicasOn(spare);
        boolean leadShouldGo = nodeLoads.leadersOn(node) - nodeLoads.leadersOn(spare) > 1;
        int score = 2 * gap + (leadShouldGo == (place == 0) ? 1 : 0);
        if (gap > 1 && score > bestScore) {
          best = replace(shard, node, spare);
          bestScore = score;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** Hands a hot shard's lead to the member with the least other hot load, if that has less. */
  static Optional<ReplicaGroup> hotLeader(
      ReplicaGroup shard,
      int weight,
      NodeLoads nodeLoads,
      BiPredicate<Integer, ReplicaGroup> mayLead) {
    int leader = shard.members().getFirst();
    return othersIn(shard, leader).stream()
        .filter(heir -> mayLead.test(heir, shard))
        .min(Comparator.comparing(nodeLoads::hotLeadersOn))
        .filter(heir -> nodeLoads.hotLeadersOn(heir) < nodeLoads.hotLeadersOn(leader) - weight)
        .map(heir -> handOver(shard, heir));
  }

  /**
   * A node that leads too much may share no shard with one that leads too little. So this looks for
   * the shortest chain of shards between two such, and takes its last step. The next chain is then
   * shorter.
   */
  static Optional<ReplicaGroup> leaders(
      List<ReplicaGroup> movable, NodeLoads nodeLoads, BiPredicate<Integer, ReplicaGroup> mayLead) {
    var ledBy = new TreeMap<Integer, List<ReplicaGroup>>();
    movable.forEach(
        shard ->
            ledBy.computeIfAbsent(shard.members().getFirst(), _ -> new ArrayList<>()).add(shard));
    return ledBy.keySet().stream()
        .map(nodeLoads::leadersOn)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(level -> lastStep(level, ledBy, nodeLoads, mayLead).stream())
        .findFirst()
        .map(step -> handOver(step.shard(), step.heir()));
  }

  private static Optional<Step> lastStep(
      int level,
      Map<Integer, List<ReplicaGroup>> ledBy,
      NodeLoads nodeLoads,
      BiPredicate<Integer, ReplicaGroup> mayLead) {
    var queue = new ArrayDeque<Integer>();
    ledBy.keySet().stream().filter(node -> nodeLoads.leadersOn(node) == level).forEach(queue::add);
    var seen = new TreeSet<>(queue);
    while (!queue.isEmpty()) {
      for (ReplicaGroup shard : ledBy.getOrDefault(queue.removeFirst(), List.of())) {
        for (int node : shard.members()) {
          if (!mayLead.test(node, shard)) {
            continue;
          }
          if (nodeLoads.leadersOn(node) < level - 1) {
            return Optional.of(new Step(shard, node));
          } else if (seen.add(node)) {
            queue.add(node);
          }
        }
      }
    }
    return Optional.empty();
  }

  static ReplicaGroup handOver(ReplicaGroup group, int heir) {
    var to = new ArrayList<>(group.members());
    Collections.swap(to, 0, to.indexOf(heir));
    return group.aimedAt(to);
  }
}
