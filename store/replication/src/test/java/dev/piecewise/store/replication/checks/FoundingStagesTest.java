package dev.piecewise.store.replication.checks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.Search;
import org.junit.jupiter.api.Test;

class FoundingStagesTest {
  /** Nothing promises that a log is founded without a heartbeat, so no check may insist on it. */
  @Test
  void theWayToEveryStartMayUseATimer() {
    for (Check check : DuplicateIdChecks.all()) {
      for (Search search = check.search();
          search instanceof Search.Staged staged;
          search = staged.finder()) {
        assertThat(staged.finder().bounds().most(Bounds.Limit.TIMERS))
            .as(check.name())
            .isPositive();
      }
    }
  }
}
