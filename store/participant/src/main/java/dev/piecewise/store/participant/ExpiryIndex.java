package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Expiry;
import dev.piecewise.store.contracts.ops.VersionedValue;

/**
 * The keys that have an expiry, in the order of its time. A key's row here is written with the key.
 * A split's child inherits all of them, and each side drops the other's as they fall due.
 */
public final class ExpiryIndex {
  private static final Bytes START = Bytes.of("sz");
  static final Bytes END = RowKeys.beyond(START);

  private final WritePipeline writePipeline;

  /** No row is below this. A scan from here need not wade through the rows that were deleted. */
  private Bytes lowest = END;

  /** The lowest row that the sweep under way may not come to. */
  private Bytes lowestUnseen = END;

  private long earliestMillis = Expiry.NEVER;

  ExpiryIndex(WritePipeline writePipeline) {
    this.writePipeline = writePipeline;
  }

  public static boolean isRow(Bytes row) {
    return row.compareTo(START) > 0 && row.compareTo(END) < 0;
  }

  public static long millisIn(Bytes row) {
    return row.equals(END) ? Expiry.NEVER : row.longAt(START.length());
  }

  public static Bytes keyIn(Bytes row) {
    return row.slice(START.length() + Long.BYTES, row.length());
  }

  static Bytes rowOf(long atMillis, Bytes key) {
    return START.concat(Bytes.ofLong(atMillis)).concat(key);
  }

  static Bytes lower(Bytes row, Bytes other) {
    return row.compareTo(other) < 0 ? row : other;
  }

  void forgetRecovered() {
    lowest = END;
    earliestMillis = Expiry.NEVER;
  }

  void recover(ShardRow.EarliestExpiry row) {
    lowest = rowOf(row.atMillis(), Bytes.EMPTY);
    earliestMillis = row.atMillis();
  }

  /** If so, no key here ever falls due. */
  boolean isEmpty() {
    return earliestMillis == Expiry.NEVER;
  }

  long earliestMillis() {
    return earliestMillis;
  }

  /** Comes before the row changes. */
  void update(CachedRow row, VersionedValue next) {
    long beforeMillis = row.cell().endMillis();
    if (beforeMillis != next.endMillis()) {
      Bytes key = RowKeys.keyIn(row.key);
      if (beforeMillis != Expiry.NEVER) {
        // Its place in the write tells a recording's reader when the key ended.
        writePipeline.deleteLast(rowOf(beforeMillis, key));
      }
      add(key, next);
    }
  }

  /** A table that is no snapshot of any moment may lack a key's row, or have one too many. */
  void mend(Disk.Row data) {
    VersionedValue cell = ((ShardRow.Data) data.value()).cell();
    add(RowKeys.keyIn(data.key()), cell);
    if (cell.expiry().isPresent()) {
      // A chunk may have replaced this row since the leader read it.
      writePipeline.put(RowKeys.EARLIEST_EXPIRY, new ShardRow.EarliestExpiry(earliestMillis));
    }
  }

  /** Returns where a sweep begins. Its first page must show all the writes so far. */
  Bytes beginSweep() {
    lowestUnseen = END;
    return lowest;
  }

  /** Notes a row that the sweep under way has passed, or may have. */
  void keep(Bytes row) {
    lowestUnseen = lower(lowestUnseen, row);
    setLowest(lower(lowest, row));
  }

  /** Below this row, the sweep has left only what it was told to {@link #keep}. */
  void sweptUpTo(Bytes row) {
    setLowest(lower(lowestUnseen, row));
  }

  private void add(Bytes key, VersionedValue cell) {
    if (cell.expiry().isPresent()) {
      Bytes row = rowOf(cell.endMillis(), key);
      writePipeline.put(row, new ShardRow.Due());
      keep(row);
    }
  }

  private void setLowest(Bytes row) {
    lowest = row;
    if (millisIn(row) == earliestMillis) {
      return;
    }
    earliestMillis = millisIn(row);
    if (isEmpty()) {
      writePipeline.delete(RowKeys.EARLIEST_EXPIRY);
    } else {
      writePipeline.put(RowKeys.EARLIEST_EXPIRY, new ShardRow.EarliestExpiry(earliestMillis));
    }
  }
}
