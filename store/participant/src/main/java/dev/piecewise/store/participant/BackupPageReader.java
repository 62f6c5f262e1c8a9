package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads one page of a backup from the table. A scan finds only the outlines of large values, so
 * those keys are read again with their bodies, and may reflect later batches than the others.
 */
final class BackupPageReader {
  static final int MOST_ROWS = 1_024;

  /** Each may have grown to a megabyte since the scan, so only a few are read at once. */
  private static final int ROWS_PER_LARGE_VALUE = 64;

  private final Backup.ReadPage request;
  private final long end;
  private final IdFence fence;
  private final NavigableMap<Bytes, Backup.Row> rows = new TreeMap<>();

  /** The rows that have yet to be read with their bodies. */
  private final NavigableSet<Bytes> outlines = new TreeSet<>();

  private int limit;
  private boolean scanned;
  private long next;
  private long sequence;
  private long largeBytes;

  /** Takes the cursor at which the shard's slots end. */
  BackupPageReader(Backup.ReadPage request, long end, IdFence fence) {
    this.fence = fence;
    this.request = request;
    this.end = end;
    limit = Math.clamp(request.rows(), 1, MOST_ROWS);
  }

  long end() {
    return end;
  }

  boolean isDone() {
    return scanned && outlines.isEmpty();
  }

  Table.Query nextQuery(long leadership) {
    long id = ReadPurpose.BACKUP.id();
    if (!scanned) {
      return new Table.Scan(leadership, id, rowAt(request.cursor()), rowAt(end), limit + 1);
    }
    var keys = new ArrayList<Bytes>();
    for (Bytes row : nextOutlines()) {
      keys.add(row);
      keys.add(RowKeys.bodyOf(row));
    }
    return new Table.Read(leadership, id, keys);
  }

  /** Takes the answer to {@link #nextQuery}, which reflects the batches up to {@code batch}. */
  void found(List<Disk.Row> answer, long batch) {
    if (scanned) {
      takeLargeValues(answer, batch);
    } else {
      takeScan(answer, batch);
    }
  }

  Backup.Page result(long expiredBelowMillis) {
    return new Backup.Page(
        next,
        sequence,
        List.copyOf(rows.headMap(rowAt(next)).values()),
        expiredBelowMillis,
        fence.closed());
  }

  /** The row after the page, if there is one, says where the next page begins. */
  private void takeScan(List<Disk.Row> answer, long batch) {
    next = answer.size() > limit ? RowKeys.cursorIn(answer.getLast().key()) : end;
    if (next == request.cursor()) {
      // A page cannot end among the rows of one cursor.
      limit *= 2;
      return;
    }
    scanned = true;
    sequence = batch;
    for (Disk.Row row : answer) {
      switch (row.value()) {
        case ShardRow.Data(VersionedValue cell) when cell.isOutline() -> outlines.add(row.key());
        case ShardRow.Data(VersionedValue cell) when cell.isPresent() ->
            put(row.key(), batch, Backup.contentOf(cell));
        case ShardRow.OutcomeRecord id -> {
          RecordedOutcome outcome =
              id.isCoveredBy(fence) ? RecordedOutcome.uncertain() : id.outcome();
          put(row.key(), batch, Optional.of(new Backup.Outcome(outcome)));
        }
        default -> {}
      }
    }
    outlines.tailSet(rowAt(next)).clear();
  }

  private void takeLargeValues(List<Disk.Row> answer, long batch) {
    var values = new HashMap<Bytes, Object>();
    answer.forEach(row -> values.put(row.key(), row.value()));
    long lastCursor = 0;
    for (Bytes row : nextOutlines()) {
      Optional<Backup.Content> content = Optional.empty();
      if (values.get(row) instanceof ShardRow.Data(VersionedValue cell)) {
        content =
            cell.isOutline()
                ? Optional.of(
                    new Backup.Value(
                        ((ShardRow.LargeValue) values.get(RowKeys.bodyOf(row))).value(),
                        cell.expiry()))
                : Backup.contentOf(cell);
        largeBytes += cell.length();
      }
      put(row, batch, content);
      outlines.remove(row);
      lastCursor = RowKeys.cursorIn(row);
    }
    if (largeBytes >= Math.min(request.bytes(), Backup.MOST_BYTES) && !outlines.isEmpty()) {
      next = lastCursor + 1;
      outlines.tailSet(rowAt(next)).clear();
    }
  }

  private List<Bytes> nextOutlines() {
    return outlines.stream().limit(Math.ceilDiv(limit, ROWS_PER_LARGE_VALUE)).toList();
  }

  private void put(Bytes row, long batch, Optional<Backup.Content> content) {
    rows.put(row, new Backup.Row(RowKeys.cursorIn(row), RowKeys.keyIn(row), batch, content));
  }

  private Bytes rowAt(long cursor) {
    return request.section() == Backup.Section.KEYS
        ? RowKeys.dataFrom(cursor)
        : RowKeys.idsFrom(cursor);
  }
}
