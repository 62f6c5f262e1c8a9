package dev.piecewise.store.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.Chart;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.placement.checks.Sites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BalanceTest {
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
      Loads loads = balanced(Sites.of(old + joined, List.of(0), places).founding(), 6 * shards);
      assertThat(spread(loads, loads::replicasOn)).isLessThanOrEqualTo(1);
      assertThat(spread(loads, loads::leadersOn)).isLessThanOrEqualTo(1);
    }
  }

  private static Loads balanced(Chart start, int mostMoves) {
    Chart chart = start;
    for (int moves = 0; moves <= mostMoves; moves++) {
      var loads = new Loads(chart, _ -> true, 3);
      List<Group> shards = chart.shards();
      Optional<Group> move =
          Balance.replicas(shards, loads).or(() -> Balance.leaders(shards, loads));
      if (move.isEmpty()) {
        return loads;
      }
      Group moved = move.get().settledOn(move.get().destination(), false);
      chart = chart.with(new Chart(chart.epoch() + 1, List.of(), List.of(moved)));
    }
    throw new AssertionError("the balancer does not come to rest");
  }

  private static int spread(Loads loads, Function<Integer, Integer> load) {
    var all = loads.free().stream().mapToInt(load::apply).summaryStatistics();
    return all.getMax() - all.getMin();
  }
}
