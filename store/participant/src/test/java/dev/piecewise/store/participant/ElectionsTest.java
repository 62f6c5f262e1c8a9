package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that takes longer than any one leader lasts. The time is virtual. */
class ElectionsTest {
  private static final Duration RETENTION = Duration.ofMinutes(10);
  private static final Duration KEPT = RETENTION.plus(ParticipantSettings.grace(RETENTION));
  private static final Bytes ID = Bytes.of("b");
  private static final RecordedOutcome OUTCOME =
      new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED);

  private final SimulatedStore store =
      new SimulatedStore(2, Map.of(), ParticipantSettings.production(RETENTION));
  private final SteadyTable table = store.tables.getFirst();

  /** Each id comes at another point of a generation. */
  @ParameterizedTest
  @ValueSource(ints = {700, 3_000, 40_000})
  void idsAreForgottenButNeverEarly(int leadershipMillis) {
    electEvery(leadershipMillis);
    for (int count = 0; count < 8; count++) {
      store.simulation.runFor(Duration.ofMillis(37_013));
      Bytes row = claimADatedId();
      store.simulation.runFor(KEPT);
      assertThat(table.rows).containsKey(row);
      store.simulation.runFor(KEPT);
      assertThat(table.rows).doesNotContainKey(row);
    }
  }

  @Test
  void aSweepGoesOnWhereTheLastLeaderLeftIt() {
    Bytes row = claimADatedId();
    var young =
        new ShardRow.OutcomeRecord(
            OUTCOME, Integer.MAX_VALUE, Optional.empty(), List.of(), false, true);
    IntStream.range(0, 20_000)
        .forEach(it -> table.rows.put(RowKeys.idsIn(0).from().concat(Bytes.of("" + it)), young));
    electEvery(3_000);
    store.simulation.runFor(KEPT.multipliedBy(2));
    assertThat(table.rows.containsKey(row)).isFalse();
  }

  @Test
  void votesAreSealedAndForgottenOnEveryShard() {
    electEvery(3_000);
    store.transact(
        List.of(
            Subtransaction.of(new Op.Add(ID, 1)), Subtransaction.of(new Op.Add(Bytes.of("a"), 1))),
        _ -> {});
    store.simulation.runFor(Duration.ofSeconds(30));
    assertThat(store.tables).allMatch(it -> it.rows.tailMap(RowKeys.votesFrom(0)).isEmpty());
  }

  @Test
  void theLeadIsKeptForAsLongAsALongCopyLasts() {
    Bytes value = Bytes.wrap(new byte[200_000]);
    IntStream.range(0, 200).forEach(it -> store.run(new Op.Set(Bytes.of("key" + it), value)));
    store.split(Slots.COUNT / 4);
    store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(table.leadKept).containsExactly(true, false);
  }

  /** A child's leader may have read how far a generation had come from a copy that was dropped. */
  @Test
  void aChildDoesNotCountTheProgressOfAnEarlierCopy() {
    Duration generation = KEPT.dividedBy(ParticipantSettings.GENERATIONS_KEPT);
    store.simulation.runFor(generation.multipliedBy(8).plusSeconds(1));
    assertThat(table.rows).doesNotContainKey(RowKeys.AGING);
    store.split(Slots.COUNT / 4);
    SteadyTable child = store.tables.getLast();
    child.rows.put(RowKeys.GENERATION, new ShardRow.Generation(1, 0));
    child.rows.put(
        RowKeys.AGING,
        new ShardRow.RetentionProgress(
            1, generation.toMillis() - 1, Optional.empty(), Optional.empty()));
    child.rows.put(
        RowKeys.INHERITANCE, new ShardRow.LastReceivedChunk(new SplitTransfer.ChunkId(1, 1, 9, 0)));
    store.simulation.runFor(generation.minusSeconds(2));

    assertThat(store.simulation.marked("dropped an earlier copy")).isOne();
    assertThat(child.rows.get(RowKeys.GENERATION)).isEqualTo(table.rows.get(RowKeys.GENERATION));
  }

  /** Returns its row. The deadline is near, so that only the retention time keeps the id. */
  private Bytes claimADatedId() {
    long deadline = store.simulation.nowMicros() / 1_000 + 10_000;
    Bytes id = TransactionIds.dated("{b}", deadline);
    var claim = new Subtransaction.IdClaim(id, OUTCOME.until(deadline));
    store.run(new Subtransaction(Optional.of(claim), List.of()));
    assertThat(table.rows).containsKey(RowKeys.id(id));
    return RowKeys.id(id);
  }

  private void electEvery(int millis) {
    store.simulation.after(
        1_000L * millis,
        () -> {
          table.beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
          electEvery(millis);
        });
  }
}
