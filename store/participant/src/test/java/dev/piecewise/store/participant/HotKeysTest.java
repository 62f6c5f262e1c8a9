package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.contracts.ops.Op;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * The queues stay short at 40,000 transfers a second, of which the hottest account takes 6,000. The
 * time is virtual, so these tests say the same on any machine. The first seconds are the hardest:
 * the hot accounts begin close to their floors.
 */
class HotKeysTest {
  private final Ledger ledger = new Ledger(1);

  @Test
  void transfersAndReadsShareHotAccountsThatRunOutOfMoney() {
    run(0);
    assertThat(ledger.waitMillis(0.99)).isLessThan(30);
    assertThat(ledger.store.retries).isLessThan(ledger.offered / 100);
  }

  /** When reads drained the adds, this was over six rounds. */
  @Test
  void readsOfHotAccountsDoNotMakeSlowRoundsChain() {
    int roundMillis = 15;
    var traffic =
        new Traffic(new Ledger(1, 64, Pace.ofRound(roundMillis, 1_000), Ledger.SKEW, 600));
    traffic.run(1, it -> it.ledger(40_000, 10_000));
    assertThat(traffic.waits.get(Traffic.HOTTEST).millis(0.99)).isLessThan(3.5 * roundMillis);
  }

  @Test
  void snapshotsOfHotAccountsStarveNobody() {
    run(2_000);
    assertThat(ledger.waitMillis(0.99)).isLessThan(50);
  }

  @Test
  void hopelessDebitsAndSmallCreditsDoNotStarveEachOther() {
    ledger.offer(3_000, ledger.onHottest(key -> new Op.Add(key, -1_000_000, 0)));
    ledger.offer(3_000, ledger.onHottest(key -> new Op.Add(key, 1)));
    ledger.store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(ledger.waitMillis(1)).isLessThan(50);
  }

  @Test
  void anExclusiveWriterGetsItsTurnAmongAdders() {
    ledger.offer(3_000, ledger.onHottest(key -> new Op.Add(key, 1)));
    ledger.offer(20, ledger.onHottest(key -> new Op.Increment(key, 1)));
    ledger.store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(ledger.waitMillis(1)).isLessThan(50);
  }

  private void run(int snapshotsPerSecond) {
    for (int second = 0; second < 2; second++) {
      ledger.offer(40_000, ledger::transfer);
      ledger.offer(10_000, ledger::balance);
      ledger.offer(snapshotsPerSecond, ledger::snapshot);
      ledger.store.simulation.runFor(Duration.ofSeconds(1));
    }
    ledger.store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(ledger.waitMillis(1)).isLessThan(250);
    assertThat(ledger.money()).isEqualTo(ledger.openingMoney);
  }
}
