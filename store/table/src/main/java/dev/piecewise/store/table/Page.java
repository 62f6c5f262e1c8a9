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
