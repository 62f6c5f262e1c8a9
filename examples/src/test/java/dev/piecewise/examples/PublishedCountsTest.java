package dev.piecewise.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.examples.ring.ChangRoberts;
import dev.piecewise.examples.twophase.TwoPhaseChecks;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The numbers are those of TLC on the specifications in the TLA+ examples. */
class PublishedCountsTest {
  private static long statesOf(Check check) {
    Result result =
        CheckTests.assertPasses(check, Options.standard().traces(Path.of("target", "traces")));
    assertThat(result.verdict()).isEqualTo(Verdict.EXHAUSTED);
    assertThat(result.cutBy()).isEmpty();
    return result.states();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 12",
    "2, 56",
    "3, 288",
    "4, 1568",
    "5, 8832",
    "6, 50816",
    "7, 296448",
    "8, 1745408"
  })
  void twoPhase(int managers, long states) {
    assertThat(statesOf(TwoPhaseChecks.consistent(managers))).isEqualTo(states);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void twoPhaseRefinesTransactionCommit(int managers) {
    assertThat(statesOf(TwoPhaseChecks.refinesTransactionCommit(managers))).isPositive();
  }

  @Test
  void transactionCommit() {
    assertThat(statesOf(new TwoPhaseChecks().find("examples.tcommit").orElseThrow())).isEqualTo(34);
  }

  @Test
  void changRoberts() {
    assertThat(new ChangRoberts().checks().stream().mapToLong(PublishedCountsTest::statesOf).sum())
        .isEqualTo(137);
  }
}
