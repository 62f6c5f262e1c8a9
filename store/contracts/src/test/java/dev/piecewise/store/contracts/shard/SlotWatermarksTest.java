package dev.piecewise.store.contracts.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.ops.Slots;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The model forgets by the same marks as the participant, so no check would see them go wrong. */
class SlotWatermarksTest {
  private static final int[] EDGES = {0, 1, 2, 100, 101, 8_000, Slots.COUNT - 2, Slots.COUNT - 1};

  private final Random random = new Random(1);

  @Test
  void theyAgreeWithOneNumberForEachSlot() {
    var marks = new SlotWatermarks();
    long[] plain = new long[Slots.COUNT];
    for (int step = 0; step < 500; step++) {
      SlotRange raised = span();
      long mark = random.nextLong(step + 1);
      marks.raise(raised, mark);
      IntStream.rangeClosed(raised.first(), raised.last())
          .forEach(slot -> plain[slot] = Math.max(plain[slot], mark));

      SlotRange asked = span();
      assertThat(marks.leastIn(asked)).isEqualTo(least(plain, asked::contains));
      assertThat(marks.leastOutside(asked)).isEqualTo(least(plain, it -> !asked.contains(it)));
    }
  }

  private SlotRange span() {
    int one = EDGES[random.nextInt(EDGES.length)];
    int other = EDGES[random.nextInt(EDGES.length)];
    return new SlotRange(Math.min(one, other), Math.max(one, other));
  }

  private static long least(long[] marks, IntPredicate among) {
    return IntStream.range(0, Slots.COUNT)
        .filter(among)
        .mapToLong(slot -> marks[slot])
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
