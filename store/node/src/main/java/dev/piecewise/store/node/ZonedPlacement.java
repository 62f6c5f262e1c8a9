package dev.piecewise.store.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Deals a new cluster's shards to nodes in zones. Each replica goes to a zone that has the fewest
 * of its shard, and there to the emptiest node. Every start works the founding topology out again,
 * so the result must never change.
 */
final class ZonedPlacement {
  private final int groupSize;
  private final int[] zones;
  private final int[] replicas;
  private final int[] leaders;
  private final Map<Integer, Integer> nodesInZone = new HashMap<>();
  private final Map<Integer, Integer> replicasInZone = new HashMap<>();

  /** By node, how many shards it shares with each other. */
  private final int[][] shared;

  /** Nodes are named by their places in {@code zones}. */
  ZonedPlacement(int[] zones, int groupSize) {
    this.groupSize = groupSize;
    this.zones = zones;
    replicas = new int[zones.length];
    leaders = new int[zones.length];
    shared = new int[zones.length][zones.length];
    Arrays.stream(zones).forEach(zone -> nodesInZone.merge(zone, 1, Integer::sum));
  }

  /** The members of the next group, with its leader first. */
  List<Integer> next() {
    var members = new ArrayList<Integer>();
    Comparator<Integer> best =
        Comparator.<Integer>comparingInt(
                node -> sum(members, other -> zones[other] == zones[node] ? 1 : 0))
            .thenComparingInt(node -> replicas[node])
            .thenComparingInt(node -> -roomInZoneOf(node))
            .thenComparingInt(node -> members.isEmpty() ? leaders[node] : -leaders[node])
            .thenComparingInt(node -> sum(members, other -> shared[node][other]));
    while (members.size() < groupSize) {
      members.add(
          IntStream.range(0, zones.length)
              .boxed()
              .filter(node -> !members.contains(node))
              .min(best)
              .orElseThrow());
    }
    for (int node : members) {
      replicas[node]++;
      replicasInZone.merge(zones[node], 1, Integer::sum);
      members.forEach(other -> shared[node][other]++);
    }
    members.sort(Comparator.comparingInt(node -> leaders[node]));
    leaders[members.getFirst()]++;
    return members;
  }

  /** The zone with most nodes left to fill goes first, or the last shards would find only those. */
  private int roomInZoneOf(int node) {
    return (replicas[node] + 1) * nodesInZone.get(zones[node])
        - replicasInZone.getOrDefault(zones[node], 0);
  }

  private static int sum(List<Integer> members, ToIntFunction<Integer> term) {
    int sum = 0;
    for (int member : members) {
      sum += term.applyAsInt(member);
    }
    return sum;
  }
}
