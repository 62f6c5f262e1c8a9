package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.table.SizeEstimates;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps in the table how far a {@link SplitCopy} has come, so that a later leader can go on from
 * there. After every write, <b>a child whose last chunk is one that the checkpoint names has each
 * row before the checkpoint just as it is here, unless that row is marked as {@link
 * ShardRow.DirtyMarker}</b>. Forgotten votes are the exception: they go by ranges, and each resumed
 * copy deletes them again.
 *
 * <p>So every leader marks what it changes, whether or not it has been asked to copy. A chunk is
 * named before it leaves, so a child that has seen writes which this table has lost is never taken
 * to fit. Dropping a checkpoint is always safe: the next copy then starts from nothing.
 */
final class SplitCheckpoint {
  /** A child that has left so many chunks unanswered is not worth more marks. */
  private static final int MOST_LABELS = 16;

  private final WritePipeline writePipeline;
  private final long mostIdleBytes;

  /** Null if there is none. Nothing but {@link #place} and {@link #recover} then has any effect. */
  private ShardRow.CopyProgress progress;

  /** The size of the marks that were written while no copy was under way. */
  private long idleBytes;

  SplitCheckpoint(WritePipeline writePipeline, ParticipantSettings.Copying limits) {
    this.writePipeline = writePipeline;
    mostIdleBytes = limits.backlogBytes();
  }

  void recover(ShardRow.CopyProgress stored) {
    progress = stored;
    writePipeline.markChangesTo(rowsBefore(stored.next()));
  }

  /** For a copy that has read nothing yet. */
  void place(SlotRange slots, int child, SplitTransfer.ChunkId first, SplitCopy splitCopy) {
    log(new ShardRow.CopyProgress(slots, child, List.of(first), splitCopy.nextRow(), 0, 0));
  }

  boolean isFor(SlotRange slots, int child, long epoch) {
    return progress != null
        && progress.slots().equals(slots)
        && progress.child() == child
        && progress.labels().getLast().epoch() == epoch
        && progress.labels().size() < MOST_LABELS;
  }

  ShardRow.CopyProgress progress() {
    return progress;
  }

  /** Notes that the open write makes a row count (1), or cease to (-1). */
  void count(Bytes row, int delta) {
    if (progress != null && RowKeys.isIn(rowsBefore(progress.next()), row)) {
      log(progress.labels(), progress.next(), progress.count().plus(row, delta));
    }
  }

  /** The checkpoint will move past the rows that have been read, once the child has them. */
  void onRead(SplitCopy splitCopy) {
    if (progress != null) {
      writePipeline.markChangesTo(rowsBefore(splitCopy.nextRow()));
    }
  }

  void onSent(SplitTransfer.ChunkId chunkId) {
    if (progress != null) {
      var labels = Stream.concat(progress.labels().stream(), Stream.of(chunkId)).toList();
      log(labels, progress.next(), progress.count());
    }
  }

  /** The child has logged every chunk of the copy so far. */
  void onReceipt(SplitTransfer.ChunkId chunkId, SplitCopy splitCopy) {
    if (progress != null) {
      var changedAgain = new HashSet<Bytes>();
      writePipeline.uncommitted().forEach(change -> changedAgain.add(RowKeys.of(change)));
      splitCopy.delivered().stream()
          .filter(row -> !changedAgain.contains(row))
          .forEach(row -> writePipeline.delete(RowKeys.markOf(row)));
      log(List.of(chunkId), splitCopy.nextRow(), splitCopy.countOnceWritten());
      idleBytes = 0;
    }
  }

  /** No order may ever come for it, and the marks must not grow for ever. */
  void onWrittenWhileIdle(Collection<Disk.Change> changes) {
    if (progress != null) {
      idleBytes +=
          changes.stream()
              .filter(change -> RowKeys.MARKS.contains(RowKeys.of(change)))
              .mapToLong(SizeEstimates::of)
              .sum();
      if (idleBytes > mostIdleBytes) {
        drop();
      }
    }
  }

  void dropUpTo(long epoch) {
    if (progress != null && progress.labels().getLast().epoch() <= epoch) {
      drop();
    }
  }

  void drop() {
    if (progress != null) {
      progress = null;
      idleBytes = 0;
      writePipeline.markChangesTo(List.of());
      writePipeline.delete(RowKeys.COPY_PROGRESS);
      writePipeline.deleteRange(RowKeys.MARKS.from(), RowKeys.MARKS.to());
    }
  }

  private List<RowKeys.Range> rowsBefore(Bytes end) {
    return RowKeys.inheritedWith(progress.slots()).stream()
        .filter(rows -> rows.from().compareTo(end) < 0)
        .map(rows -> rows.contains(end) ? new RowKeys.Range(rows.from(), end) : rows)
        .toList();
  }

  private void log(List<SplitTransfer.ChunkId> labels, Bytes next, ShardRow.KeyCount count) {
    log(
        new ShardRow.CopyProgress(
            progress.slots(), progress.child(), labels, next, count.keys(), count.permanentIds()));
  }

  private void log(ShardRow.CopyProgress next) {
    progress = next;
    writePipeline.put(RowKeys.COPY_PROGRESS, next);
  }
}
