package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
import dev.piecewise.store.contracts.table.SizeEstimates;
import java.util.List;

/**
 * How one replica copies another's rows. The copier asks for one chunk at a time, which is the flow
 * control. The source keeps nothing for it: each chunk is cut from the live table.
 */
public sealed interface SnapshotTransfer {
  Interface<SnapshotTransfer> PEER = Interface.of("table peer", SnapshotTransfer.class);

  /** Asks for the rows from a key on, of a table that has applied {@code atLeast} commands. */
  record ChunkRequest(int copier, Bytes from, long atLeast) implements SnapshotTransfer {}

  /** From an operator: a forced restart is to keep the copied rows, though they are not exact. */
  record KeepCopy() implements SnapshotTransfer {}

  /**
   * All the rows from {@code from} up to but not including {@code to}, of a table at a position,
   * where the command has that stamp. If that table is not exact, its {@link
   * StoredTable#COPIED_KEY} follows as one more row, which every release can take.
   */
  record Chunk(Bytes from, Bytes to, List<Disk.Row> rows, long position, long stamp)
      implements SnapshotTransfer {
    public Chunk {
      rows = List.copyOf(rows);
    }

    /** No row is of a later position. */
    long exactFrom() {
      return !rows.isEmpty() && rows.getLast().key().equals(StoredTable.COPIED_KEY)
          ? (Long) rows.getLast().value()
          : position;
    }

    long sizeBytes() {
      return rows.stream().mapToLong(row -> SizeEstimates.of(row.key(), row.value())).sum();
    }
  }
}
