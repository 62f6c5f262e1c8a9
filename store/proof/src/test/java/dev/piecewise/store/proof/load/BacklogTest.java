package dev.piecewise.store.proof.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * A backlog drains although clients resend. The processors are a quarter as quick as real ones, and
 * the rate is such that the hottest shard's thread has about 30% to spare. Time is virtual.
 */
class BacklogTest {
  private static final double RATE = 8_000;

  private final Bank bank = new Bank(4, 0.99);

  @Test
  void theHottestLeaderIsKilled() {
    bank.run(RATE, 500);
    bank.cluster.lose(bank.hottestLeader(), 150);
    long fault = bank.run(RATE, 1_500);
    assertThat(bank.waitMillis(1, 0, fault + 1_000)).isLessThan(500);
    assertThat(bank.waitMillis(0.99, fault + 1_000, 400)).isLessThan(50);
    assertThat(bank.clients.refusals).isZero();
  }

  /** A third of the transfers need the node. Every connection carries some of those. */
  @Test
  void aLongOutageOfOneNodeHoldsUpOnlyWhatNeedsIt() {
    bank.run(RATE / 2, 300);
    bank.cluster.lose(bank.hottestLeader(), 1_000);
    long fault = bank.run(RATE / 2, 1_000);
    assertThat(bank.answeredPerSecond(fault + 500, 500)).isGreaterThan(0.45 * RATE / 2);
  }

  @Test
  void everyThreadStandsStill() {
    bank.run(RATE, 500);
    bank.processors.freeze(300);
    long fault = bank.run(RATE, 2_500);
    assertThat(bank.waitMillis(1, 0, fault + 1_500)).isLessThan(1_000);
    assertThat(bank.waitMillis(0.99, fault + 2_000, 400)).isLessThan(50);
  }

  @Test
  void stubbornClientsOfferFarTooMuch() {
    bank.run(RATE, 500);
    bank.run(4 * RATE, 300);
    long end = bank.run(RATE / 2, 3_000);
    assertThat(bank.answeredPerSecond(end, 500)).isGreaterThan(1.2 * RATE);
    assertThat(bank.waitMillis(0.99, end + 2_500, 400)).isLessThan(50);
  }
}
