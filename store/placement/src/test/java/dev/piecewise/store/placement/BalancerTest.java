package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ReplicaGroup;
import dev.piecewise.store.contracts.placement.Topology;
import dev.piecewise.store.placement.checks.PlacementScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BalancerTest {
  private static final int LAYOUTS = 20;

  /** Shards lie at random on the old nodes, and the balancer moves until it finds nothing to do. */
  @ParameterizedTest
  @CsvSource({"3,1,16", "3,2,10", "5,0,7", "12,4,64", "40,8,16", "20,20,100"})
  void nodesEndWithinOneOfEachOther(int old, int joined, int shards) {
    var random = new Random(1);
    for (int layout = 0; layout < LAYOUTS; layout++) {
      var places = new ArrayList<List<Integer>>();
      for (int shard = 0; shard < shards; shard++) {
        places.add(random.ints(0, old).distinct().limit(3).boxed().toList());
      }
      NodeLoads nodeLoads =
          balanced(PlacementScenario.of(old + joined, List.of(0), places).founding(), 6 * shards);
      assertThat(spread(nodeLoads, nodeLoads::replicasOn)).isLessThanOrEqualTo(1);
      assertThat(spread(nodeLoads, nodeLoads::leadersOn)).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void ofEquallyFullNodesInALargeClusterLeadersAndTheDirectorysGetAReplicaLast() {
    List<List<Integer>> places =
        IntStream.range(0, 8).mapToObj(it -> List.of(it, it + 8, it + 16)).toList();
    Topology topology = PlacementScenario.of(24, List.of(0, 8, 16), places).founding();

    assertThat(new NodeLoads(topology, _ -> true, 3).free())
        .startsWith(9)
        .endsWith(8, 16, 1, 2, 3, 4, 5, 6, 7, 0);
  }

  private static NodeLoads balanced(Topology start, int mostMoves) {
    Topology topology = start;
    for (int moves = 0; moves <= mostMoves; moves++) {
      var nodeLoads = new NodeLoads(topology, _ -> true, 3);
      List<ReplicaGroup> shards = topology.shards();
      Optional<ReplicaGroup> move =
          Balancer.replicas(shards, nodeLoads)
              .or(() -> Balancer.leaders(shards, nodeLoads, (_, _) -> true));
      if (move.isEmpty()) {
        return nodeLoads;
      }
      ReplicaGroup moved = move.get().settledOn(move.get().destination(), false);
      topology = topology.with(new Topology(topology.epoch() + 1, List.of(), List.of(moved)));
    }
    throw new AssertionError("the balancer does not come to rest");
  }

  private static int spread(NodeLoads nodeLoads, Function<Integer, Integer> load) {
    var all = nodeLoads.free().stream().mapToInt(load::apply).summaryStatistics();
    return all.getMax() - all.getMin();
  }
}
