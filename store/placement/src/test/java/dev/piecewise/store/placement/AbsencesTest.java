package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.Change;
import dev.piecewise.store.contracts.placement.Group;
import dev.piecewise.store.contracts.placement.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsencesTest {
  private final DrivenDirectory directory = afterTwoDeathsAmong(8);

  @Test
  void aRestartDoesNotWaitForNodesThatDiedAndHoldNothing() {
    assertThat(awaitedByNodeZero(directory)).containsExactly(1, 2, 5, 6, 7);
  }

  @Test
  void theyAreAwaitedIfTheDirectoryCouldNotDoWithoutThem() {
    assertThat(awaitedByNodeZero(afterTwoDeathsAmong(7))).contains(3, 4);
  }

  @Test
  void aNodeThatReturnsGetsAShardOnlyOnceTheDirectorysNodesKnowOfIt() {
    var move = new Change.Move(0, List.of(3, 5, 6));
    directory.stuckAt.put(2, directory.chart().epoch());
    directory.dead.clear();
    directory.pass(5);
    assertThat(awaitedByNodeZero(directory)).contains(3, 4);
    assertThat(directory.outcomeOf(directory.ask(move)))
        .isEqualTo(new Outcome.Refused(Outcome.Reason.NODE_DOWN, 3));

    directory.stuckAt.clear();
    directory.pass(2);
    assertThat(directory.outcomeOf(directory.ask(move))).isEqualTo(new Outcome.Done());
  }

  @Test
  void theDirectoryNeverGoesToANodeThatWasAbsent() {
    directory.dead.clear();
    directory.pass(5);
    directory.ask(new Change.Drain(3));
    directory.ask(new Change.Undrain(3));
    assertThat(directory.outcomeOf(directory.ask(new Change.Move(-1, List.of(0, 1, 3)))))
        .isEqualTo(new Outcome.Refused(Outcome.Reason.WAS_ABSENT, 3));

    directory.dead.add(2);
    directory.pass(2 * REPAIR_SECONDS);
    assertThat(directory.hostsOf(Group.DIRECTORY)).hasSize(3).doesNotContain(2, 3, 4);
  }

  private static DrivenDirectory afterTwoDeathsAmong(int nodes) {
    var directory = new DrivenDirectory(nodes, List.of(List.of(0, 1, 3), List.of(0, 1, 4)));
    directory.dead.addAll(List.of(3, 4));
    directory.pass(2 * REPAIR_SECONDS);
    return directory;
  }

  private static List<Integer> awaitedByNodeZero(DrivenDirectory directory) {
    return new TopologySync(directory.chart(), 0, 0, true).awaited(directory.chart());
  }
}
