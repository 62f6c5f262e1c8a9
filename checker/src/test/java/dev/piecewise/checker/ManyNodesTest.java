package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.ALICE;
import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Crash;
import org.junit.jupiter.api.Test;

class ManyNodesTest {
  @Test
  void theFirstAndThe65thNodeCanBothBeLost() {
    var keepers = Piece.real("keepers").bind(_ -> new Idle(), ALICE);
    for (int node = 0; node <= Long.SIZE; node++) {
      keepers = keepers.start(ALICE.at(node));
    }
    Check check =
        Check.named("keepers")
            .of(keepers)
            .faults(Faults.reordering().crashing(Crash.FOR_GOOD))
            .search(Search.exhaustive(Bounds.standard().crashes(2)))
            .invariant(
                "a copy is left",
                view ->
                    view.at(ALICE.at(0), Idle.class) != null
                        || view.at(ALICE.at(Long.SIZE), Idle.class) != null);

    assertThat(violationOf(check, OPTIONS).promise()).isEqualTo("a copy is left");
  }
}
