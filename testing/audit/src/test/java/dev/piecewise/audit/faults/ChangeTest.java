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
  void aStatusFromNoNodeGetsAMoveToNodesThatAreLeft() {
    assertThat(moves("unavailable", HOLDERS)).containsOnly("move 0 --to 1,2,3");
  }

  @Test
  void soDoesOneFromNodesThatHaveNoMap() {
    assertThat(moves("unavailable", List.of())).containsOnly("move 0 --to 1,2,3");
  }

  @Test
  void soDoesOneThatLacksANodeWhichMayKnowBetter() {
    assertThat(moves("degraded", List.of(3))).containsOnly("move 0 --to 1,2,3");
  }

  @Test
  void aShardThatServesIsTakenAtItsWordIfEveryNodeAnswers() {
    assertThat(moves("degraded", List.of())).contains("move 0 --to 0,1,3");
  }

  private static List<String> moves(String state, List<Integer> down) {
    List<Status.Node> nodes =
        HOLDERS.stream()
            .map(id -> new Status.Node(id, "", "", "", down.contains(id) ? "down" : "up", false))
            .toList();
    var shard = new Status.Shard(0, List.of(List.of(0, 9)), List.of(0, 1, 2), null, state);
    var status = new Status(nodes, List.of(shard), null, HOLDERS, 0);
    return IntStream.range(0, 20)
        .mapToObj(seed -> new FaultRandom(new SplittableRandom(seed)))
        .map(faultRandom -> Change.move(null, status, 0, HOLDERS, faultRandom).toString())
        .toList();
  }
}
