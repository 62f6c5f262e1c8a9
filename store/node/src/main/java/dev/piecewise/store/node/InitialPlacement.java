package dev.piecewise.store.node;

import dev.piecewise.store.contracts.store.ShardMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a new cluster's shards go, unless it has {@link Copysets}. Nodes differ by at most one in
 * the replicas that they hold and in the shards that they lead, and a node shares its shards with
 * as many others as it can, so that its death burdens them all a little.
 */
public final class InitialPlacement {
  public static final int REPLICAS = 3;

  private InitialPlacement() {}

  static ShardMap spread(int shards, List<Integer> nodes) {
    return ShardMap.even(
        IntStream.range(0, shards).mapToObj(shard -> replicas(shard, shards, nodes)).toList());
  }

  /** The same over the zones of a {@link ZoneLayout}, which count for more than evenness. */
  static ShardMap spread(int shards, List<Integer> nodes, String zones) {
    return zones.equals(ZoneLayout.NONE)
        ? spread(shards, nodes)
        : ShardMap.even(overZones(shards, nodes, zones));
  }

  static List<Integer> directory(List<Integer> nodes, String zones) {
    return zones.equals(ZoneLayout.NONE)
        ? nodes.stream().limit(REPLICAS).toList()
        : overZones(1, nodes, zones).getFirst();
  }

  private static List<List<Integer>> overZones(int groups, List<Integer> nodes, String zones) {
    var placement = new ZonedPlacement(ZoneLayout.zonesIn(zones, nodes.size()), REPLICAS);
    return IntStream.range(0, groups)
        .mapToObj(_ -> placement.next().stream().map(nodes::get).toList())
        .toList();
  }

  /** Shards are dealt in rounds of one for each node, with followers at the round's distances. */
  private static List<Integer> replicas(int shard, int shards, List<Integer> nodes) {
    int count = nodes.size();
    int round = shard / count;
    int dealt = Math.min(count, shards - round * count);
    Stream<Integer> distances;
    if (count < REPLICAS) {
      distances = Stream.of(0, 1).limit(count);
    } else if (dealt == count) {
      distances = Stream.of(0, 1 + round % (count - 1), 1 + (round + 1) % (count - 1));
    } else {
      // A short last round lays its three copies end to end, or nearly so if they would meet.
      distances = Stream.of(0, dealt, 2 * dealt == count ? 1 : 2 * dealt);
    }
    return distances.map(distance -> nodes.get((shard + distance) % count)).toList();
  }
}
