package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.Collections;
import java.util.List;

/** Answers a {@link Backup.ReadEntries}, by one query to the table. */
final class BackupEntryReader {
  private BackupEntryReader() {}

  static boolean isWithin(Backup.ReadEntries read, int slot) {
    return ScanCursors.slotOf(read.firstCursor()) == slot
        && ScanCursors.slotOf(read.lastCursor()) == slot;
  }

  static Table.Query query(Backup.ReadEntries read, long leadership) {
    Bytes from =
        Collections.max(
            List.of(EntryRows.startOf(read.firstCursor()), RowKeys.after(read.after())));
    Bytes to = RowKeys.beyond(EntryRows.startOf(read.lastCursor()));
    return new Table.Scan(leadership, ReadPurpose.BACKUP.id(), from, to, rows(read), bytes(read));
  }

  static Backup.Entries answer(Backup.ReadEntries read, List<Disk.Row> found) {
    long bytes = found.stream().mapToLong(row -> SizeEstimates.of(row.key(), row.value())).sum();
    boolean mayHaveMore = found.size() == rows(read) || bytes >= bytes(read);
    return new Backup.Entries(
        found.stream().map(EntryRows::parse).toList(),
        mayHaveMore ? found.getLast().key() : Bytes.EMPTY);
  }

  private static int rows(Backup.ReadEntries read) {
    return Math.clamp(read.rows(), 1, BackupPageReader.MOST_ROWS);
  }

  private static int bytes(Backup.ReadEntries read) {
    return Math.clamp(read.bytes(), 1, Backup.MOST_BYTES);
  }
}
