package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which shards are hot, and for how many average shards each counts. A weight follows the load of
 * the last minute or so, and changes only in large steps, so that noise moves no leader.
 */
final class ShardWeights {
  /** A shard is hot from this many times the mean load on. */
  private static final double HOT = 2;

  /** A weight changes once the load is this many times higher or lower. */
  private static final double STEP = 1.6;

  /** Any node can lead many shards that have fewer. */
  private static final int FEWEST_HOT_REQUESTS_PER_TICK = 200;

  /** Each tick forgets one part in this many. */
  private static final int MEMORY_TICKS = 30;

  /** By shard, its requests, with the older ones counting less. */
  private final TreeMap<Integer, Long> requests = new TreeMap<>();

  private final TreeMap<Integer, Integer> hot;

  /** Since the first report. */
  private int ticks;

  ShardWeights(Map<Integer, Integer> logged) {
    hot = new TreeMap<>(logged);
  }

  /** The weights above one, by shard. */
  Map<Integer, Integer> hot() {
    return hot;
  }

  void hear(DirectoryProtocol.LoadReport report) {
    report.shards().forEach(it -> requests.merge(it.shard(), it.requests(), Long::sum));
  }

  /** An idle cluster keeps its weights, for the load that it is likely to have again. */
  void tick(Topology topology, Context context) {
    ticks = requests.isEmpty() ? 0 : Math.min(ticks + 1, MEMORY_TICKS);
    if (ticks == MEMORY_TICKS && requests.values().stream().anyMatch(ShardWeights::isBusy)) {
      List<ReplicaGroup> shards = topology.shards();
      double mean = requests.values().stream().mapToDouble(it -> it).sum() / shards.size();
      shards.forEach(shard -> weigh(shard.id(), mean, context));
    }
    requests.replaceAll((_, count) -> count - Math.ceilDiv(count, MEMORY_TICKS));
    requests.values().removeIf(count -> count == 0);
  }

  private void weigh(int shard, double mean, Context context) {
    long count = requests.getOrDefault(shard, 0L);
    double load = count / mean;
    int weight = hot.getOrDefault(shard, 1);
    boolean hasRisen = isBusy(count) && load >= Math.max(HOT, weight * STEP);
    if (hasRisen || (weight > 1 && load <= weight / STEP)) {
      context.mark("shard weighed anew");
      hot.put(shard, (int) Math.round(load));
      hot.values().removeIf(it -> it <= 1);
    }
  }

  private static boolean isBusy(long count) {
    return count >= (long) FEWEST_HOT_REQUESTS_PER_TICK * MEMORY_TICKS;
  }
}
