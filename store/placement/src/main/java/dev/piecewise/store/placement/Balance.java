package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.Group;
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
final class Balance {
  /** One step of a chain: this shard's leader could give way to another of its members. */
  private record Step(Group shard, int heir) {}

  private Balance() {}

  /** Takes a replica across the widest gap, and with it the lead if that narrows a gap too. */
  static Optional<Group> replicas(List<Group> movable, Loads loads) {
    Group best = null;
    int bestScore = 0;
    for (Group shard : movable) {
      int spare = loads.spareBesides(shard.members()).orElse(-1);
      for (int place = 0; spare >= 0 && place < shard.members().size(); place++) {
        int node = shard.members().get(place);
        int gap = loads.replicasOn(node) - loads.replicasOn(spare);
        boolean leadShouldGo = loads.leadersOn(node) - loads.leadersOn(spare) > 1;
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
  static Optional<Group> leaders(List<Group> movable, Loads loads) {
    var ledBy = new TreeMap<Integer, List<Group>>();
    movable.forEach(
        shard ->
            ledBy.computeIfAbsent(shard.members().getFirst(), _ -> new ArrayList<>()).add(shard));
    return ledBy.keySet().stream()
        .map(loads::leadersOn)
        .distinct()
        .sorted(Comparator.reverseOrder())
        .flatMap(level -> lastStep(level, ledBy, loads).stream())
        .findFirst()
        .map(Balance::handOver);
  }

  private static Optional<Step> lastStep(int level, Map<Integer, List<Group>> ledBy, Loads loads) {
    var queue = new ArrayDeque<Integer>();
    ledBy.keySet().stream().filter(node -> loads.leadersOn(node) == level).forEach(queue::add);
    var seen = new TreeSet<>(queue);
    while (!queue.isEmpty()) {
      for (Group shard : ledBy.getOrDefault(queue.removeFirst(), List.of())) {
        for (int node : shard.members()) {
          if (loads.leadersOn(node) < level - 1) {
            return Optional.of(new Step(shard, node));
          } else if (seen.add(node)) {
            queue.add(node);
          }
        }
      }
    }
    return Optional.empty();
  }

  private static Group handOver(Step step) {
    var to = new ArrayList<>(step.shard().members());
    Collections.swap(to, 0, to.indexOf(step.heir()));
    return step.shard().aimedAt(to);
  }
}
