package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class FaultImpactTest {
  private static final long MILLI = 1_000_000;

  /** A read is due each millisecond, from a second before the fault until five after it. */
  private static FaultImpact of(LongUnaryOperator waitOfDue) {
    var latencies = new Latencies(0);
    for (long due = -1_000; due < 5_000; due++) {
      long wait = waitOfDue.applyAsLong(due);
      Answer answer = wait < 0 ? Answer.NONE : Answer.BALANCE;
      latencies.record(
          Request.read(new byte[0], due * MILLI, 0), answer, (due + Math.abs(wait)) * MILLI);
    }
    return FaultImpact.of(latencies.figures(5_000 * MILLI).ticks());
  }

  @Test
  void aRequestThatWasUnderWayCountsAndOneThatHadEndedDoesNot() {
    FaultImpact after = of(due -> due == -900 ? 800 : due >= -20 && due < 300 ? 301 - due : 1);

    assertThat(after).isEqualTo(new FaultImpact(321, 300, 5, 0));
  }

  @Test
  void aLullIsNoRecoveryAndARelapseIsCounted() {
    FaultImpact after = of(due -> due / 100 == 1 || due / 100 == 9 || due / 100 == 35 ? 60 : 1);

    assertThat(after).isEqualTo(new FaultImpact(60, 1_000, 4, 1));
  }

  @Test
  void oneLostRequestIsAnEndlessStall() {
    assertThat(of(due -> due == 4_000 ? -15_000 : 1).stallMs()).isInfinite();
    assertThat(of(_ -> 51).recoveredMs()).isInfinite();
  }
}
