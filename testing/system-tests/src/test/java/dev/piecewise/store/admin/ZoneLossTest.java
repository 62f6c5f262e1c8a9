package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.BEHIND;
import static dev.piecewise.store.admin.ReplicaCondition.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code status} says the loss of a zone would stop. Nodes 0 to 4 are in a, b, c, d and a. */
class ZoneLossTest {
  private static final List<Integer> SPREAD = List.of(0, 1, 2);

  @Test
  void aHealthyGroupNeedsOnlyAZoneThatHasMostOfIt() {
    assertThat(needed(List.of(), SPREAD, null)).isEmpty();
    assertThat(needed(List.of(), List.of(0, 1, 4), null)).containsExactly("a");
  }

  /** A shard that is being moved has no diagnosis. */
  @Test
  void aDeadNodeHasNoVote() {
    assertThat(needed(List.of(1), SPREAD, null)).containsExactly("a", "c");
    assertThat(needed(List.of(3), List.of(0, 1, 2, 3, 4), null)).containsExactly("a");
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"WELL", "BEHIND"})
  void norHasAReplicaThatRunsAndDoesNotCount(ReplicaCondition condition) {
    assertThat(needed(List.of(), SPREAD, withSecond(condition))).containsExactly("a", "c");
  }

  @Test
  void oneThatIsOnlyBehindHas() {
    assertThat(needed(List.of(), SPREAD, withSecond(BEHIND))).isEmpty();
  }

  @Test
  void aGroupThatHasStoppedNeedsAllItsZones() {
    assertThat(needed(List.of(0, 1), SPREAD, null)).containsExactly("a", "b", "c");
  }

  private static Diagnosis withSecond(ReplicaCondition condition) {
    return Diagnosis.ofDegraded(Map.of(0, WELL, 1, condition, 2, WELL), 3);
  }

  private static List<String> needed(List<Integer> dead, List<Integer> group, Diagnosis diagnosis) {
    List<Status.Node> nodes = IntStream.range(0, 5).mapToObj(id -> node(id, dead)).toList();
    var status = new Status(nodes, List.of(), null, group, null, null, null, null, 0, 0, 0, null);
    return Stream.of("a", "b", "c", "d")
        .filter(zone -> status.needsZone(zone, group, diagnosis))
        .toList();
  }

  private static Status.Node node(int id, List<Integer> dead) {
    Status.Life life = dead.contains(id) ? Status.Life.DOWN : Status.Life.UP;
    String zone = "abcda".substring(id, id + 1);
    return new Status.Node(
        id, null, null, null, null, null, life, 0, false, false, false, false, zone, null, false,
        null, false);
  }
}
