package dev.piecewise.store.node;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Deals a new cluster's shards to few sets of nodes, so that few combinations of failures stop one
 * (Cidon et al., "Copysets", 2013). The nodes form a ring, and each set is a run of neighbours.
 * With three replicas a node so shares its shards with four others, which share its leads if it
 * dies.
 *
 * <p>Every start works the founding topology out again, so the result must never change.
 *
 * @param zones see {@link ZoneLayout}
 */
record Copysets(List<Integer> nodes, String zones, int replicas) {
  /** Below this, a node's neighbours are most of the cluster anyway. */
  private static final int FEWEST_NODES = 9;

  /** With few shards for a node, any dealing makes few sets. */
  static boolean help(int shards, int nodes) {
    return nodes >= FEWEST_NODES && shards > 2 * nodes;
  }

  /** The members of each group, with its leader first. Zones count for more than copysets. */
  List<List<Integer>> deal(int groups) {
    if (zones.equals(ZoneLayout.NONE)) {
      return around(nodes, groups);
    }
    int[] zoneOf = ZoneLayout.zonesIn(zones, nodes.size());
    Collection<List<Integer>> byZone =
        IntStream.range(0, nodes.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    place -> zoneOf[place],
                    TreeMap::new,
                    Collectors.mapping(nodes::get, Collectors.toList())))
            .values();
    if (byZone.stream().map(List::size).distinct().count() > 1) {
      var placement = new ZonedPlacement(zoneOf, replicas);
      return IntStream.range(0, groups)
          .mapToObj(_ -> placement.next().stream().map(nodes::get).toList())
          .toList();
    }
    var ring = new ArrayList<Integer>();
    for (int turn = 0; ring.size() < nodes.size(); turn++) {
      for (List<Integer> zone : byZone) {
        ring.add(zone.get(turn));
      }
    }
    return around(ring, groups);
  }

  private List<List<Integer>> around(List<Integer> ring, int groups) {
    return IntStream.range(0, groups).mapToObj(group -> membersOf(group, ring)).toList();
  }

  /**
   * Runs are laid end to end, so that nodes stay even however many are dealt. Each round takes
   * every run once. Rounds differ in who leads a run, and in who is next.
   */
  private List<Integer> membersOf(int group, List<Integer> ring) {
    int count = ring.size();
    int round = group / count;
    int laid = group % count * replicas;
    int first = count % replicas == 0 ? laid + laid / count : laid;
    var members = new ArrayList<Integer>();
    for (int place = 0; place < replicas; place++) {
      members.add(ring.get((first + (round + place) % replicas) % count));
    }
    if (round / replicas % 2 == 1) {
      Collections.reverse(members.subList(1, replicas));
    }
    return List.copyOf(members);
  }
}
