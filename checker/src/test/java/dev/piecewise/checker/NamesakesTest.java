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
  private static final Check FAILING = holding(false);

  private static Check holding(boolean holds) {
    return between(Idle::new, Idle::new).invariant("it", _ -> holds);
  }

  @Test
  void aSuiteCannotListOneNameTwice() {
    Suite suite = () -> List.of(PASSING, FAILING);
    assertThatThrownBy(() -> CheckTests.of(suite)).isInstanceOf(CompositionError.class);
    assertThatThrownBy(() -> suite.find("test")).isInstanceOf(CompositionError.class);
  }

  @Test
  void aPlanCannotRestOnACheckWhoseNamesakeRuns() {
    Plan plan = Plan.named("plan").about(FAILING.subject()).by(FAILING);
    new Argument(plan).verifyFor(List.of(holding(false)));
    for (Check other : List.of(PASSING, PASSING.invariant("it", _ -> true), holding(true))) {
      assertThatThrownBy(() -> new Argument(plan).verifyFor(List.of(other)))
          .hasMessageContaining("is not the one that a suite lists");
    }
  }
}
