package dev.piecewise.examples.tickets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.junit.CheckTests;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class TicketChecksTest {
  private static final Options OPTIONS = Options.standard().traces(Path.of("target", "traces"));

  @TestFactory
  Stream<DynamicTest> theCircularPlanAndItsChecksHold() {
    return CheckTests.of(new TicketChecks());
  }

  @Test
  void soDoesTheWhole() {
    CheckTests.assertPasses(
        Check.named("whole")
            .of(TicketChecks.OFFICE.and(TicketChecks.CUSTOMERS))
            .faults(Faults.reordering()),
        OPTIONS);
  }

  @Test
  void halfOfTheCircleProvesNothing() {
    Plan half =
        Plan.named("half")
            .about(TicketChecks.OFFICE, TicketChecks.CUSTOMERS)
            .by(TicketChecks.OFFICE_REFINES);
    assertThatThrownBy(half::verify)
        .hasMessageContaining("the model customer model is used, but no check refines it");
  }

  @Test
  void hastyClerksIssueATicketTwice() {
    assertThat(TicketChecks.HASTY_CLERKS.run(OPTIONS).violation().orElseThrow().headline())
        .isEqualTo("monitor: no ticket is issued twice");
  }

  @Test
  void theStrictModelSaysWhatItWouldHaveAllowed() {
    Violation violation = TicketChecks.STRICT_MODEL.run(OPTIONS).violation().orElseThrow();
    assertThat(violation.kind()).isEqualTo(Violation.Kind.REFINEMENT);
    assertThat(violation.detail())
        .containsSubsequence("Ticket(number=2)", "It allows there", "Ticket(number=1)");
  }
}
