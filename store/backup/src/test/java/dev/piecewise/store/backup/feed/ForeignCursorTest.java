package dev.piecewise.store.backup.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/**
 * B2044. The first of two shards has batches of two commits, numbered from 1. Its log is written as
 * their authors, where {@code 0} is an earlier release. The second shard's is empty.
 */
class ForeignCursorTest {
  private static final int HALF = Slots.COUNT / 2;
  private static final String ORIGINAL = "00111";
  private static final String COPY = "001222";

  private final List<FeedCursor> cursors = new ArrayList<>();

  @Test
  void aCopyTakesJustTheCursorsFromBeforeItWasMade() {
    read(feedAfter(at(0)), ORIGINAL);
    List<FeedCursor> ofOriginal = List.copyOf(cursors);
    assertThat(ofOriginal).hasSize(10);

    for (int lines = 1; lines <= ofOriginal.size(); lines++) {
      FeedCursor cursor = FeedCursor.parse(ofOriginal.get(lines - 1).text("c"), "c").orElseThrow();
      assertThat(read(feedAfter(cursor), ORIGINAL)).isEqualTo(10 - lines);
      if (lines <= 6) {
        assertThat(read(feedAfter(cursor), COPY)).isEqualTo(12 - lines);
      } else {
        assertIsRefused(feedAfter(cursor), COPY);
      }
    }
  }

  @Test
  void aCursorWithinABatchThatTheCopyLacksIsRefused() {
    read(feedAfter(at(0)), ORIGINAL);

    assertIsRefused(feedAfter(cursors.get(6)), "001");
  }

  @Test
  void aRunningReaderDoesNotGoOnInACopy() {
    FeedProtocol feed = feedAfter(at(0));
    read(feed, ORIGINAL);

    assertIsRefused(feed, COPY);
  }

  @Test
  void aCursorOfAnEarlierReleaseFitsOnlyWhatThatReleaseWrote() {
    assertThat(read(feedAfter(at(2)), COPY)).isEqualTo(8);
    assertIsRefused(feedAfter(at(3)), COPY);
  }

  private void assertIsRefused(FeedProtocol feed, String log) {
    assertThatThrownBy(() -> read(feed, log)).isInstanceOf(ForeignCursor.class);
    assertThat(cursors).isEmpty();
  }

  private static FeedCursor at(long batch) {
    return new FeedCursor(
        List.of(new FeedCursor.Place(0, batch, 0), new FeedCursor.Place(HALF, 0, 0)), 0);
  }

  private static FeedProtocol feedAfter(FeedCursor cursor) {
    return new FeedProtocol(Optional.of(cursor), List.of(), true, 1, Backup.MOST_BYTES);
  }

  /** Returns the number of lines. */
  private int read(FeedProtocol feed, String log) {
    cursors.clear();
    for (int round = 0; round < 10; round++) {
      for (Call call : feed.callsAfter(0)) {
        feed.accept(replyTo(call, call.slot() == 0 ? log : ""), it -> cursors.add(it.cursor()));
      }
    }
    return cursors.size();
  }

  private static Backup.Reply replyTo(Call call, String log) {
    int[] authors = ("0" + log).chars().map(it -> it - '0').toArray();
    int after = (int) ((Backup.ReadFeed) call.query()).after();
    var part = Subtransaction.of(new Op.Delete(Bytes.of("key")));
    var commit = new ChangeBatch.Commit(part, Optional.empty(), 1, 0, 0, 0, List.of());
    var batches = new ArrayList<ChangeBatch>();
    for (int next = after + 1; next <= log.length(); next++) {
      batches.add(
          new ChangeBatch(
              next,
              next,
              List.of(),
              List.of(commit, commit),
              next - 1,
              0,
              0,
              Long.MAX_VALUE,
              false,
              authors[next],
              authors[next - 1],
              0));
    }
    var changes = new Backup.Changes(after, authors[after], batches, true);
    return new Backup.Reply(
        call.number(),
        new SlotRange(call.slot(), call.slot() + HALF - 1),
        LogDependency.startOf(call.slot() / HALF).at(0, log.length()),
        new Backup.FeedChanges(changes, Long.MAX_VALUE, log.length(), 0, 0));
  }
}
