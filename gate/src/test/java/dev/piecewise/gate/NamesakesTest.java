package dev.piecewise.gate;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Suite;
import java.util.List;
import org.junit.jupiter.api.Test;

class NamesakesTest {
  @Test
  void twoSuitesCannotListOneName() {
    Suite ours = () -> List.of(Check.named("safety"));
    Suite theirs = () -> List.of(Check.named("safety"));
    assertThatThrownBy(() -> new Catalogue(List.of(ours, theirs)))
        .isInstanceOf(CompositionError.class)
        .hasMessageContaining("Two checks are called safety");
  }
}
