package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.TransactionAge;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Of two shards, the first has {@code b}, and the second has {@code a} and the ids. */
class CommittedVotesTest {
  private static final Bytes A = Bytes.of("a");
  private static final Bytes B = Bytes.of("b");
  private static final int TRANSFERS = 150;

  private final SimulatedStore store =
      new SimulatedStore(2, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final NavigableMap<Bytes, Object> rows = store.tables.getFirst().rows;

  @Test
  void committedTransfersShareTheirRowsAndLeaveOnlyTheirHistory() {
    transfer();

    assertThat(store.tables.getFirst().votes()).hasSize(TRANSFERS);
    assertThat(rows.keySet()).noneMatch(RowKeys::isVote);
    assertThat(rows.values()).filteredOn(ShardRow.VotePack.class::isInstance).hasSize(2);
    assertThat(rows.tailMap(RowKeys.UNDECIDED_FROM)).hasSizeLessThan(70);

    store.simulation.runFor(Duration.ofMinutes(1));
    assertThat(rows.tailMap(RowKeys.UNDECIDED_FROM)).isEmpty();
    assertThat(rows.values()).filteredOn(ShardRow.CommittedParts.class::isInstance).hasSize(3);
    assertThat(recordedIds()).hasSize(TRANSFERS).doesNotHaveDuplicates();
  }

  @Test
  void theNextLeaderVotesOnNoneOfThemAgainAndRecordsEachOnce() {
    transfer();
    List<AttemptId> attempts = store.tables.getFirst().votes();
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
    store.simulation.runFor(Duration.ofMillis(10));

    Context coordinator = store.simulation.contextOf(SimulatedStore.SELF);
    for (AttemptId attempt : attempts) {
      coordinator.send(
          Shard.at(0, 0),
          new Shard.Prepare(
              attempt,
              new TransactionAge(0, 0),
              List.of(Slots.of(A), Slots.of(B)),
              Subtransaction.of(new Op.Add(B, 1)),
              SimulatedStore.SELF));
    }
    store.simulation.runFor(Duration.ofMinutes(1));

    assertThat(store.simulation.marked("answered from the record")).isEqualTo(TRANSFERS);
    assertThat(store.run(new Op.Increment(B, 0)))
        .isEqualTo(new Vote.Yes(List.of(new OpResult.Count(TRANSFERS))));
    assertThat(recordedIds()).hasSize(TRANSFERS).doesNotHaveDuplicates();
  }

  @Test
  void aPackGivesBackEachVoteAndNoOther() {
    List<OpResult> results =
        List.of(OpResult.DONE, new OpResult.Count(Long.MIN_VALUE), new OpResult.Count(7));
    List<Integer> slots = List.of(0, Slots.COUNT - 1);
    List<CommittedYes> votes =
        List.of(
            yes(new AttemptId(Long.MAX_VALUE, -1, -1), results, slots, Optional.empty()),
            yes(new AttemptId(0, 5, 1), List.of(), slots, Optional.of(Bytes.EMPTY)),
            yes(new AttemptId(9, -1, 1L << 32 | 1), results, slots, Optional.of(A)));

    ShardRow.VotePack pack = VotePackFormat.pack(votes);

    assertThat(pack.votes()).isEqualTo(votes);
    assertThat(votes).allMatch(it -> it.equals(VotePackFormat.find(pack, it.attempt())));
    assertThat(VotePackFormat.find(pack, new AttemptId(0, -1, 1))).isNull();
    assertThat(VotePackFormat.find(pack, new AttemptId(1, 5, 1))).isNull();
  }

  private static CommittedYes yes(
      AttemptId attempt, List<OpResult> results, List<Integer> slots, Optional<Bytes> id) {
    return new CommittedYes(attempt, results, slots, id, Optional.empty());
  }

  private void transfer() {
    for (Bytes id : IntStream.range(0, TRANSFERS).mapToObj(it -> Bytes.of("{a}" + it)).toList()) {
      var outcome =
          new RecordedOutcome(id, TransactionIds.deadlineOf(id), RecordedOutcome.COMMITTED);
      store.transact(
          store.cut(
              Optional.of(new Subtransaction.IdClaim(id, outcome)),
              List.of(new Op.Add(A, -1), new Op.Add(B, 1))),
          _ -> {});
      store.simulation.runFor(Duration.ofMillis(10));
    }
    store.simulation.runFor(Duration.ofMillis(100));
  }

  private List<Bytes> recordedIds() {
    return store
        .tables
        .getFirst()
        .values()
        .flatMap(row -> ShardRow.historyIn(row).stream())
        .map(ShardRow.CommittedPart::id)
        .toList();
  }
}
