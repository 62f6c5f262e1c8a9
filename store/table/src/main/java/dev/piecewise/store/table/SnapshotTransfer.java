package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Interface;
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
   * A {@link Disk.Range} of a table at a position, where the command has that stamp.
   *
   * @param exactFrom no row is of a later position
   */
  record Chunk(
      Bytes from,
      Bytes to,
      List<Disk.Change> rows,
      long sizeBytes,
      long position,
      long stamp,
      long exactFrom)
      implements SnapshotTransfer {
    Chunk(Disk.Range range, long position, long stamp, long exactFrom) {
      this(range.from(), range.to(), range.rows(), range.sizeBytes(), position, stamp, exactFrom);
    }

    Disk.Range range() {
      return new Disk.Range(from, to, rows, sizeBytes);
    }
  }
}
