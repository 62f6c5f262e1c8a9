package dev.piecewise.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  @Test
  void onlyAnOutcomeWithoutEffectThrowsTheExceptionThatSaysSo() {
    for (Outcome none : List.of(new Outcome.Expired(), new Outcome.Declined(0, List.of()))) {
      assertThatThrownBy(none::orThrow).isInstanceOf(PiecewiseException.class);
    }
    for (Outcome open : List.of(new Outcome.Unknown("INDOUBT"), new Outcome.Uncertain())) {
      assertThatThrownBy(open::orThrow)
          .isInstanceOf(UnknownOutcomeException.class)
          .isNotInstanceOf(PiecewiseException.class);
    }
  }
}
