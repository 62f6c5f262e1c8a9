package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.alice;
import static dev.piecewise.checker.Fixtures.bob;
import static dev.piecewise.checker.Fixtures.violationOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.machine.Ref;
import org.junit.jupiter.api.Test;

class GroupedMonitorTest {
  static final class Ledger implements Monitor {
    int deliveries;

    @Override
    public void observe(Event event) {
      deliveries += event instanceof Event.Delivered ? 1 : 0;
    }
  }

  @Test
  void anInvariantSeesTheMonitorOfEachGroup() {
    Piece both =
        alice(() -> new Greeter(1, 2)).and(bob(Idle::new)).watchedBy("ledger", Ledger::new);
    Check check =
        Check.named("test")
            .of(both.monitoredInGroups(2, Ref::node))
            .invariant(
                "one payment",
                view -> view.all(Ledger.class).stream().allMatch(it -> it.deliveries < 2))
            .search(Search.deep(Bounds.standard(), 100, 20));
    assertThat(violationOf(check, OPTIONS).promise()).isEqualTo("one payment");
  }
}
