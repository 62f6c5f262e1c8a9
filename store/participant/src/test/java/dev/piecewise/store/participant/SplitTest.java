package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How long a split holds requests up, and how much it has in hand. The time is virtual. */
class SplitTest {
  private static final ParticipantSettings SETTINGS =
      ParticipantSettings.production(Duration.ofHours(1));
  private static final int MIDDLE = Slots.COUNT / 2;
  private static final Bytes MEBIBYTE = Bytes.wrap(new byte[(1 << 20) - 100]);

  @Test
  void theHottestAccountChangesHandsWithoutAStall() {
    var ledger = new Ledger(1);
    int hottest = Slots.of(Ledger.account(0));
    for (int second = 0; second < 2; second++) {
      ledger.offer(40_000, ledger::transfer);
      ledger.offer(10_000, ledger::balance);
      ledger.store.simulation.runFor(Duration.ofMillis(500));
      if (second == 1) {
        ledger.store.split(hottest);
      }
      ledger.store.simulation.runFor(Duration.ofMillis(500));
    }
    ledger.store.simulation.runFor(Duration.ofSeconds(1));

    assertThat(ledger.store.reports).singleElement().isInstanceOf(Resharding.SplitDone.class);
    assertThat(ledger.waitMillis(1)).isLessThan(250);
    assertThat(ledger.money()).isEqualTo(ledger.openingMoney);
  }

  @Test
  void aLargeShardServesWhileItIsCopiedAndPausesForThreeCommits() {
    var cells = new HashMap<Bytes, VersionedValue>();
    IntStream.range(0, 200_000)
        .forEach(it -> cells.put(key(it), VersionedValue.ABSENT.holding(key(it))));
    var store = new SimulatedStore(1, cells, SETTINGS);
    // Half of these keys are new, so the count has to follow them.
    int answered = write(store, 20_000, 10_000, it -> new Op.Set(key(20 * it), key(it)));

    assertThat(answered).isEqualTo(20_000);
    assertThat(store.reports).singleElement().isInstanceOf(Resharding.SplitDone.class);
    assertThat(store.longestWaitMicros).isLessThan(20_000);
    assertThat(store.tables.stream().mapToLong(SplitTest::census).sum()).isEqualTo(210_000);
    assertThat(store.tables).allMatch(table -> census(table) == keysIn(table));
  }

  @Test
  void writesThatOutrunTheCopyAreTurnedAwayUntilItHasCaughtUp() {
    var store = new SimulatedStore(1, Map.of(), SETTINGS);
    IntStream.range(0, 200).forEach(it -> store.run(new Op.Set(key(it), MEBIBYTE)));
    write(store, 8_000, 1_000, it -> new Op.Set(key(it), MEBIBYTE));

    assertThat(store.splitMicros).isBetween(1L, 7_000_000L);
    assertThat(store.otherReplies).anyMatch(Shard.Overloaded.class::isInstance);
    assertThat(store.tables.getFirst().mostBytesInAnswer).isLessThan(2L << 20);
  }

  @Test
  void largeAnswersThatAreAlwaysOnTheirWayDoNotPutTheHandOverOff() {
    var store = new SimulatedStore(1, Map.of(), SETTINGS);
    store.run(new Op.Set(key(0), MEBIBYTE));
    for (long micros = 0; micros < 1_000_000; micros += 250) {
      store.simulation.after(
          micros, () -> store.read(Subtransaction.of(new Op.Get(key(0))), _ -> {}));
    }
    store.simulation.after(100_000, () -> store.split(MIDDLE));
    store.simulation.runFor(Duration.ofSeconds(2));

    assertThat(store.splitMicros).isBetween(1L, 200_000L);
  }

  @Test
  void aChildThatFallsSilentHoldsItsParentUpOnlyBriefly() {
    var store = new SimulatedStore(1, Map.of(), SETTINGS);
    IntStream.range(0, 200).forEach(it -> store.run(new Op.Set(key(it), MEBIBYTE)));
    store.simulation.after(200_000, () -> store.tables.getLast().stalled = true);
    int answered = write(store, 1_000, 200, it -> new Op.Set(key(it), MEBIBYTE));

    assertThat(store.simulation.marked("gave up a copy")).isOne();
    assertThat(answered).isGreaterThan(850);
  }

  @Test
  void aShardInDoubtFindsAPeerThatHasMovedByAskingWhereItWas() {
    ShardMap founding = ShardMap.even(List.of(List.of(0), List.of(1)));
    var simulation = new Simulation(Pace.STEADY);
    var inDoubt = new Participant(founding, 0, SETTINGS);
    simulation.add(inDoubt, Shard.at(0, 0), Participant.INTERFACES);
    simulation.add(new SteadyTable(Map.of()), Table.REPLICA.at(0, "0"), List.of(Table.REPLICA));
    simulation.add(new Participant(founding, 1, SETTINGS), Shard.at(1, 1), Participant.INTERFACES);
    simulation.add(new Participant(founding, 1, SETTINGS), Shard.at(2, 1), Participant.INTERFACES);
    simulation.add(new SteadyTable(Map.of()), Table.REPLICA.at(2, "1"), List.of(Table.REPLICA));
    simulation.add((_, _) -> {}, Shard.CLIENT.at(9), List.of(Shard.CLIENT));
    Context outside = simulation.contextOf(Shard.CLIENT.at(9));
    Subtransaction subtransaction = Subtransaction.of(new Op.Add(Bytes.of("b"), 1));
    List<Integer> slots = List.of(subtransaction.slot(), MIDDLE);

    outside.send(
        Shard.at(0, 0),
        new Shard.Prepare(
            new AttemptId(0, 0, 0),
            new TransactionAge(0, 0),
            slots,
            subtransaction,
            Shard.CLIENT.at(9)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(inDoubt.status().inDoubt()).isOne();

    var moved = new ShardMap.Owner(1, List.of(2), 1);
    outside.send(Resharding.at(1, 1), new Resharding.ShardMapUpdate(founding.with(moved)));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(inDoubt.status().undecided()).isZero();
  }

  /** Writes at a steady rate, and splits the shard meanwhile. Returns how many were committed. */
  private static int write(SimulatedStore store, int count, int perSecond, IntFunction<Op> op) {
    var votes = new ArrayList<Vote>();
    for (int number = 0; number < count; number++) {
      List<Subtransaction> parts = List.of(Subtransaction.of(op.apply(number)));
      store.simulation.after(
          number * 1_000_000L / perSecond, () -> store.transact(parts, votes::addAll));
    }
    store.simulation.after(100_000, () -> store.split(MIDDLE));
    store.simulation.runFor(Duration.ofSeconds(count / perSecond + 1));
    return (int) votes.stream().filter(Vote.Yes.class::isInstance).count();
  }

  private static long census(SteadyTable table) {
    return ((ShardRow.KeyCount) table.rows.get(RowKeys.KEY_COUNT)).keys();
  }

  private static long keysIn(SteadyTable table) {
    return table.rows.values().stream().filter(ShardRow.Data.class::isInstance).count();
  }

  private static Bytes key(int number) {
    return Bytes.of("key" + number);
  }
}
