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

/** Finds one move that makes the spread more even. There is none once nodes differ by one. */
final class Balancer {
  /** One step of a chain: this shard's leader could give way to another of its members. */
  private record Step(ReplicaGroup shard, int heir) {}

  private Balancer() {}

  /** Takes a replica across the widest gap, and with it the lead if that narrows a gap too. */
  static Optional<ReplicaGroup> replicas(List<ReplicaGroup> movable, NodeLoads nodeLoads) {
    ReplicaGroup best = null;
    int bestScore = 0;
    for (ReplicaGroup shard : movable) {
      int spare = nodeLoads.spareBesides(shard.members()).orElse(-1);
      for (int place = 0; spare >= 0 && place < shard.members().size(); place++) {
        int node = shard.members().get(place);
        int gap = nodeLoads.replicasOn(node) - nodeLoads.replicasOn(spare);
        boolean leadShouldGo = nodeLoads.leadersOn(node) - nodeLoads.leadersOn(spare) > 1;
        int score = 2 * gap + (leadShouldGo == (place == 0) ? 1 : 0);
        if (gap > 1 && score > bestScore) {
          var to = new ArrayList<>(shard.members());
          to.set(place, spare);
          best = shard.aimedAt(to);
          bestScore = score;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * A node that leads too much may share no shard with one that leads too little. So this looks for
   * the shortest chain of shards between two such, and takes its last step. The next chain is then
   * shorter.
   */
  static Optional<ReplicaGroup> leaders(List<ReplicaGroup> movable, NodeLoads nodeLoads) {
    var ledBy = new TreeMap<Integer, List<ReplicaGroup>>();
    movable.forEach(
        shard ->
            ledBy.computeIfAbsent(shard.members().getFirst(), _ -> new ArrayList<>()).add(shard));
    return ledBy.keySet().stream()
        .map(nodeLoads::leadersOn)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(level -> lastStep(level, ledBy, nodeLoads).stream())
        .findFirst()
        .map(Balancer::handOver);
  }

  private static Optional<Step> lastStep(
      int level, Map<Integer, List<ReplicaGroup>> ledBy, NodeLoads nodeLoads) {
    var queue = new ArrayDeque<Integer>();
    ledBy.keySet().stream().filter(node -> nodeLoads.leadersOn(node) == level).forEach(queue::add);
    var seen = new TreeSet<>(queue);
    while (!queue.isEmpty()) {
      for (ReplicaGroup shard : ledBy.getOrDefault(queue.removeFirst(), List.of())) {
        for (int node : shard.members()) {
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

  private static ReplicaGroup handOver(Step step) {
    var to = new ArrayList<>(step.shard().members());
    Collections.swap(to, 0, to.indexOf(step.heir()));
    return step.shard().aimedAt(to);
  }
}
