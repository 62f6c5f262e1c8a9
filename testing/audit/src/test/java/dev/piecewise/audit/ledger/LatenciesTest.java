package dev.piecewise.audit.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LatenciesTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  private final Latencies latencies = new Latencies(0);

  private void transfers(int count, long dueNanos, int heat, Answer answer, long waitMs) {
    for (int each = 0; each < count; each++) {
      var request = Request.transfer(each, new byte[0], dueNanos, heat);
      latencies.record(request, answer, dueNanos + waitMs * MILLISECOND);
    }
  }

  private LoadStatistics figures() {
    var total = new Latencies(0);
    total.add(latencies);
    return total.figures(100 * SECOND);
  }

  @Test
  void theWarmUpDoesNotCountAndADeclineIsAnAnswerButNoCommit() {
    transfers(500, -SECOND, 0, Answer.COMMITTED, 900);
    transfers(900, 0, 0, Answer.COMMITTED, 1);
    transfers(100, 0, 0, Answer.DECLINED, 1);

    assertThat(figures().committedPerSecond()).isEqualTo(9);
    assertThat(figures().all().count()).isEqualTo(1_000);
    assertThat(figures().withinLimits()).isTrue();
  }

  @Test
  void aLateCommitIsNoPartOfTheRate() {
    transfers(300, 0, 0, Answer.COMMITTED, 250);
    transfers(700, 0, 0, Answer.COMMITTED, 251);

    assertThat(figures().committed()).isEqualTo(1_000);
    assertThat(figures().committedPerSecond()).isEqualTo(3);
    assertThat(figures().missedLimit()).contains("p99");
  }

  @Test
  void anUnansweredRequestIsInfinitelySlow() {
    transfers(998, 0, 0, Answer.COMMITTED, 1);
    transfers(2, 0, 0, Answer.NONE, 0);

    assertThat(figures().all().p99Ms()).isLessThan(2);
    assertThat(figures().all().p999Ms()).isInfinite();
    assertThat(figures().withinLimits()).isFalse();
  }

  @Test
  void oneSlowHotAccountBreaksTheLimits() {
    transfers(10_000, 0, 0b1, Answer.COMMITTED, 1);
    transfers(5, 0, 0b11, Answer.COMMITTED, 60);

    assertThat(figures().hottest().p99Ms()).isLessThan(2);
    assertThat(figures().withinLimits()).isFalse();
  }

  @Test
  void slowReadsBreakTheLimits() {
    transfers(10_000, 0, 0, Answer.COMMITTED, 1);
    latencies.record(Request.read(new byte[0], 0, 0), Answer.BALANCE, 60 * MILLISECOND);

    assertThat(figures().withinLimits()).isFalse();
  }

  @Test
  void oneSlowWindowInTenBreaksTheLimits() {
    for (int window = 0; window < 10; window++) {
      transfers(1_000, window * 10L * SECOND, 0, Answer.COMMITTED, 1);
    }
    transfers(20, 35 * SECOND, 0, Answer.COMMITTED, 60);

    assertThat(figures().all().p99Ms()).isLessThan(2);
    assertThat(figures().windowsWithinLimit()).isEqualTo(9);
    assertThat(figures().withinLimits()).isFalse();
  }
}
