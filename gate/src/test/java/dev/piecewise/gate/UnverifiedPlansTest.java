package dev.piecewise.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Suite;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnverifiedPlansTest {
  private record Team(List<Check> checks) implements Suite {
    @Override
    public List<Plan> plans() {
      return List.of(Plan.named("shop").by(checks));
    }
  }

  @Test
  void aPlanIsNamedWithTheCheckThatDoesNotRunByDefault() {
    var catalogue =
        new Catalogue(
            List.of(new Team(List.of(Check.named("till"), Check.named("safe").onRequest()))));

    assertThat(catalogue.plansBeyond(catalogue.select(List.of(), Check.Occasion.ALWAYS)))
        .containsExactly("The plan shop is not verified without safe. To run that too: check shop");
    assertThat(catalogue.plansBeyond(catalogue.select(List.of("shop"), Check.Occasion.ALWAYS)))
        .isEmpty();
  }
}
