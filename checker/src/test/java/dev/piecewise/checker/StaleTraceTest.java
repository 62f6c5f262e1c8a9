package dev.piecewise.checker;

import static dev.piecewise.checker.Fixtures.OPTIONS;
import static dev.piecewise.checker.Fixtures.between;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Fixtures.Greeter;
import dev.piecewise.checker.Fixtures.Idle;
import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleTraceTest {
  @Test
  void aTraceOfWhichNoStepIsPossibleGuardsNothing(@TempDir Path folder) {
    between(() -> new Greeter(1), Idle::new)
        .invariant("it is quiet", view -> view.inFlight() == 0)
        .run(OPTIONS.traces(folder));
    Suite changed = () -> List.of(between(Idle::new, Idle::new));
    DynamicTest replay = CheckTests.staysFixed(changed, folder).toList().getFirst();

    assertThatThrownBy(replay.getExecutable()::execute)
        .hasMessageContaining("no step of the trace");
  }
}
