package dev.piecewise.store.contracts.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.log.Departure;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Whom a restart waits for, at each stage and aim of a move. */
class StagedMoveTest {
  private ReplicaGroup group =
      new ReplicaGroup(0, 0, Optional.empty(), List.of(0, 1, 2), 0, false, Optional.empty());

  @Test
  void newcomersAreElectorsFromTheirOrderUntilTheMoveEnds() {
    aimAt(0, 3, 4);
    assertThat(group.electors()).containsExactly(0, 1, 2);

    order();
    assertThat(group.electors()).containsExactly(0, 1, 2, 3, 4);

    aimAt(0, 1, 5);
    assertThat(group.electors()).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void aDepartureLastsUntilAnOrderNamesItsNodeAgain() {
    aimAt(0, 3, 4);
    order();
    aimAt(0, 1, 5);
    assertThat(group.departures()).containsExactly(new Departure(1, 2), new Departure(2, 2));

    order();
    assertThat(group.departures())
        .containsExactly(new Departure(2, 2), new Departure(3, 4), new Departure(4, 4));
  }

  @Test
  void theWayBackFromACopyNeedsNone() {
    aimAt(0, 3, 4);
    aimAt(1, 0, 2);

    assertThat(group.isCopying()).isFalse();
    assertThat(group.electors()).containsExactly(0, 1, 2);
  }

  @Test
  void aMoveFromBeforeTheUpgradeKeepsAllItsElectors() {
    group = group.aimedAt(List.of(0, 3, 4));
    aimAt(0, 1, 5);

    assertThat(group.isCopying()).isFalse();
    assertThat(group.electors()).containsExactly(0, 1, 2, 3, 4, 5);
  }

  private void aimAt(Integer... nodes) {
    long next = group.epoch() + 1;
    group = group.aimedAt(List.of(nodes)).stagedAfter(group, next).inEpoch(next);
  }

  private void order() {
    assertThat(group.isCopying()).isTrue();
    group = group.orderedFrom(group.epoch() + 1).inEpoch(group.epoch() + 1);
  }
}
