package dev.piecewise.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.runner.Outcome.Verdict;
import dev.piecewise.runner.worker.Event;
import dev.piecewise.runner.worker.Event.Status;
import dev.piecewise.runner.worker.Found;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Case.Test first = PackerTest.test("m", "A", "first", false);
  private final Case.Test second = PackerTest.test("m", "A", "second", false);
  private final Ledger ledger = new Ledger(List.of(first, second), Set.of());

  private static List<Verdict> end(Ledger ledger, String id, boolean isTest, Status status) {
    return ledger.record(new Event(id, "label", isTest, status, 1, 1, ""), 0).stream()
        .map(Outcome::verdict)
        .toList();
  }

  @Test
  void aTestThatNeverEndsOrEndsTwiceOrWasNotListedFails() {
    assertThat(end(ledger, first.found().id(), true, Status.PASSED))
        .containsExactly(Verdict.PASSED);
    assertThat(end(ledger, first.found().id(), true, Status.PASSED))
        .containsExactly(Verdict.FAILED);
    assertThat(end(ledger, "[class:B]/[method:m]", true, Status.PASSED))
        .containsExactly(Verdict.FAILED);
    assertThat(end(ledger, "[class:A]", false, Status.PASSED)).isEmpty();
    assertThat(ledger.missing("")).extracting(Outcome::name).containsExactly(second.name());
  }

  @Test
  void aSkippedClassSkipsEachOfItsTests() {
    assertThat(end(ledger, "[class:A]", false, Status.SKIPPED))
        .containsExactly(Verdict.SKIPPED, Verdict.SKIPPED);
  }

  @Test
  void aClassThatFailsAfterItsTestsHavePassedIsAFailure() {
    end(ledger, first.found().id(), true, Status.PASSED);
    end(ledger, second.found().id(), true, Status.PASSED);
    assertThat(end(ledger, "[class:A]", false, Status.FAILED)).containsExactly(Verdict.FAILED);
  }

  @Test
  void casesThatWereNotListedCountUnderTheirMethod() {
    String id = first.found().id();
    assertThat(end(ledger, id + "/[case:#1]", true, Status.FAILED)).containsExactly(Verdict.FAILED);
    assertThat(end(ledger, id, false, Status.PASSED)).isEmpty();
  }

  @Test
  void aCaseOfASplitMethodMustBeTheOneThatWasListed() {
    var listed =
        new Case.Test(first.module(), new Found("[a]/[#1]", "A", "m", "other", false, false));
    assertThat(end(new Ledger(List.of(listed), Set.of("m/A.m")), "[a]/[#1]", true, Status.PASSED))
        .containsExactly(Verdict.FAILED);
  }
}
