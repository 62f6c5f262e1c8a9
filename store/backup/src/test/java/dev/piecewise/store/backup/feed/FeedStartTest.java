package dev.piecewise.store.backup.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.backup.BackupProtocol.Call;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.backup.ChangeBatch;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B2021. Two shards that share no transaction. Each transaction is named by its time. */
class FeedStartTest {
  private static final int HALF = Slots.COUNT / 2;
  private static final long TICK = Backup.LEASE_TICK.toMillis();
  private static final long NOW = 100_000;
  private static final List<SlotRange> SLOTS =
      List.of(new SlotRange(0, HALF - 1), new SlotRange(HALF, Slots.COUNT - 1));

  /** The times of each log's batches. The first only begins a segment. */
  private final List<List<Long>> logs =
      List.of(new ArrayList<>(List.of(10L, 20L, 30L, 60L)), new ArrayList<>(List.of(40L, 50L)));

  /** How far behind the clock was that dated each log's batches. */
  private final long[] behind = new long[2];

  @Test
  void itBeginsWhereTheShortestLogDoesAndGivesACursorForTheRest() {
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(50L, 60L);
    assertThat(completeAfter(feed)).isEqualTo(TICK);
    assertThat(feed.start().leftOut()).isEqualTo(2);
    assertThat(read(feedAfter(Optional.of(feed.start().earliest()))))
        .containsExactly(20L, 30L, 50L, 60L);
  }

  /** B2145. The reader's own first call turns the second shard's log on, and comes late. */
  @Test
  void whatOneShardCommitsBeforeAnotherHasAnsweredIsLeftOut() {
    logs.getFirst().subList(1, 4).clear();
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.accept(replyTo(feed.callsAfter(0).getFirst()), _ -> {});
    logs.getFirst().addAll(List.of(20L, 30L, 60L));

    assertThat(read(feed)).containsExactly(50L, 60L);
  }

  /** B2146. */
  @Test
  void whatAClockThatIsALittleBehindCouldExplainIsNot() {
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.start().noteSkew(clocksApart(15, 0));

    assertThat(read(feed)).containsExactly(30L, 50L, 60L);
    assertThat(completeAfter(feed)).isEqualTo(TICK);
  }

  /** B2263. The leader of now has a right clock. */
  @Test
  void theTimeHoldsThoughALogBeganByAClockThatWasBehind() {
    setLogs(List.of(10_000L, 70_000L), List.of(44_999L, 80_000L));
    behind[1] = 30_000;
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(80_000L, 70_000L);
    assertThat(completeAfter(feed)).isBetween(44_999L, 44_999L + 2 * TICK);
  }

  /** B2263. By its time, the transaction is from before the other log began. */
  @Test
  void andThoughSuchAClockHasATransactionLeftOut() {
    setLogs(List.of(10_000L, 62_000L, 90_000L), List.of(40_000L, 80_000L));
    behind[0] = 30_000;
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(90_000L, 80_000L);
    assertThat(completeAfter(feed)).isBetween(62_000L, 62_000L + 2 * TICK);
  }

  /** B2261. */
  @Test
  void andThoughSlowAnswersHideAClockThatIsStillBehind() {
    setLogs(List.of(10_000L, 70_000L), List.of(40_000L, 80_000L));
    behind[1] = 600;
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.start().noteSkew(clocksApart(600, 500));
    read(feed);

    assertThat(completeAfter(feed)).isBetween(40_000L, 40_000L + 2 * TICK);
  }

  @Test
  void aLogThatHasJustBegunIsCompleteFromNow() {
    setLogs(List.of(10_000L, 70_000L), List.of(NOW));
    FeedProtocol feed = feedAfter(Optional.empty());
    read(feed);

    assertThat(completeAfter(feed)).isEqualTo(NOW);
  }

  @Test
  void aClockThatWasAheadHidesNothing() {
    logs.get(1).removeLast();
    behind[1] = -1_000_000;
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(20L, 30L, 60L);
    assertThat(feed.start().trustsClocks()).isFalse();
    assertThat(completeAfter(feed)).isEqualTo(TICK);
  }

  @Test
  void clocksThatDisagreeLeaveNothingOut() {
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.start().noteSkew(clocksApart(251, 0));

    assertThat(read(feed)).containsExactly(20L, 30L, 50L, 60L);
    assertThat(feed.start().trustsClocks()).isFalse();
    assertThat(completeAfter(feed)).isEqualTo(TICK);
  }

  @Test
  void clocksDisagreeOnlyByMoreThanTheRoundTripsExplain() {
    var clocks = new LeaderClocks();
    assertThat(clocks.skewMillis()).isZero();
    clocks.hear(1_000_000, 0, 10);
    clocks.hear(1_009_000, 0, 9_000);
    clocks.hear(1_000_000, 0, 9_000);
    assertThat(clocks.skewMillis()).isZero();

    clocks.hear(1_009_500, 10_000, 10_010);
    assertThat(clocks.skewMillis()).isEqualTo(500);
  }

  private void setLogs(List<Long> first, List<Long> second) {
    logs.forEach(List::clear);
    logs.getFirst().addAll(first);
    logs.getLast().addAll(second);
  }

  /** Each log has a count of its own. */
  private static int tickOf(int shard, long millis) {
    return 1_000 * shard + (int) (millis / TICK);
  }

  private static long completeAfter(FeedProtocol feed) {
    return NOW - feed.start().completeFor().toMillis();
  }

  private static LeaderClocks clocksApart(long millis, long roundTripMillis) {
    var clocks = new LeaderClocks();
    clocks.hear(millis, 0, roundTripMillis);
    clocks.hear(0, 0, roundTripMillis);
    return clocks;
  }

  private static FeedProtocol feedAfter(Optional<FeedCursor> cursor) {
    return new FeedProtocol(cursor, List.of(0, HALF), true, 1, Backup.MOST_BYTES);
  }

  /** A line may wait for each quiet shard to be asked once more. */
  private List<Long> read(FeedProtocol feed) {
    var lines = new ArrayList<Long>();
    for (int round = 0; round < 10; round++) {
      for (Call call : feed.callsAfter(0)) {
        feed.accept(replyTo(call), entry -> lines.add(entry.ops().getFirst().key().longAt(0)));
      }
    }
    assertThat(feed.hasCaughtUp()).isTrue();
    return lines;
  }

  private Backup.Reply replyTo(Call call) {
    int shard = call.slot() / HALF;
    List<Long> times = logs.get(shard);
    long after = Math.max(0, ((Backup.ReadFeed) call.query()).after());
    var batches = new ArrayList<ChangeBatch>();
    for (int before = (int) after; before < times.size(); before++) {
      long millis = times.get(before);
      var part = Subtransaction.of(new Op.Delete(Bytes.ofLong(millis)));
      var commit = new ChangeBatch.Commit(part, Optional.empty(), 1, 0, 0, 0, List.of());
      List<ChangeBatch.Commit> commits = before == 0 ? List.of() : List.of(commit);
      batches.add(
          new ChangeBatch(
              before + 1L,
              before + 1L,
              List.of(),
              commits,
              before,
              0,
              millis - behind[shard],
              Long.MAX_VALUE,
              false,
              0,
              0,
              tickOf(shard, millis)));
    }
    var changes = new Backup.Changes(after, 0, batches, true);
    return new Backup.Reply(
        call.number(),
        SLOTS.get(shard),
        LogDependency.startOf(shard).at(0, times.size()),
        new Backup.FeedChanges(changes, Long.MAX_VALUE, times.size(), NOW, tickOf(shard, NOW)));
  }
}
