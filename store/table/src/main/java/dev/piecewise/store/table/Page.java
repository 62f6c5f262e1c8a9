package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.table.SizeEstimates;
import java.util.ArrayList;
import java.util.List;

/** Ends with the row that fills it. A row may have many megabytes, so none is read on a guess. */
final class Page {
  private static final Bytes LEAST_SUFFIX = Bytes.wrap(new byte[1]);

  final List<Disk.Row> rows = new ArrayList<>();
  private final int limit;
  private final long mostBytes;
  private long bytes;

  Page(int limit, long mostBytes) {
    this.limit = limit;
    this.mostBytes = mostBytes;
  }

  static Page read(Bytes from, Bytes to, int limit, long mostBytes, Disk disk) {
    var page = new Page(limit, mostBytes);
    if (!page.isFull()) {
      disk.scanWhile(from, to, page::take);
    }
    return page;
  }

  /** What {@link Disk#readInBackground} gives, from a disk that has no thread for that. */
  static Disk.Range readRange(Bytes from, Bytes to, int mostBytes, Disk disk) {
    Page page = read(from, to, Integer.MAX_VALUE, mostBytes, disk);
    List<Disk.Row> next = disk.scan(page.rows.isEmpty() ? from : page.afterLastRow(), to, 1);
    List<Disk.Change> puts =
        page.rows.stream().<Disk.Change>map(row -> new Disk.Put(row.key(), row.value())).toList();
    return new Disk.Range(from, next.isEmpty() ? to : next.getFirst().key(), puts, page.bytes);
  }

  boolean isFull() {
    return rows.size() >= limit || (bytes >= mostBytes && !rows.isEmpty());
  }

  /** Returns whether there is room for more. */
  boolean take(Disk.Row row) {
    rows.add(row);
    bytes += SizeEstimates.of(row.key(), row.value());
    return !isFull();
  }

  long bytes() {
    return bytes;
  }

  Bytes afterLastRow() {
    return rows.getLast().key().concat(LEAST_SUFFIX);
  }
}
