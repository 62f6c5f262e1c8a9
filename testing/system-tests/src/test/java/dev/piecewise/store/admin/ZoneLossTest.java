package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.ReplicaCondition.BEHIND;
import static dev.piecewise.store.admin.ReplicaCondition.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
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

  private final Map<Integer, List<Status.BrokenLink>> links = new HashMap<>();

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

  /** B2158. The link between nodes 0 and 1 is broken, and node 2 relays. */
  @Test
  void theOnlyRelayIsNeeded() {
    links.put(0, List.of(new Status.BrokenLink(1, 2)));

    assertThat(needed(List.of(3, 4), SPREAD, null)).containsExactly("c");
    assertThat(status(List.of(3, 4)).isOnlyRelay(2)).isTrue();
    assertThat(needed(List.of(4), SPREAD, null)).isEmpty();
    assertThat(status(List.of(4)).isOnlyRelay(2)).isFalse();
  }

  private static Diagnosis withSecond(ReplicaCondition condition) {
    return Diagnosis.ofDegraded(Map.of(0, WELL, 1, condition, 2, WELL), 3);
  }

  private List<String> needed(List<Integer> dead, List<Integer> group, Diagnosis diagnosis) {
    return Stream.of("a", "b", "c", "d")
        .filter(zone -> status(dead).needsZone(zone, group, diagnosis))
        .toList();
  }

  private Status status(List<Integer> dead) {
    List<Status.Node> nodes = IntStream.range(0, 5).mapToObj(id -> node(id, dead)).toList();
    return new Status(nodes, List.of(), null, null, null, null, null, null, 0, 0, 0, null);
  }

  private Status.Node node(int id, List<Integer> dead) {
    Status.Life life = dead.contains(id) ? Status.Life.DOWN : Status.Life.UP;
    String zone = "abcda".substring(id, id + 1);
    return new Status.Node(
        id,
        null,
        null,
        null,
        null,
        null,
        life,
        0,
        false,
        false,
        false,
        false,
        zone,
        null,
        false,
        links.get(id),
        false);
  }
}
