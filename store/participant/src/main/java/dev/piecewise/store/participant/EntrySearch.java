package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.EntryId;
import dev.piecewise.store.contracts.ops.EntryRange;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.StreamEntry;
import dev.piecewise.store.contracts.ops.StreamHead;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Reads one page of a stream. Its rows are in the order of their numbers, and so of their ids, so a
 * binary search finds where the page begins.
 *
 * <p>It asks the table for rows by their numbers, since a scan has to look through all the recent
 * writes. Only a forced recovery leaves gaps among them, and scans then lead across those.
 */
final class EntrySearch {
  /** A page ends with the query that takes it to this size. */
  private static final int PAGE_BYTES = 256 << 10;

  /** So many of the longest entries take a megabyte. */
  private static final int ROWS_IN_A_QUERY = 16;

  private final EntryRows rows;
  private final StreamHead head;
  private final EntryRange range;
  private final int pageRows;
  private final List<StreamEntry> listed = new ArrayList<>();

  /** The page begins with the first entry that is not below this, or with the last that is. */
  private final EntryId bound;

  /** Above the number of every entry that may be listed. */
  private final long end;

  /**
   * The entries before {@code low} are below the bound, and those from {@code high} on are not.
   * Once the two have met, they move together past the entries that are listed.
   */
  private long low;

  private long high;
  private long listedBytes;
  private boolean hasGaps;

  /** Null until it is done. */
  private OpResult.Entries page;

  EntrySearch(EntryRows rows, StreamHead head, EntryRange range, int mostRows) {
    this.rows = rows;
    this.head = head;
    this.range = range;
    pageRows = Math.min(range.count(), mostRows);
    bound = range.newestFirst() ? range.to() : range.from();
    end = Math.clamp(range.numbersBelow(), head.first(), head.next());
    low = new EntryId(head.lastMillis(), head.next() - 1).isBelow(bound) ? end : head.first();
    high = bound.equals(EntryId.LEAST) ? low : end;
    finishIfDone(false);
  }

  StreamHead head() {
    return head;
  }

  Optional<OpResult.Entries> page() {
    return Optional.ofNullable(page);
  }

  Table.Query nextQuery(long leadership) {
    if (low < high) {
      return hasGaps ? scan(leadership, probe(), high, 1) : read(leadership, probe(), 1);
    } else if (range.newestFirst()) {
      return read(leadership, low - step(), step());
    }
    return hasGaps ? scan(leadership, low, end, step()) : read(leadership, low, step());
  }

  void found(List<Disk.Row> answer) {
    List<StreamEntry> entries =
        answer.stream().map(row -> ((ShardRow.Entry) row.value()).entry()).toList();
    boolean leftTheRange = false;
    if (entries.isEmpty() && !hasGaps) {
      hasGaps = true;
    } else if (low < high) {
      narrow(entries);
    } else if (range.newestFirst()) {
      high -= step();
      low = entries.isEmpty() ? head.first() : high;
      leftTheRange = !list(entries.reversed());
    } else {
      high = entries.isEmpty() ? end : entries.getLast().number() + 1;
      low = high;
      leftTheRange = !list(entries);
    }
    finishIfDone(leftTheRange);
  }

  /** A client that pages names an entry's id, or the one after it, so its number comes first. */
  private long probe() {
    long hint = bound.number();
    if (low < hint && hint <= high) {
      return hint - 1;
    }
    return hint == low ? hint : low + (high - low) / 2;
  }

  private void narrow(List<StreamEntry> probed) {
    if (!probed.isEmpty() && probed.getFirst().id().isBelow(bound)) {
      low = probed.getFirst().number() + 1;
    } else {
      high = probe();
    }
  }

  /** Returns whether all are in the range. */
  private boolean list(List<StreamEntry> entries) {
    for (StreamEntry entry : entries) {
      if (!range.contains(entry.id())) {
        return false;
      }
      listed.add(entry);
      listedBytes += entry.approximateBytes();
    }
    return true;
  }

  private void finishIfDone(boolean leftTheRange) {
    boolean isAtItsEnd = leftTheRange || listed.size() == range.count() || numbersLeft() == 0;
    if (isAtItsEnd || listed.size() == pageRows || listedBytes >= PAGE_BYTES) {
      page = new OpResult.Entries(head.created(), head.first(), head.next(), listed, !isAtItsEnd);
    }
  }

  private long numbersLeft() {
    return range.newestFirst() ? high - head.first() : end - low;
  }

  private int step() {
    return (int) Math.min(numbersLeft(), Math.min(ROWS_IN_A_QUERY, pageRows - listed.size()));
  }

  private Table.Read read(long leadership, long from, int count) {
    List<Bytes> keys = LongStream.range(from, from + count).mapToObj(rows::at).toList();
    return new Table.Read(leadership, ReadPurpose.ENTRIES.id(), keys);
  }

  private Table.Scan scan(long leadership, long from, long to, int limit) {
    return new Table.Scan(leadership, ReadPurpose.ENTRIES.id(), rows.at(from), rows.at(to), limit);
  }
}
