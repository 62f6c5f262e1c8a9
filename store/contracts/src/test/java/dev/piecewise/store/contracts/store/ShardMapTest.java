package dev.piecewise.store.contracts.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.shard.SlotRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardMapTest {
  private static final ShardMap FOUNDING = ShardMap.even(List.of(List.of(0), List.of(1)));

  @Test
  void theNewsOfSplitsAndMovesAddsUpToTheSameMapInAnyOrder() {
    var random = new Random(1);
    for (int history = 0; history < 200; history++) {
      var news = new ArrayList<ShardMap.Range>();
      var maps = new ArrayList<>(List.of(FOUNDING));
      for (int epoch = 1; epoch <= 12; epoch++) {
        news.add(change(maps.getLast(), epoch, random));
        maps.add(maps.getLast().with(news.getLast()));
        assertThat(maps.getLast().rangeOf(news.getLast().first())).isEqualTo(news.getLast());
      }
      ShardMap newest = maps.getLast();
      Collections.shuffle(news, random);
      Collections.shuffle(maps, random);

      ShardMap heard = FOUNDING;
      for (ShardMap.Range range : news) {
        heard = heard.with(range);
      }
      assertThat(heard).isEqualTo(newest);
      assertThat(maps.stream().reduce(ShardMap::with)).contains(newest);
      assertThat(news).allSatisfy(old -> assertThat(newest.with(old)).isSameAs(newest));
    }
  }

  @Test
  void aParentThatIsMovedDuringItsSplitDoesNotHideItsChild() {
    var child = new ShardMap.Owner(2, List.of(0), 1);
    var moved = new ShardMap.Owner(0, List.of(5), 2);

    ShardMap map =
        FOUNDING
            .with(new ShardMap.Range(0, 8191, moved, ShardMap.FOUNDING))
            .with(new ShardMap.Range(100, 8191, child, 1));

    assertThat(map.ownerOf(99)).isEqualTo(moved);
    assertThat(map.ownerOf(100)).isEqualTo(child);
  }

  private static ShardMap.Range change(ShardMap map, int epoch, Random random) {
    ShardMap.Range range = map.ranges().get(random.nextInt(map.ranges().size()));
    if (range.first() == range.last() || random.nextBoolean()) {
      var moved = new ShardMap.Owner(range.owner().shard(), List.of(epoch), epoch);
      return new ShardMap.Range(range.slots(), moved, range.epoch());
    }
    SlotRange upper = range.slots().from(random.nextInt(range.first(), range.last()) + 1);
    return new ShardMap.Range(upper, new ShardMap.Owner(1 + epoch, List.of(0), epoch), epoch);
  }
}
