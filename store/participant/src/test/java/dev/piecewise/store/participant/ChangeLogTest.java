package dev.piecewise.store.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Machine;
import dev.piecewise.machine.Ref;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.shard.Reconciliation;
import dev.piecewise.store.contracts.shard.Subtransaction;
import dev.piecewise.store.contracts.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The numbers and sizes of one shard's batches. */
class ChangeLogTest {
  private static final Ref<Backup.Reply> READER = Backup.READER.at(2_000);
  private static final Bytes KEY = Bytes.of("alice");
  private static final int TICKS = 100;

  private final SimulatedStore store =
      new SimulatedStore(1, Map.of(), ParticipantSettings.production(Duration.ofHours(1)));
  private final SteadyTable table = store.tables.getFirst();
  private final List<Backup.Reply> replies = new ArrayList<>();

  @BeforeEach
  void listen() {
    Machine<Object> reader = (reply, _) -> replies.add((Backup.Reply) reply);
    store.simulation.add(reader, READER, List.of(Backup.READER));
    pay();
  }

  @Test
  void aBackupsCursorGivesWhatWasCommittedSince() {
    long cursor = backUp();
    pay();

    var feed = (Backup.FeedChanges) readAfter(cursor);
    assertThat(feed.changes().batches().stream().mapToInt(it -> it.commits().size()).sum()).isOne();
  }

  @Test
  void butHasExpiredOnceTheShardHasLostItsDisks() {
    long cursor = backUp();
    pay();

    recoverWith(Map.of());

    assertThat(readAfter(cursor)).isEqualTo(new Backup.NotSubscribed());
  }

  @Test
  void orHasGoneBackToBeforeTheBackupEvenIfItsNumbersAreAheadOfItsClock() {
    recoverAheadOfTheClock();
    long cursor = backUp();
    pay();

    recoverAheadOfTheClock();

    assertThat(readAfter(cursor)).isEqualTo(new Backup.NotSubscribed());
  }

  @Test
  void aCursorAtTheOnlyBatchThatWasLostHasExpired() {
    long start = backUp();
    Map<Bytes, Object> survivor = Map.copyOf(table.rows);
    pay();
    long cursor = ((Backup.FeedChanges) readAfter(start)).last();

    recoverWith(survivor);
    pay();

    assertThat(readAfter(cursor)).isEqualTo(new Backup.NotSubscribed());
  }

  /** B2044. The log is ahead of its clock, so each copy of it counts on by one. */
  @Test
  void aCopyOfTheLogGivesTheSameNumbersAnotherAuthor() {
    recoverAheadOfTheClock();
    long start = backUp();
    Backup.Changes shared = changesAfter(start);
    Map<Bytes, Object> copy = Map.copyOf(table.rows);
    pay();
    ChangeBatch original = changesAfter(start).batches().getLast();
    assertThat(changesAfter(original.sequence()).afterAuthor()).isEqualTo(original.author());

    restartWith(copy);
    pay();

    assertThat(changesAfter(original.sequence()).afterAuthor()).isNotEqualTo(original.author());
    assertThat(changesAfter(original.previous()).afterAuthor())
        .isEqualTo(shared.batches().getLast().author());
  }

  @Test
  void largeCommitsThatWriteLittleDoNotShareABatch() {
    backUp();
    var ops =
        new ArrayList<Op>(Collections.nCopies(7, new Op.Set(KEY, Bytes.wrap(new byte[1 << 20]))));
    ops.add(new Op.Delete(KEY));

    for (int count = 0; count < 6; count++) {
      store.transact(List.of(new Subtransaction(Optional.empty(), ops)), _ -> {});
    }
    store.simulation.runFor(Duration.ofSeconds(1));

    List<ShardRow.LoggedChanges> batches =
        table.rows.values().stream()
            .filter(ShardRow.LoggedChanges.class::isInstance)
            .map(ShardRow.LoggedChanges.class::cast)
            .toList();
    assertThat(batches.stream().mapToInt(it -> it.batch().commits().size()).sum()).isEqualTo(6);
    assertThat(batches.stream().map(ShardRow::approximateBytes)).allMatch(bytes -> bytes < 8 << 20);
  }

  @Test
  void theNextLeaderKnowsOfTheLastRead() {
    long cursor = backUp();
    readAfter(cursor);
    passTicks(TICKS * 3 / 4);
    readAfter(cursor);

    table.beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
    passTicks(TICKS * 3 / 4);

    assertThat(readAfter(cursor)).isInstanceOf(Backup.FeedChanges.class);
  }

  /** B2263. Each leader loses the part of a tick that it had begun. */
  @Test
  void theTicksSinceABatchOutlastItsLeaderAndNeverRunAheadOfTime() {
    long cursor = backUp();
    passTicks(2);
    pay();
    int paid = changesAfter(cursor).batches().getLast().tick();
    assertThat(paid).isEqualTo(2);

    for (int leader = 0; leader < 4; leader++) {
      table.beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
      store.simulation.runFor(Backup.LEASE_TICK.multipliedBy(7).dividedBy(4));
    }

    assertThat(((Backup.FeedChanges) readAfter(cursor)).tick() - paid).isEqualTo(4);
  }

  @Test
  void backupsDoNotKeepOnAFeedWhoseReaderHasGone() {
    readAfter(backUp());
    for (int count = 0; count < 3; count++) {
      passTicks(TICKS / 2);
      backUp();
    }

    for (int count = 0; count < 17; count++) {
      store.run(new Op.Set(KEY, Bytes.wrap(new byte[1 << 20])));
    }
    passTicks(2);

    assertThat(store.simulation.marked("ended an idle feed")).isOne();
  }

  @Test
  void anIdThatIsMarkedUncertainEndsTheFeedOnlyTheFirstTime() {
    for (Class<?> answer : List.of(Backup.NotSubscribed.class, Backup.FeedChanges.class)) {
      long cursor = backUp();
      store
          .simulation
          .contextOf(READER)
          .send(Reconciliation.at(0, 0), new Reconciliation.MarkUncertain(List.of(KEY)));
      passTicks(1);

      assertThat(readAfter(cursor)).isInstanceOf(answer);
    }
  }

  /** B354. A replica that leads for the first time marks the ids of a recovery long ago. */
  @Test
  void norDoesOneThatHasBeenForgottenSince() {
    long deadline = 1_000;
    recoverWith(Map.of(RowKeys.GENERATION, new ShardRow.Generation(9, deadline + 1)));
    long cursor = backUp();
    var order = new Reconciliation.MarkUncertain(List.of(TransactionIds.dated("t", deadline)));
    store.simulation.contextOf(READER).send(Reconciliation.at(0, 0), order);
    passTicks(1);

    assertThat(readAfter(cursor)).isInstanceOf(Backup.FeedChanges.class);
  }

  @Test
  void aBatchGoesOnlyOnceItIsPastTheTimeOrTheBytes() {
    var random = new Random(1);
    var bytesAtTick = new ArrayList<>(List.of(0L));
    FeedRetention feed = FeedRetention.after(0).renewed(TICKS, true, 0).withSegment(0, 0);
    // A batch for each tick, with that tick's number.
    for (int tick = 1; tick < 10_000; tick++) {
      long bytes = bytesAtTick.getLast() + (random.nextInt(30) == 0 ? 1L << 30 : 1);
      bytesAtTick.add(bytes);
      feed = feed.renewed(TICKS, true, bytes).older(bytes);
      feed = feed.needsSegment(bytes) ? feed.withSegment(tick, bytes) : feed;

      long age = tick - feed.keptAfter();
      long kept = bytes - bytesAtTick.get((int) feed.keptAfter());
      assertThat(feed.keptAfter() == 0 || age >= TICKS || kept >= 4L << 30).isTrue();
      assertThat(kept).isLessThan(5L << 30);
      assertThat(age).isLessThanOrEqualTo(2 * TICKS);
    }
  }

  private void passTicks(int ticks) {
    store.simulation.runFor(Backup.LEASE_TICK.multipliedBy(ticks));
  }

  private long backUp() {
    long cursor = ((Backup.Subscribed) ask(new Backup.Subscribe(TICKS))).sequence();
    ask(new Backup.ReadChanges(cursor, 1, TICKS));
    ask(new Backup.Unsubscribe());
    return cursor;
  }

  private void pay() {
    store.run(new Op.Add(KEY, 10));
  }

  private void recoverAheadOfTheClock() {
    long ahead = 1L << 50;
    var head =
        new ShardRow.ChangeLogHead(
            new LogDependency(0, 1, 1, 1, 1), ahead, ahead, 0, List.of(), Optional.empty(), 0, 0);
    recoverWith(Map.of(RowKeys.CHANGE_LOG_HEAD, head));
  }

  private void recoverWith(Map<Bytes, Object> rows) {
    table.forcedAt++;
    restartWith(rows);
  }

  private void restartWith(Map<Bytes, Object> rows) {
    table.rows.clear();
    table.rows.putAll(rows);
    table.recoveryPoint++;
    store.simulation.incarnation += 1_000_003;
    table.beginNextLeadership(store.simulation.contextOf(Table.REPLICA.at(0, "0")));
    store.simulation.runFor(Duration.ofSeconds(1));
  }

  private Backup.Changes changesAfter(long cursor) {
    return ((Backup.FeedChanges) readAfter(cursor)).changes();
  }

  private Backup.Answer readAfter(long cursor) {
    return ask(new Backup.ReadFeed(cursor, Backup.MOST_BYTES, TICKS, false));
  }

  private Backup.Answer ask(Backup.Query query) {
    store
        .simulation
        .contextOf(READER)
        .send(Backup.at(0, 0), new Backup.Request(1, 1, 0, query, READER));
    store.simulation.runFor(Duration.ofMillis(100));
    return replies.removeLast().answer();
  }
}
