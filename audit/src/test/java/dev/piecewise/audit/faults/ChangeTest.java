package dev.piecewise.audit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.operator.Status;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Moves of a shard that the status shows on node 0, which has been removed. */
class ChangeTest {
  private static final List<Integer> HOLDERS = List.of(1, 2, 3);

  @Test
  void aStatusFromNoNodeIsPassedOver() {
    assertThat(misses("unavailable", HOLDERS)).isPositive();
  }

  @Test
  void soIsOneFromNodesThatHaveNoMap() {
    assertThat(misses("unavailable", List.of())).isPositive();
  }

  @Test
  void soIsOneThatLacksANodeWhichMayKnowBetter() {
    assertThat(misses("degraded", List.of(3))).isPositive();
  }

  @Test
  void aShardThatServesIsNotPassedOverIfEveryNodeAnswers() {
    assertThat(misses("degraded", List.of())).isZero();
  }

  private static long misses(String state, List<Integer> down) {
    List<Status.Node> nodes =
        HOLDERS.stream()
            .map(id -> new Status.Node(id, "", "", "", down.contains(id) ? "down" : "up", false))
            .toList();
    var shard = new Status.Shard(0, List.of(List.of(0, 9)), List.of(0, 1, 2), null, state);
    var status = new Status(nodes, List.of(shard), null, HOLDERS, 0);
    return IntStream.range(0, 20).filter(seed -> misses(status, seed)).count();
  }

  private static boolean misses(Status status, int seed) {
    try {
      Change.move(null, status, 0, HOLDERS, new Dice(new SplittableRandom(seed)));
      return false;
    } catch (Miss _) {
      return true;
    }
  }
}
