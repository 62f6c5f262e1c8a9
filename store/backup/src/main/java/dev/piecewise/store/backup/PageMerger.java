package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.ops.StreamHead;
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
  private final Iterator<Backup.Page> pages;
  private final BiConsumer<Bytes, Backup.Content> output;
  private final EntryMerger entries;

  /** The rows of the latest change's cursor. */
  private final SortedMap<Bytes, Backup.Row> current = new TreeMap<>();

  /** The page's rows beyond those. */
  private final Deque<Backup.Row> rest = new ArrayDeque<>();

  private Backup.Page page;
  private long cursor = -1;

  /** Takes at least one page, and the entries that were read for the streams in them. */
  public PageMerger(
      Iterator<Backup.Page> pages,
      Iterator<Backup.EntryRow> entryRows,
      BiConsumer<Bytes, Backup.Content> output) {
    entries = new EntryMerger(entryRows, output);
    this.pages = pages;
    this.output = output;
    turnPage();
  }

  /** Takes the changes within the pages in their {@linkplain RowChange#order order}. */
  public void apply(RowChange change) {
    if (change.cursor() != cursor) {
      moveTo(change.cursor());
    }
    if (change.isEntry()) {
      putOutCurrent();
      entries.takeLogged(change);
      return;
    }
    Bytes name = change.name();
    Backup.Row row =
        current.getOrDefault(name, new Backup.Row(cursor, name, page.sequence(), Optional.empty()));
    if (change.role() == RowChange.Role.LATE_BALANCE) {
      entries.takeLateBalance(change, row.content());
    } else if (change.sequence() > row.sequence()) {
      current.put(
          name, new Backup.Row(cursor, name, row.sequence(), change.applyTo(row.content())));
    }
  }

  /** Puts out the remaining rows, and returns the cursor at which the last page ends. */
  public long finish() {
    moveTo(Long.MAX_VALUE);
    entries.finish();
    return page.next();
  }

  private void moveTo(long next) {
    Require.that(next > cursor, "changes come in the order of their cursors");
    cursor = next;
    putOutCurrent();
    while (cursor >= page.next() && pages.hasNext()) {
      turnPage();
    }
    while (!rest.isEmpty() && rest.getFirst().cursor() <= cursor) {
      Backup.Row row = rest.removeFirst();
      if (row.cursor() == cursor) {
        current.put(row.name(), row);
      } else {
        putOut(row);
      }
    }
  }

  private void turnPage() {
    rest.forEach(this::putOut);
    rest.clear();
    page = pages.next();
    rest.addAll(page.rows());
  }

  private void putOutCurrent() {
    current.values().forEach(this::putOut);
    current.clear();
  }

  private void putOut(Backup.Row row) {
    if (row.content().orElse(null) instanceof Backup.Head(StreamHead head)) {
      entries.takeHead(row.cursor(), row.name(), head);
    }
    row.content().ifPresent(content -> output.accept(row.name(), content));
  }
}
