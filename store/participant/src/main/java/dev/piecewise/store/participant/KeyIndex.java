package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/**
 * The keys of {@link KeyRanges}, in key order. An entry is written with its key. It may outlive the
 * key, so a {@link RangeReader} looks each one up.
 *
 * <p>A table of the first release has no entries. Its leader adds them a page at a time, while it
 * serves all but the scans of ranges.
 */
final class KeyIndex {
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final int pageRows;
  private boolean begun;

  KeyIndex(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      Keyspace keyspace,
      int pageRows) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    this.pageRows = pageRows;
  }

  static void update(Bytes dataRow, boolean present, WritePipeline writePipeline) {
    Bytes key = RowKeys.keyIn(dataRow);
    if (!KeyRanges.isIndexed(key)) {
      return;
    }
    if (present) {
      writePipeline.put(RowKeys.indexEntry(key), new ShardRow.IndexEntry());
    } else {
      writePipeline.delete(RowKeys.indexEntry(key));
    }
  }

  /** Follows every input while the shard serves. */
  void buildIfMissing(Context context) {
    if (!keyspace.count().indexed() && !begun) {
      begun = true;
      scanFrom(RowKeys.dataFrom(ScanCursors.startOf(slotOwnership.heldSlots().first())), context);
    }
  }

  /** A key that the page shows as absent may have been written since, so no entry is deleted. */
  void scanned(List<Disk.Row> page, Context context) {
    List<Disk.Row> held =
        page.stream()
            .filter(row -> slotOwnership.heldSlots().contains(RowKeys.slotIn(row.key())))
            .toList();
    for (Disk.Row row : held) {
      if (((ShardRow.Data) row.value()).cell().isPresent()) {
        update(row.key(), true, writePipeline);
      }
    }
    if (held.size() < pageRows) {
      context.mark("indexed the keys of an earlier release");
      keyspace.markIndexed();
    } else {
      scanFrom(RowKeys.after(page.getLast().key()), context);
    }
  }

  /** Each page waits for the entries of the last, which bounds the memory that they take. */
  private void scanFrom(Bytes row, Context context) {
    Bytes end = RowKeys.dataFrom(ScanCursors.startOf(slotOwnership.heldSlots().last() + 1));
    writePipeline.sendOnceDurable(
        context.self(Table.REPLICA),
        new Table.Scan(leadership, ReadPurpose.INDEX.id(), row, end, pageRows));
  }
}
