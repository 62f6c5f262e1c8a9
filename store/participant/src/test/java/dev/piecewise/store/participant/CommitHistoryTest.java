package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Resharding;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ShardRow.CommittedPart;
import dev.piecewise.store.participant.ShardRow.CommittedParts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B242. Of two shards, the first has {@code b} and {@code f}, and the second has {@code a}. */
class CommitHistoryTest {
  private static final Duration RETENTION = Duration.ofSeconds(100);
  private static final ParticipantSettings SETTINGS = ParticipantSettings.production(RETENTION);
  private static final Bytes A = Bytes.of("a");
  private static final Bytes B = Bytes.of("b");
  private static final Bytes F = Bytes.of("f");
  private static final Bytes ID = Bytes.of("{a}id");

  private final List<Bytes> committed = new ArrayList<>();
  private SimulatedStore store = new SimulatedStore(2, Map.of(), SETTINGS);

  @Test
  void aPartKeepsItsIdAndSlotsAfterItsVoteIsForgotten() {
    send(ID, add(A), add(B), add(F));
    runFor(60);

    assertThat(store.tables.getFirst().votes()).isEmpty();
    assertThat(idsOn(0)).containsExactly(ID);
    assertThat(historyOf(0).getFirst().slots()).containsExactlyInAnyOrder(Slots.of(B), Slots.of(F));
    assertThat(idsOn(1)).isEmpty();
  }

  @Test
  void whatWroteNothingHereOrHasNoIdLeavesNoRecord() {
    send(Bytes.of("{a}reads"), add(A), new Op.Exists(B));
    send(Bytes.of("{a}declined"), new Op.Add(A, -9, 0), add(B));
    store.transact(store.cut(Optional.empty(), List.of(add(A), add(B))), _ -> {});
    runFor(1);

    assertThat(committed).hasSize(1);
    assertThat(idsOn(0)).isEmpty();
  }

  @Test
  void aPartIsRecordedOnceWheneverItsLeaderChanges() {
    for (int micros = 0; micros < 40_000; micros += 200) {
      send(Bytes.of("{a}" + micros), add(A), add(B));
      store.simulation.after(micros, this::changeFirstLeader);
      runFor(1);
    }

    List<Bytes> outcomes =
        store.tables.getLast().rows.keySet().stream()
            .filter(RowKeys::isId)
            .map(RowKeys::keyIn)
            .toList();
    assertThat(idsOn(0)).hasSizeGreaterThan(100).containsExactlyInAnyOrderElementsOf(outcomes);
  }

  @Test
  void aDatedIdGoesARetentionTimeAfterItsDeadlineAndAnUndatedOneStays() {
    long now = store.simulation.contextOf(SimulatedStore.SELF).clockMillis();
    Bytes soon = TransactionIds.dated("{a}soon", now + 1_000);
    Bytes late = TransactionIds.dated("{a}late", now + 300_000);
    send(soon, add(B));
    send(ID, add(B));
    runFor(1);
    send(TransactionIds.dated("{a}beside", now + 2_000), add(B));
    send(late, add(B));

    runFor(RETENTION.toSeconds());
    assertThat(idsOn(0)).contains(soon, late, ID);
    runFor(300);
    assertThat(idsOn(0)).contains(late, ID).doesNotContain(soon);
    runFor(100);
    assertThat(idsOn(0)).containsExactly(ID);
  }

  /** B509. */
  @Test
  void clocksThatAreAheadEraseNoRecordWithinTheRetentionTime() {
    runFor(200);
    long now = store.simulation.contextOf(SimulatedStore.SELF).clockMillis();
    Bytes id = TransactionIds.dated("{a}soon", now + 1_000);
    send(id, add(B));
    runFor(1);

    store.simulation.clocksAheadMillis = Duration.ofDays(1).toMillis();

    runFor(RETENTION.toSeconds());
    assertThat(idsOn(0)).containsExactly(id);
    runFor(RETENTION.toSeconds());
    assertThat(idsOn(0)).isEmpty();
  }

  @Test
  void theRowsThatVersion2FiledByDeadlineGoAfterTwoRetentionTimes() {
    runFor(1);
    long deadline = 1_800_000_000_000L;
    var part =
        new CommittedPart(
            new AttemptId(1, 0, 0), TransactionIds.dated("{a}", deadline), List.of(Slots.of(B)));
    store
        .tables
        .getFirst()
        .rows
        .put(RowKeys.history(deadline, part.attempt()), new CommittedParts(List.of(part)));
    store.tables.getFirst().rows.put(RowKeys.WATERMARKS, new ShardRow.Watermarks(0, 0, 2, false));
    changeFirstLeader();

    runFor(2 * RETENTION.toSeconds());
    assertThat(idsOn(0)).containsExactly(part.id());
    runFor(RETENTION.toSeconds());
    assertThat(idsOn(0)).isEmpty();
  }

  @Test
  void aChildGetsTheRecordsOfItsOwnSlots() {
    store = new SimulatedStore(1, Map.of(), SETTINGS);
    Bytes stays = Bytes.of("{b}stays");
    send(ID, add(B));
    send(stays, add(F));
    runFor(1);
    store.split(Slots.COUNT / 2);
    runFor(1);

    assertThat(store.reports).singleElement().isInstanceOf(Resharding.SplitDone.class);
    assertThat(idsOn(0)).containsExactlyInAnyOrder(ID, stays);
    assertThat(idsOn(1)).containsExactly(ID);
  }

  /** B429. */
  @Test
  void anAbortedYesIsOnRecordUntilItsVoteIsForgotten() {
    send(ID, add(A), add(B));
    send(Bytes.of("{a}declined"), new Op.Add(A, -9, 0), add(F));
    runFor(1);

    assertThat(abortsOn(0)).hasSize(1);
    assertThat(abortsOn(1)).isEmpty();
    runFor(60);
    assertThat(abortsOn(0)).isEmpty();
  }

  private List<Object> abortsOn(int shard) {
    return store.tables.get(shard).rows.values().stream()
        .filter(ShardRow.AbortRecord.class::isInstance)
        .toList();
  }

  private void changeFirstLeader() {
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
  }

  private static Op add(Bytes key) {
    return new Op.Add(key, 1);
  }

  private void send(Bytes id, Op... ops) {
    var outcome = new RecordedOutcome(id, TransactionIds.deadlineOf(id), RecordedOutcome.COMMITTED);
    store.transact(
        store.cut(Optional.of(new Subtransaction.IdClaim(id, outcome)), List.of(ops)),
        votes -> {
          if (votes.stream().allMatch(Vote.Yes.class::isInstance)) {
            committed.add(id);
          }
        });
  }

  private void runFor(long seconds) {
    store.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private List<Bytes> idsOn(int shard) {
    return historyOf(shard).stream().map(CommittedPart::id).toList();
  }

  private List<CommittedPart> historyOf(int shard) {
    return store
        .tables
        .get(shard)
        .values()
        .flatMap(row -> ShardRow.historyIn(row).stream())
        .toList();
  }
}
