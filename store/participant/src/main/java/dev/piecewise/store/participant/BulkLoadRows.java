package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.function.BiConsumer;

/** The rows of a shard that is founded with keys: those that setting each once would leave. */
public final class BulkLoadRows {
  private BulkLoadRows() {}

  public static void ofKey(Bytes key, Bytes value, BiConsumer<Bytes, ShardRow> rows) {
    Bytes row = RowKeys.data(key);
    VersionedValue versionedValue = VersionedValue.ABSENT.holding(value);
    // No number is this long.
    if (value.length() > ParticipantSettings.INLINE_BYTES) {
      rows.accept(row, new ShardRow.Data(versionedValue.outline()));
      rows.accept(RowKeys.bodyOf(row), new ShardRow.LargeValue(value));
    } else {
      rows.accept(row, new ShardRow.Data(versionedValue));
    }
  }

  /** For the shard as a whole, given how many keys it has. */
  public static void ofCount(long keys, BiConsumer<Bytes, ShardRow> rows) {
    rows.accept(RowKeys.KEY_COUNT, new ShardRow.KeyCount(keys, 0));
  }
}
