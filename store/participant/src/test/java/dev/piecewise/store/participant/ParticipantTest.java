package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the checker cannot see: production settings, elapsed time, and large numbers. */
class ParticipantTest {
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final Bytes KEY = Bytes.of("b");
  private static final Bytes DATED = TransactionIds.dated("{b}", Duration.ofMinutes(20).toMillis());
  private static final RecordedOutcome NO_DEADLINE =
      new RecordedOutcome(Bytes.EMPTY, RecordedOutcome.NO_DEADLINE, RecordedOutcome.COMMITTED);
  private static final Bytes KEY_ELSEWHERE = Bytes.of("a");

  @Test
  void aDatedIdIsKeptForTheRetentionTimeAndThenItsDeadlineExpires() {
    SimulatedStore store = store(1);
    var recordedOutcome =
        new RecordedOutcome(
            Bytes.EMPTY, Duration.ofMinutes(20).toMillis(), RecordedOutcome.COMMITTED);
    store.simulation.runFor(Duration.ofMinutes(14));
    assertThat(store.run(claim(DATED, recordedOutcome))).isInstanceOf(Vote.Yes.class);

    store.simulation.runFor(RETENTION.plus(ParticipantSettings.grace(RETENTION)));
    assertThat(store.run(claim(DATED, recordedOutcome))).isEqualTo(new Vote.Known(recordedOutcome));

    store.simulation.runFor(RETENTION.dividedBy(4));
    assertThat(store.run(claim(DATED, recordedOutcome))).isEqualTo(new Vote.Expired());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 7, 11})
  void anIdIsNotForgottenBeforeTheStampsOfItsTimeAreSealed(int retentionSeconds) {
    var store =
        new SimulatedStore(
            1, Map.of(), ParticipantSettings.production(Duration.ofSeconds(retentionSeconds)));
    Map<Bytes, ?> rows = store.tables.getFirst().rows;
    // The timer of the seal is running already, so this id has to wait for the next one.
    store.run(new Op.Add(KEY, 1));
    store.simulation.runFor(Duration.ofSeconds(1));
    Bytes id = TransactionIds.dated("{b}", 1_500);
    store.run(claim(id, NO_DEADLINE.until(1_500)));
    long votedBelow = ((ShardRow.Watermarks) rows.get(RowKeys.WATERMARKS)).votedBelow();
    for (int step = 0; step < 300 && rows.containsKey(RowKeys.id(id)); step++) {
      store.simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(rows).doesNotContainKey(RowKeys.id(id));
    assertThat(((ShardRow.Watermarks) rows.get(RowKeys.WATERMARKS)).sealedBelow())
        .isEqualTo(votedBelow);
  }

  @Test
  void anUndatedIdIsNeverForgotten() {
    SimulatedStore store = store(1);
    Subtransaction plain = claim(KEY, NO_DEADLINE);
    Subtransaction timed = claim(KEY_ELSEWHERE, NO_DEADLINE.until(1_000));
    assertThat(List.of(store.run(plain), store.run(timed))).hasOnlyElementsOfType(Vote.Yes.class);

    store.simulation.runFor(RETENTION.multipliedBy(4));
    assertThat(store.run(plain)).isEqualTo(new Vote.Known(NO_DEADLINE));
    assertThat(store.run(claim(KEY_ELSEWHERE, NO_DEADLINE)))
        .isEqualTo(new Vote.Known(NO_DEADLINE.until(1_000)));
    assertThat(store.tables.getFirst().rows)
        .containsEntry(RowKeys.KEY_COUNT, new ShardRow.KeyCount(0, 2));
  }

  @Test
  void anUndatedIdOfTheFirstReleaseIsKeptAndComesToBeCounted() {
    SimulatedStore store = store(1);
    var rows = store.tables.getFirst().rows;
    rows.put(
        RowKeys.id(KEY),
        new ShardRow.OutcomeRecord(NO_DEADLINE, 0, Optional.empty(), List.of(), false, false));

    store.simulation.runFor(RETENTION.multipliedBy(4));
    assertThat(store.run(claim(KEY, NO_DEADLINE))).isEqualTo(new Vote.Known(NO_DEADLINE));
    assertThat(rows).containsEntry(RowKeys.KEY_COUNT, new ShardRow.KeyCount(0, 1));
  }

  @Test
  void sweepsPassOverTheIdsOnlyWhileAllArePermanent() {
    SimulatedStore store = store(1);
    keys(600).forEach(id -> store.run(claim(id, NO_DEADLINE)));
    store.simulation.runFor(RETENTION.multipliedBy(4));
    assertThat(store.simulation.marked("kept an id for ever"))
        .as("ids that were looked at")
        .isEqualTo(600);

    long deadline = RETENTION.multipliedBy(5).toMillis();
    Bytes id = TransactionIds.dated("late", deadline);
    assertThat(store.run(claim(id, NO_DEADLINE.until(deadline)))).isInstanceOf(Vote.Yes.class);
    store.simulation.runFor(RETENTION.multipliedBy(2));
    assertThat(store.tables.getFirst().rows).doesNotContainKey(RowKeys.id(id));
  }

  @Test
  void manyPermanentIdsAreReadOnlyOnceEnoughDatedOnesHaveGathered() {
    SimulatedStore store = store(1);
    keys(5_000).forEach(id -> store.transact(List.of(claim(id, NO_DEADLINE)), _ -> {}));
    store.simulation.runFor(RETENTION.multipliedBy(4));
    assertThat(store.simulation.marked("kept an id for ever")).isEqualTo(5_000);

    claimDatedIdsAndOutliveThem(store, 10);
    assertThat(store.simulation.marked("kept an id for ever")).isEqualTo(5_000);

    claimDatedIdsAndOutliveThem(store, 1_500);
    assertThat(store.simulation.marked("forgot an id")).isEqualTo(1_510);
  }

  private static void claimDatedIdsAndOutliveThem(SimulatedStore store, int count) {
    long deadline = store.simulation.nowMicros() / 1_000 + RETENTION.toMillis();
    for (Bytes key : keys(count)) {
      Bytes id = TransactionIds.dated(key.utf8(), deadline);
      store.transact(List.of(claim(id, NO_DEADLINE.until(deadline))), _ -> {});
    }
    store.simulation.runFor(RETENTION.dividedBy(2));
    store
        .tables
        .getFirst()
        .beginNextLeadership(store.simulation.contextOf(Shard.at(0, 0).as(Table.REPLICA)));
    store.simulation.runFor(RETENTION.multipliedBy(2));
  }

  @Test
  void votesDatedIdsAndDeletedKeysLeaveNothingBehind() {
    SimulatedStore store = store(1);
    long deadline = RETENTION.toMillis();
    for (Bytes key : keys(600)) {
      store.run(claim(TransactionIds.dated(key.utf8(), deadline), NO_DEADLINE.until(deadline)));
      store.run(new Op.Set(key, key), new Op.Delete(key));
    }
    store.simulation.runFor(RETENTION.multipliedBy(2));
    assertThat(store.tables.getFirst().rows)
        .containsOnlyKeys(RowKeys.KEY_COUNT, RowKeys.GENERATION, RowKeys.WATERMARKS);
  }

  @Test
  void aScanFindsEachKeyOnceEvenIfMoreShareACursorThanFitAPage() {
    SimulatedStore store = store(1);
    var keys = new ArrayList<>(keys(50));
    keys.addAll(List.of(Bytes.of("{t}14995"), Bytes.of("{t}52733")));
    assertThat(ScanCursors.of(keys.get(50))).isEqualTo(ScanCursors.of(keys.get(51)));
    keys.forEach(key -> store.run(new Op.Set(key, key)));
    store.run(new Op.Delete(keys.removeFirst()));

    var found = new ArrayList<Bytes>();
    for (long cursor = 0; cursor != ScanCursors.END; ) {
      Shard.Keys page = store.scan(cursor, 1);
      found.addAll(page.keys());
      cursor = page.next();
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void keysThatCollideUnderACheapHashDoNotShareACursor() {
    assertThat(ScanCursors.of(Bytes.of("{t}bqvryp")))
        .isNotEqualTo(ScanCursors.of(Bytes.of("{t}otvpdc")));
  }

  @Test
  void aScanNeverLoadsAllOfAGreatCrowdOfKeysWithOneCursor() {
    SimulatedStore store = store(1);
    SteadyTable table = store.tables.getFirst();
    var data = new ShardRow.Data(VersionedValue.ABSENT.holding(KEY));
    keys(50_000).forEach(key -> table.rows.put(RowKeys.dataFrom(0).concat(key), data));
    store.beginScan(0, 1_000);
    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(table.mostBytesInAnswer).isLessThan(5_000L * data.approximateBytes());
    assertThat(store.run(new Op.Add(KEY, 1))).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void scansThatWaitForAnUndecidedAttemptDoNotMakeTheShardTurnAwayOtherWork() {
    SimulatedStore store = store(2);
    store.run(new Op.Add(KEY, 1));
    store.tables.getLast().pauseMicros = 3_000_000;
    store.transact(
        List.of(
            Subtransaction.of(new Op.Add(KEY, 1)), Subtransaction.of(new Op.Add(KEY_ELSEWHERE, 1))),
        _ -> {});
    for (int scans = 0; scans < 200; scans++) {
      store.simulation.runFor(Duration.ofMillis(10));
      store.beginScan(0, 10);
    }
    assertThat(store.otherReplies).isEmpty();

    store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(store.otherReplies).as("the queue is bounded").hasSize(64);
    assertThat(store.scan(0, 10).keys()).containsExactly(KEY);
  }

  @Test
  void concurrentAddsCannotOverflowTogether() {
    for (long start : List.of(Long.MAX_VALUE - 1, Long.MIN_VALUE + 1)) {
      SimulatedStore store = store(2);
      store.run(new Op.Add(KEY, start));
      var votes = new ArrayList<Vote>();
      for (int count = 0; count < 2; count++) {
        Subtransaction add = Subtransaction.of(new Op.Add(KEY, Long.signum(start)));
        store.transact(List.of(add, Subtransaction.of(new Op.Get(KEY_ELSEWHERE))), votes::addAll);
      }
      store.simulation.runFor(Duration.ofSeconds(1));
      assertThat(votes).containsOnlyOnce(new Vote.Declined(0, OpFailure.OVERFLOW));
    }
  }

  @Test
  void aFloodIsTurnedAwayAtTheDoor() {
    SimulatedStore store = store(1);
    store.simulation.runFor(Duration.ofMillis(1));
    var votes = new ArrayList<Vote>();
    keys(20_000)
        .forEach(
            key -> store.transact(List.of(Subtransaction.of(new Op.Add(key, 1))), votes::addAll));
    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(votes).hasSize(ParticipantSettings.production(RETENTION).limits().requests());
    assertThat(store.otherReplies)
        .hasSize(20_000 - votes.size())
        .containsOnly(new Shard.Overloaded(0));
    assertThat(store.run(new Op.Add(KEY, 1))).isInstanceOf(Vote.Yes.class);
  }

  @Test
  void aLeaderThatCannotCommitSaysThatThereIsNoneUntilItCan() {
    SimulatedStore store = store(1);
    store.run(new Op.Add(KEY, 1));
    store.tables.getFirst().pauseMicros = 3_000_000;
    store.transact(List.of(Subtransaction.of(new Op.Add(KEY, 1))), _ -> {});
    store.simulation.runFor(Duration.ofMillis(30));
    assertThat(store.probe()).isZero();
    store.simulation.runFor(Duration.ofMillis(900));
    assertThat(store.probe()).isZero();
    store.simulation.runFor(Duration.ofMillis(200));
    assertThat(store.probe()).isEqualTo(Shard.NO_LEADER);
    store.simulation.runFor(Duration.ofSeconds(2));
    assertThat(store.probe()).isZero();
  }

  @Test
  void whatWasReadAcrossShardsIsNotKeptWithItsVote() {
    SimulatedStore store = store(2);
    store.run(new Op.Set(KEY, Bytes.wrap(new byte[60_000])));
    store.transact(
        List.of(Subtransaction.of(new Op.Get(KEY)), Subtransaction.of(new Op.Get(KEY_ELSEWHERE))),
        _ -> {});
    store.simulation.runFor(Duration.ofSeconds(1));
    assertThat(store.tables.getFirst().rows.tailMap(RowKeys.votesFrom(0)).values())
        .hasSize(2)
        .allMatch(vote -> ((ShardRow) vote).approximateBytes() < 100);
  }

  private static SimulatedStore store(int shards) {
    return new SimulatedStore(shards, Map.of(), ParticipantSettings.production(RETENTION));
  }

  private static Subtransaction claim(Bytes id, RecordedOutcome recordedOutcome) {
    return new Subtransaction(
        Optional.of(new Subtransaction.IdClaim(id, recordedOutcome)), List.of());
  }

  private static List<Bytes> keys(int count) {
    return IntStream.range(0, count).mapToObj(number -> Bytes.of("key" + number)).toList();
  }
}
