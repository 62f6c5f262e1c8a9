package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The rows on disk, and the position that they stand at.
 *
 * <p>Rows may be <em>ahead</em> of the position, never behind: <b>each key has its value as of the
 * position, unless a later committed command writes that key</b>. Applying the next command keeps
 * this true, and so does replacing any range with that of a replica which is further on. At the end
 * of the log the table is therefore exact, and a copy needs no staging area, no frozen source, and
 * no clearing up after a crash. Only a forced restart, which ends the log early, needs the {@link
 * BeforeImage}.
 */
public final class StoredTable {
  /** Holds the position, as a {@code Long}, beyond the reach of the client's keys. */
  public static final Bytes POSITION_KEY = Table.END.concat(Bytes.of("position"));

  /** Holds the stamp of the command at that position, by which logs are compared with the table. */
  private static final Bytes STAMP_KEY = Table.END.concat(Bytes.of("stamp"));

  /** Holds the latest position of any copied rows. Before that, the table is not exact. */
  public static final Bytes COPIED_KEY = Table.END.concat(Bytes.of("copied"));

  private final BeforeImage beforeImage = new BeforeImage();
  private long position;
  private long stamp;
  private long exactFrom;

  long position() {
    return position;
  }

  long stamp() {
    return stamp;
  }

  long exactFrom() {
    return exactFrom;
  }

  /** Null unless a forced restart would take the table back, to this position. */
  Long positionBeforeCopy() {
    return position < exactFrom && beforeImage.exists() ? beforeImage.position() : null;
  }

  void recover(Disk disk) {
    exactFrom = disk.get(COPIED_KEY) instanceof Long stored ? stored : 0;
    stamp = disk.get(STAMP_KEY) instanceof Long stored ? stored : Log.NO_STAMP;
    position = disk.get(POSITION_KEY) instanceof Long stored ? stored : 0;
    beforeImage.recover(disk);
    // A release that knows no image may have replaced the rows that a partial one lacks.
    if (beforeImage.exists() && (position >= exactFrom || !beforeImage.isWhole())) {
      discardImage(disk);
    }
  }

  /** The position goes into the same write as the rows, so no crash can part them. */
  void apply(long next, TableBatch tableBatch, Disk disk) {
    Require.ofSender(next == position + 1, "commands are applied in order, without gaps");
    List<Disk.Change> changes =
        next < exactFrom
            ? beforeImage.updatedAfter(tableBatch.changes(), next)
            : beforeImage.discardedAfter(tableBatch.changes());
    disk.write(stamped(changes, tableBatch.stamp()), new Disk.Put(POSITION_KEY, next));
    position = next;
  }

  /** These changes, and one that stores the stamp if that is new. */
  private List<Disk.Change> stamped(List<Disk.Change> changes, long next) {
    if (next == stamp) {
      return changes;
    }
    stamp = next;
    var all = new ArrayList<>(changes);
    all.add(new Disk.Put(STAMP_KEY, next));
    return all;
  }

  List<Disk.Row> answer(Table.Query query, Disk disk) {
    return switch (query) {
      case Table.Scan scan ->
          Page.read(scan.from(), scan.to(), scan.limit(), scan.bytes(), disk).rows;
      case Table.Read read -> {
        var rows = new ArrayList<Disk.Row>(read.keys().size());
        for (Bytes key : read.keys()) {
          Object value = disk.get(key);
          if (value != null) {
            rows.add(new Disk.Row(key, value));
          }
        }
        yield rows;
      }
    };
  }

  /** Empty if the disk has put the scan off, and will remind. */
  Optional<List<Disk.Row>> tryToAnswer(Table.Scan scan, Object reminder, Disk disk) {
    var page = new Page(scan.limit(), scan.bytes());
    return page.isFull() || disk.tryToScanWhile(scan.from(), scan.to(), page::take, reminder)
        ? Optional.of(page.rows)
        : Optional.empty();
  }

  /**
   * Cuts a chunk that ends with the table, or with the row that takes it to {@code bytes}. Empty if
   * the disk does that in the background, and will remind.
   */
  Optional<SnapshotTransfer.Chunk> tryToCutChunk(
      Bytes from, int bytes, Function<SnapshotTransfer.Chunk, Object> reminder, Disk disk) {
    // The table may have gone on by the time that the rows have been read.
    long cutAt = position;
    long itsStamp = stamp;
    long latest = Math.max(position, exactFrom);
    Function<Disk.Range, SnapshotTransfer.Chunk> chunkOf =
        range -> new SnapshotTransfer.Chunk(range, cutAt, itsStamp, latest);
    return disk.readInBackground(from, Table.END, bytes, chunkOf.andThen(reminder))
        ? Optional.empty()
        : Optional.of(chunkOf.apply(Page.readRange(from, Table.END, bytes, disk)));
  }

  /**
   * Whether a chunk must wait for {@link #keepRows}. A table that an earlier release has left
   * inexact has no state to go back to.
   */
  boolean hasRowsToKeepBefore(SnapshotTransfer.Chunk chunk) {
    return beforeImage.exists()
        ? !beforeImage.isWhole()
        : position >= exactFrom && chunk.exactFrom() > position;
  }

  /** Keeps one page, and returns its size. */
  long keepRows(Disk disk) {
    return beforeImage.extend(position, disk);
  }

  void replaceRange(SnapshotTransfer.Chunk chunk, Disk disk) {
    Require.that(chunk.position() >= position, "rows never fall behind the position");
    exactFrom = Math.max(exactFrom, chunk.exactFrom());
    disk.replace(chunk.range(), new Disk.Put(COPIED_KEY, exactFrom));
  }

  void discardImage(Disk disk) {
    disk.write(beforeImage.discardedAfter(List.of()));
  }

  void erase(Disk disk) {
    disk.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, Table.END.concat(Table.END))));
    position = 0;
    stamp = Log.NO_STAMP;
    exactFrom = 0;
  }

  /**
   * The log starts anew, so the commands that rows may be waiting for will never come, and their
   * copy is undone a page at a time. Returns where the next page begins, unless it has restarted.
   */
  Optional<Bytes> restartAt(long next, Bytes undoneTo, Disk disk) {
    if (positionBeforeCopy() != null) {
      if (position > beforeImage.position()) {
        // This goes first, or a crash would leave rows that are behind the position.
        position = beforeImage.position();
        disk.write(stamped(List.of(), Log.NO_STAMP), new Disk.Put(POSITION_KEY, position));
      }
      Optional<Bytes> rest = beforeImage.putBack(undoneTo, disk);
      if (rest.isPresent()) {
        return rest;
      }
    } else if (position < exactFrom) {
      disk.put(Table.TORN, true);
    }
    skipTo(next, Log.NO_STAMP, 0, disk);
    return Optional.empty();
  }

  /**
   * Every range has been replaced with one from {@code copied} to {@code latest}, or the log has
   * skipped.
   */
  void skipTo(long copied, long itsStamp, long latest, Disk disk) {
    Require.that(copied >= position, "the position never goes back");
    List<Disk.Change> changes = List.of(new Disk.Put(COPIED_KEY, latest));
    disk.write(
        stamped(copied < latest ? changes : beforeImage.discardedAfter(changes), itsStamp),
        new Disk.Put(POSITION_KEY, copied));
    position = copied;
    exactFrom = latest;
  }
}
