package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.LogDependency;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DependencyTableTest {
  @Test
  void itHoldsWhatASortedMapWould() {
    var random = new Random(1);
    for (int shards : new int[] {1, 2, 16, 5_000}) {
      var table = new DependencyTable();
      var map = new TreeMap<Integer, LogDependency>();
      for (int step = 0; step < 500; step++) {
        var next =
            new LogDependency(
                random.nextInt(shards), step, -step, random.nextInt(3), random.nextInt(99));
        assertThat(table.of(next.shard())).isEqualTo(Optional.ofNullable(map.get(next.shard())));
        table.merge(next);
        map.merge(next.shard(), next, LogDependency::orLater);
      }
      assertThat(table.all()).containsExactlyElementsOf(map.values());
    }
  }
}
