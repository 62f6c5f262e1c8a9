package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import java.util.function.BiConsumer;

/** The rows of a shard that is founded with keys: those that setting each once would leave. */
public final class FirstRows {
  private FirstRows() {}

  public static void ofKey(Bytes key, Bytes value, BiConsumer<Bytes, Stored> rows) {
    Bytes row = RowKeys.data(key);
    Cell cell = Cell.ABSENT.holding(value);
    // No number is this long.
    if (value.length() > Settings.INLINE_BYTES) {
      rows.accept(row, new Stored.Data(cell.outline()));
      rows.accept(RowKeys.bodyOf(row), new Stored.Body(value));
    } else {
      rows.accept(row, new Stored.Data(cell));
    }
  }

  /** For the shard as a whole, given how many keys it has. */
  public static void ofCount(long keys, BiConsumer<Bytes, Stored> rows) {
    rows.accept(RowKeys.CENSUS, new Stored.Census(keys));
  }
}
