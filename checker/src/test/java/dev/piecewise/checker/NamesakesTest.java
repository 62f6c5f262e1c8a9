package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.checker.plan.Argument;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamesakesTest {
  private static final Check PASSING = between(Idle::new, Idle::new);
  private static final Check FAILING = PASSING.invariant("never", _ -> false);

  @Test
  void aSuiteCannotListOneNameTwice() {
    Suite suite = () -> List.of(PASSING, FAILING);
    assertThatThrownBy(() -> CheckTests.of(suite)).isInstanceOf(CompositionError.class);
    assertThatThrownBy(() -> suite.find("test")).isInstanceOf(CompositionError.class);
  }

  @Test
  void aPlanCannotRestOnACheckWhoseNamesakeRuns() {
    Plan plan = Plan.named("plan").about(FAILING.subject()).by(FAILING);
    new Argument(plan)
        .verifyFor(List.of(between(Idle::new, Idle::new).invariant("never", _ -> false)));
    assertThatThrownBy(() -> new Argument(plan).verifyFor(List.of(PASSING)))
        .hasMessageContaining("is not the one that a suite lists");
  }
}
