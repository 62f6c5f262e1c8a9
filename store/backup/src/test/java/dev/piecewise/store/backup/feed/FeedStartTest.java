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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B2021. Two shards that share no transaction. Each transaction is named by its time. */
class FeedStartTest {
  private static final int HALF = Slots.COUNT / 2;
  private static final List<SlotRange> SLOTS =
      List.of(new SlotRange(0, HALF - 1), new SlotRange(HALF, Slots.COUNT - 1));

  /** The times of each log's batches. The first only begins a segment. */
  private final List<List<Long>> logs =
      List.of(new ArrayList<>(List.of(10L, 20L, 30L, 60L)), new ArrayList<>(List.of(40L, 50L)));

  @Test
  void itBeginsWhereTheShortestLogDoesAndGivesACursorForTheRest() {
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(50L, 60L);
    assertThat(feed.start().completeAfter()).contains(Instant.ofEpochMilli(40 + 250));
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
    assertThat(feed.start().completeAfter()).contains(Instant.ofEpochMilli(40 + 250));
  }

  /** B2261. The shortest log may have begun at 640 by the other shard's clock. */
  @Test
  void theTimeHoldsThoughSlowAnswersHideAClockThatIsFarBehind() {
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.start().noteSkew(clocksApart(600, 500));
    read(feed);

    assertThat(feed.start().completeAfter().orElseThrow())
        .isAfterOrEqualTo(Instant.ofEpochMilli(40 + 600));
  }

  @Test
  void aClockThatWasAheadHidesNothing() {
    logs.get(1).clear();
    logs.get(1).add(1_000_000L);
    FeedProtocol feed = feedAfter(Optional.empty());

    assertThat(read(feed)).containsExactly(20L, 30L, 60L);
    assertThat(feed.start().completeAfter()).isEmpty();
  }

  @Test
  void clocksThatDisagreeLeaveNothingOutAndGiveNoTime() {
    FeedProtocol feed = feedAfter(Optional.empty());
    feed.start().noteSkew(clocksApart(251, 0));

    assertThat(read(feed)).containsExactly(20L, 30L, 50L, 60L);
    assertThat(feed.start().completeAfter()).isEmpty();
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
              millis,
              Long.MAX_VALUE,
              false,
              0,
              0));
    }
    var changes = new Backup.Changes(after, 0, batches, true);
    return new Backup.Reply(
        call.number(),
        SLOTS.get(shard),
        LogDependency.startOf(shard).at(0, times.size()),
        new Backup.FeedChanges(changes, Long.MAX_VALUE, times.size(), 100));
  }
}
