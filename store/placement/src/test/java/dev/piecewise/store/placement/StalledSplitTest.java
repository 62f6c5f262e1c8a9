package dev.piecewise.store.placement;

import static dev.piecewise.store.placement.DrivenDirectory.REPAIR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.TopologyChange;
import dev.piecewise.store.contracts.shard.Resharding;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StalledSplitTest {
  private final DrivenDirectory directory = new DrivenDirectory(6, List.of(List.of(3, 4, 5)));
  private final long split = directory.ask(new TopologyChange.Split(0, Optional.empty()));

  @Test
  void oneDeadNodeCallsASplitOff() {
    directory.dead.add(5);
    directory.pass(2 * REPAIR_SECONDS);
    assertThat(directory.outcomeOf(split)).isEqualTo(new ChangeOutcome.RolledBack());
    assertThat(directory.hostsOf(0)).containsExactly(3, 4, 0);
  }

  @Test
  void aParentThatWaitsForItsChildIsRepaired() {
    directory.handedOver = true;
    directory.dead.add(5);
    directory.pass(2 * REPAIR_SECONDS);
    assertThat(directory.outcomeOf(split)).isNull();
    assertThat(directory.hostsOf(0)).containsExactly(3, 4, 0);
  }

  @Test
  void theEndOfASplitKeepsItsParentsJoiners() {
    directory.handedOver = true;
    directory.movesEnd = false;
    directory.dead.add(5);
    directory.pass(2 * REPAIR_SECONDS);
    directory.dead.clear();
    directory.pass(1);
    directory.hear(
        new Resharding.SplitDone(0, directory.topology().group(1).orElseThrow().epoch()));
    directory.pass(1);
    assertThat(directory.outcomeOf(split)).isInstanceOf(ChangeOutcome.Split.class);
    assertThat(directory.hostsOf(0)).containsExactly(3, 4, 5, 0);
  }
}
