package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Decimal;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  /** Each debit can be paid, but not all. None can commit before the credit's attempt has. */
  @Test
  void debitsThatWaitForACreditsAttemptDoNotWithholdItForEver() {
    SimulatedStore store = ledger.store;
    List<Bytes> pair = ledger.pairOnTwoShards();
    store.run(new Op.Set(pair.getFirst(), Decimal.format(100)));
    Subtransaction exclusive = Subtransaction.of(new Op.Increment(pair.getLast(), 1));
    var votes = new ArrayList<Vote>();
    store.transact(
        List.of(Subtransaction.of(new Op.Add(pair.getFirst(), 1)), exclusive), votes::addAll);
    for (int debit = 0; debit < 30; debit++) {
      store.transact(
          List.of(Subtransaction.of(new Op.Add(pair.getFirst(), -60, 0)), exclusive), _ -> {});
    }
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(votes).hasSize(2).allMatch(Vote.Yes.class::isInstance);
  }

  @Test
  void anExclusiveWriterGetsItsTurnAmongAdders() {
    ledger.offer(3_000, ledger.onHottest(key -> new Op.Add(key, 1)));
    ledger.offer(20, ledger.onHottest(key -> new Op.Increment(key, 1)));
    ledger.store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(ledger.waitMillis(1)).isLessThan(50);
  }

  @Test
  void addsFromAClockThatLagsDoNotStarveASnapshot() {
    SimulatedStore store = ledger.store;
    ledger.offer(3_000, ledger.onHottest(key -> new Op.Add(key, 1)));
    store.simulation.runFor(Duration.ofMillis(100));
    var reads = new ArrayList<Op>(List.of(new Op.Get(Ledger.account(0))));
    ledger.pairOnTwoShards().forEach(key -> reads.add(new Op.Get(key)));
    var votes = new ArrayList<Vote>();
    store.transact(store.cut(Optional.empty(), reads), 3_600_000, votes::addAll);
    store.simulation.runFor(Duration.ofMillis(100));
    assertThat(votes).isNotEmpty().allMatch(Vote.Yes.class::isInstance);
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
