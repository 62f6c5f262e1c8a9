package dev.piecewise.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Log;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement's monitors excuse a replica that was told of a doubt, so it must count as lost. */
class DiskInDoubtTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final DrivenGroup group = new DrivenGroup();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneDoesNotStopAnElection(int doubted) {
    restartAllDoubting(List.of(doubted));

    assertServes();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoDoUntilOneIsCleared(int doubted) {
    restartAllDoubting(List.of(doubted, (doubted + 1) % ALL.size()));
    assertThat(ALL).noneMatch(id -> group.node(id).status().elected());

    group.node(doubted).take(new Log.DiskInDoubt(false));
    group.run();

    assertServes();
  }

  private void restartAllDoubting(List<Integer> doubted) {
    group.node(0).propose("before", 1);
    ALL.forEach(id -> group.node(id).cutOff = true);
    ALL.forEach(id -> group.node(id).boot());
    doubted.forEach(id -> group.node(id).take(new Log.DiskInDoubt(true)));
    ALL.forEach(id -> group.node(id).cutOff = false);
    group.run();
  }

  private void assertServes() {
    DrivenGroup.Node leader = group.leader().orElseThrow();
    leader.propose("after", 1);
    assertThat(leader.applied).containsExactly("before", "after");
  }
}
