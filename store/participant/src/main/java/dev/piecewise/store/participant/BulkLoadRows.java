package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** The rows of a shard that is founded with keys: those that setting each once would leave. */
public final class BulkLoadRows {
  private BulkLoadRows() {}

  public static void ofKey(Bytes key, Bytes value, BiConsumer<Bytes, ShardRow> rows) {
    ofCell(key, VersionedValue.ABSENT.holding(value), rows);
  }

  private static void ofCell(
      Bytes key, VersionedValue versionedValue, BiConsumer<Bytes, ShardRow> rows) {
    Bytes row = RowKeys.data(key);
    Bytes value = versionedValue.value().orElseThrow();
    if (versionedValue.expiry().isPresent()) {
      rows.accept(ExpiryIndex.rowOf(versionedValue.endMillis(), key), new ShardRow.Due());
    }
    if (KeyRanges.isIndexed(key)) {
      rows.accept(RowKeys.indexEntry(key), new ShardRow.IndexEntry());
    }
    // No number is this long.
    if (value.length() > ParticipantSettings.INLINE_BYTES) {
      rows.accept(row, new ShardRow.Data(versionedValue.outline()));
      rows.accept(RowKeys.bodyOf(row), new ShardRow.LargeValue(value));
    } else {
      rows.accept(row, new ShardRow.Data(versionedValue));
    }
  }

  /** Takes a value, a stream's head, or one of its entries. No key has the version 0. */
  public static void ofContent(
      Bytes key, Backup.Content content, BiConsumer<Bytes, ShardRow> rows) {
    if (content instanceof Backup.Value value) {
      ofCell(key, value.cell(), rows);
      return;
    }
    if (content instanceof Backup.Entry(StreamEntry entry, _)) {
      rows.accept(EntryRows.of(key, 0).at(entry.number()), new ShardRow.Entry(entry));
      return;
    }
    StreamHead head = ((Backup.Head) content).head();
    var restored = new StreamHead(0, head.first(), head.next(), head.lastMillis());
    rows.accept(RowKeys.data(key), new ShardRow.Data(VersionedValue.ABSENT.holding(restored)));
    if (KeyRanges.isIndexed(key)) {
      rows.accept(RowKeys.indexEntry(key), new ShardRow.IndexEntry());
    }
  }

  /** The retention time of a dated id begins anew. */
  public static void ofId(Bytes id, RecordedOutcome outcome, BiConsumer<Bytes, ShardRow> rows) {
    rows.accept(
        RowKeys.id(id),
        new ShardRow.OutcomeRecord(
            outcome, 0, Optional.empty(), List.of(), !TransactionIds.isDated(id), false));
  }

  /** For a shard that has a key with an expiry. Its first sweep finds the earliest. */
  public static void ofExpiries(BiConsumer<Bytes, ShardRow> rows) {
    rows.accept(RowKeys.EARLIEST_EXPIRY, new ShardRow.EarliestExpiry(Expiry.AT_ONCE));
  }

  /** For the shard as a whole. */
  public static void ofShard(long keys, long undatedIds, BiConsumer<Bytes, ShardRow> rows) {
    rows.accept(RowKeys.KEY_COUNT, new ShardRow.KeyCount(keys, undatedIds));
  }

  /**
   * What the shard may not know of ids. A backup has no commit history.
   *
   * @param deadlinesBelowMillis empty if no shard is founded with ids
   */
  public static void ofUnknownIds(
      long expiredBelowMillis,
      OptionalLong deadlinesBelowMillis,
      List<IdFence.Closed> closed,
      BiConsumer<Bytes, ShardRow> rows) {
    Optional<ShardRow.HistoryGap> gap = Optional.empty();
    if (deadlinesBelowMillis.isPresent()) {
      gap = Optional.of(new ShardRow.HistoryGap(0, deadlinesBelowMillis.getAsLong(), 0));
      rows.accept(RowKeys.WATERMARKS, new ShardRow.Watermarks(0, 0, 0));
    }
    Optional<IdFence> fence =
        closed.isEmpty() ? Optional.empty() : Optional.of(IdFence.closing(closed));
    rows.accept(
        RowKeys.GENERATION,
        new ShardRow.Generation(0, expiredBelowMillis, gap, fence, List.of(), true, 0));
  }
}
