package dev.piecewise.store.server.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Brings consecutive pages up to the cut, by applying to each row the changes that it does not yet
 * reflect. Besides one page, it holds only the rows of one cursor.
 */
public final class PageMerger {
  private final Iterator<RowChange> changes;
  private final BiConsumer<Bytes, Backup.Content> output;

  /** Null after the last. */
  private RowChange next;

  /** Takes the changes from the first page's cursor on: by cursor, and then as they were made. */
  public PageMerger(Iterator<RowChange> changes, BiConsumer<Bytes, Backup.Content> output) {
    this.changes = changes;
    this.output = output;
    step();
  }

  public void merge(Backup.Page page) {
    Deque<Backup.Row> rows = new ArrayDeque<>(page.rows());
    SortedMap<Bytes, Backup.Row> group = new TreeMap<>();
    for (long cursor = nextCursor(rows); cursor < page.next(); cursor = nextCursor(rows)) {
      while (!rows.isEmpty() && rows.getFirst().cursor() == cursor) {
        Backup.Row row = rows.removeFirst();
        group.put(row.name(), row);
      }
      for (; next != null && next.cursor() == cursor; step()) {
        Bytes name = next.name();
        Backup.Row row =
            group.getOrDefault(
                name, new Backup.Row(cursor, name, page.sequence(), Optional.empty()));
        if (next.sequence() > row.sequence()) {
          group.put(
              name, new Backup.Row(cursor, name, row.sequence(), next.applyTo(row.content())));
        }
      }
      group.forEach((name, row) -> row.content().ifPresent(it -> output.accept(name, it)));
      group.clear();
    }
  }

  private long nextCursor(Deque<Backup.Row> rows) {
    return Math.min(
        rows.isEmpty() ? Long.MAX_VALUE : rows.getFirst().cursor(),
        next == null ? Long.MAX_VALUE : next.cursor());
  }

  private void step() {
    next = changes.hasNext() ? changes.next() : null;
  }
}
