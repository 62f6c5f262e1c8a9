package dev.piecewise.simulator.store;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.simulator.Hardware;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Hot accounts stay near their floors, while rounds are so slow that clients resend. The hottest
 * gets about 115 debits a second. See journal/bug-2074-hot-accounts-hang.md.
 */
class ShortAccountsTest {
  /** After so long a random walk, no account is near its floor. */
  private static final int RICH_AFTER_SECONDS = 1_000_000_000;

  private static final long LONGEST_MICROS = 2_500_000;

  @ParameterizedTest
  @ValueSource(ints = {30, 50})
  void requestsWaitAtMostTwiceAsLongAsOnRichAccounts(int roundTripMillis) {
    Histogram rich = waits(roundTripMillis, RICH_AFTER_SECONDS);
    Histogram poor = waits(roundTripMillis, 0);

    assertThat(poor.getValueAtPercentile(99)).isLessThan(2 * rich.getValueAtPercentile(99));
    assertThat(poor.getMaxValue()).isLessThan(LONGEST_MICROS);
  }

  private static Histogram waits(int roundTripMillis, int agedSeconds) {
    var scenario = new Scenario();
    scenario.shards = 20;
    scenario.loops = 3;
    scenario.connections = 128;
    scenario.accounts = 100_000;
    scenario.rate = 1_500;
    scenario.agedSeconds = agedSeconds;
    scenario.cores = Hardware.Cores.FREE;
    scenario.roundMicros = 1_000;
    scenario.linkMicros = 500L * roundTripMillis;
    scenario.seed = 4;
    SimulatedStore store = SimulatedStore.inMemory(scenario, false);
    store.start();
    var ledger = new Ledger(store);
    ledger.run(ofSeconds(3), 0.1, 1);
    ledger.resetWaits();
    ledger.run(ofSeconds(10));
    ledger.audit();
    return ledger.waits;
  }
}
