package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What a child has yet to be sent of some slots. It is all in memory, so a new leader starts again,
 * or goes on from a {@link SplitCheckpoint}.
 *
 * <p>The table answers a scan with exactly the writes that it has acknowledged. So pages and
 * acknowledged writes, taken in the order in which they come, add up to the committed table, and no
 * row has to be read twice or held still.
 */
final class SplitCopy {
  private final ParticipantSettings.Copying limits;
  private final List<RowKeys.Range> ranges;

  /** The ranges, or parts of them, that have not been read. */
  private final Deque<RowKeys.Range> unread;

  /**
   * The last change to each row that has been read, until it is sent. A row that is unread needs
   * none, since its page will show it. {@link #isBehind} keeps this short.
   */
  private final SequencedMap<Bytes, Disk.Change> backlog = new LinkedHashMap<>();

  /** The keys and permanent ids that come or go in writes that the table has yet to acknowledge. */
  private final Deque<Turnover> turnover = new ArrayDeque<>();

  /** The marked rows that are to be read next. */
  private final List<Bytes> stale = new ArrayList<>();

  /** The rows whose changes are in the latest chunk. */
  private List<Bytes> carried = List.of();

  private long backlogBytes;
  private int chases;
  private boolean resumed;

  /** Of the rows that have been read, as they are now. */
  private ShardRow.KeyCount count = ShardRow.KeyCount.ZERO;

  private record Turnover(long write, Bytes row, int delta) {}

  SplitCopy(List<RowKeys.Range> ranges, ParticipantSettings.Copying limits) {
    this.limits = limits;
    this.ranges = ranges;
    unread = new ArrayDeque<>(ranges);
  }

  /**
   * Skips the rows before a checkpoint, apart from those that are marked. Returns the changes by
   * which the child drops whatever it has beyond, and the votes that are forgotten by now.
   */
  List<Disk.Change> resume(ShardRow.CopyProgress progress, long forgottenBelow) {
    count = progress.count();
    resumed = true;
    unread.add(RowKeys.MARKS);
    while (unread.getFirst().to().compareTo(progress.next()) <= 0) {
      unread.removeFirst();
    }
    if (unread.getFirst().contains(progress.next())) {
      unread.addFirst(new RowKeys.Range(progress.next(), unread.removeFirst().to()));
    }
    var drops = new ArrayList<Disk.Change>();
    drops.add(new Disk.DeleteRange(RowKeys.PACKS_TO, RowKeys.votesFrom(forgottenBelow)));
    unread.stream()
        .filter(rows -> !rows.equals(RowKeys.MARKS))
        .forEach(rows -> drops.add(new Disk.DeleteRange(rows.from(), rows.to())));
    return drops;
  }

  /** Where a checkpoint may stand. It never passes a mark. */
  Bytes nextRow() {
    return hasRead(RowKeys.MARKS.from()) ? RowKeys.MARKS.from() : unread.getFirst().from();
  }

  /** The rows of the latest chunk's changes that have not been changed again since. */
  List<Bytes> delivered() {
    return carried.stream().filter(row -> !backlog.containsKey(row)).toList();
  }

  ShardRow.KeyCount count() {
    return count;
  }

  ShardRow.KeyCount countOnceWritten() {
    ShardRow.KeyCount later = count;
    for (Turnover coming : turnover) {
      later = after(coming, later);
    }
    return later;
  }

  private ShardRow.KeyCount after(Turnover change, ShardRow.KeyCount before) {
    return hasRead(change.row()) ? before.plus(change.row(), change.delta()) : before;
  }

  boolean isRead() {
    return unread.isEmpty() && stale.isEmpty();
  }

  /** Whether new writes have to wait, or the copy would never catch up with them. */
  boolean isBehind() {
    return backlogBytes > limits.backlogBytes() || chases > limits.chases();
  }

  /** What a leader leaves unsent, the next finds marked. That must be less than it has sent. */
  boolean leavesManyMarks() {
    return resumed && nextRow().equals(RowKeys.MARKS.from()) && backlogBytes > limits.chunkBytes();
  }

  /** Whether the changes would fit one chunk, with those that are yet to be committed. */
  boolean isNearlyDone(List<Disk.Change> uncommitted) {
    long coming =
        uncommitted.stream()
            .filter(it -> covers(RowKeys.of(it)))
            .mapToLong(SizeEstimates::of)
            .sum();
    return backlogBytes + coming <= limits.chunkBytes();
  }

  Table.Query nextPage(long leadership) {
    if (!stale.isEmpty()) {
      return new Table.Read(leadership, ReadPurpose.COPY.id(), stale);
    }
    RowKeys.Range range = unread.getFirst();
    return new Table.Scan(
        leadership,
        ReadPurpose.COPY.id(),
        range.from(),
        range.to(),
        limits.pageRows(),
        limits.chunkBytes());
  }

  /** The chunk for a page. Changes get no more of it than the page, so they cannot starve it. */
  List<Disk.Change> chunkWith(List<Disk.Row> page) {
    if (!stale.isEmpty()) {
      stale.forEach(row -> follow(new Disk.Delete(row)));
      stale.clear();
      page.forEach(row -> follow(new Disk.Put(row.key(), row.value())));
      return takeChanges();
    }
    if (RowKeys.MARKS.contains(unread.getFirst().from())) {
      takeMarks(page);
      return takeChanges();
    }
    List<Disk.Change> changes = takeChanges();
    long bytes = 0;
    for (Disk.Row row : page) {
      changes.add(new Disk.Put(row.key(), row.value()));
      bytes += SizeEstimates.of(row.key(), row.value());
      count = count.plus(row);
    }
    RowKeys.Range range = unread.removeFirst();
    if (page.size() == limits.pageRows() || bytes >= limits.chunkBytes()) {
      unread.addFirst(new RowKeys.Range(RowKeys.after(page.getLast().key()), range.to()));
    }
    return changes;
  }

  /** A chunk for when all is read. It is empty if only uncommitted writes stand in the way. */
  List<Disk.Change> chase() {
    chases = Math.min(chases, limits.chases()) + 1;
    return takeChanges();
  }

  /** Notes that a write will make a row count (1), or cease to (-1). */
  void expect(long write, Bytes row, int delta) {
    if (covers(row)) {
      turnover.add(new Turnover(write, row, delta));
    }
  }

  /** Follows a write that is committed. */
  void written(long write, Collection<Disk.Change> changes) {
    changes.forEach(this::follow);
    while (!turnover.isEmpty() && turnover.getFirst().write() <= write) {
      count = after(turnover.removeFirst(), count);
    }
  }

  /** The last changes. They are logged after the uncommitted ones, and so can count on those. */
  List<Disk.Change> finish(List<Disk.Change> uncommitted) {
    written(Long.MAX_VALUE, uncommitted);
    return List.copyOf(backlog.values());
  }

  /** Takes as many as stand for a chunk's worth of rows. */
  private void takeMarks(List<Disk.Row> marks) {
    unread.removeFirst();
    long bytes = 0;
    for (Disk.Row mark : marks) {
      stale.add(RowKeys.markedBy(mark.key()));
      // The table may have ended the page by the size of the marks themselves.
      bytes +=
          SizeEstimates.of(mark.key(), mark.value())
              + ((ShardRow.DirtyMarker) mark.value()).rowBytes();
      if (stale.size() == limits.pageRows() || bytes >= limits.chunkBytes()) {
        unread.addFirst(new RowKeys.Range(RowKeys.after(mark.key()), RowKeys.MARKS.to()));
        // New votes are marked last, and could keep the end out of reach.
        if (RowKeys.ATTEMPTS.contains(stale.getLast())) {
          chases = Math.min(chases, limits.chases()) + 1;
        }
        return;
      }
    }
  }

  private void follow(Disk.Change change) {
    Bytes row = RowKeys.of(change);
    // A range is filed under its end, but its beginning may have been read.
    if (covers(row) && (hasRead(row) || change instanceof Disk.DeleteRange)) {
      Disk.Change replaced = backlog.put(row, change);
      backlogBytes +=
          SizeEstimates.of(change) - (replaced == null ? 0 : SizeEstimates.of(replaced));
    }
  }

  private List<Disk.Change> takeChanges() {
    var changes = new ArrayList<Disk.Change>();
    long left = backlogBytes - limits.chunkBytes();
    while (!backlog.isEmpty() && backlogBytes > left) {
      changes.add(backlog.pollFirstEntry().getValue());
      backlogBytes -= SizeEstimates.of(changes.getLast());
    }
    carried = changes.stream().map(RowKeys::of).toList();
    return changes;
  }

  private boolean hasRead(Bytes row) {
    return unread.isEmpty() || row.compareTo(unread.getFirst().from()) < 0;
  }

  private boolean covers(Bytes row) {
    return RowKeys.isIn(ranges, row);
  }
}
