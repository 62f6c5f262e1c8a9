package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.UnexpectedInput;
import dev.piecewise.store.contracts.shard.KeyRanges;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one page of a scan of {@link KeyRanges}, by a few queries to the table. */
final class RangeReader {
  private enum Stage {
    FINDING_THE_CURSOR,
    READING_THE_INDEX,
    READING_THE_KEYS,
    CHOOSING_THE_CURSOR,
    DONE
  }

  private final Shard.Scan scan;
  private final Bytes prefix;
  private final int pageRows;
  private final List<Bytes> keys = new ArrayList<>();
  private Stage stage;

  /** Null at the start of the range. */
  private Bytes passed;

  private boolean hasMore;
  private long next = KeyRanges.START;

  RangeReader(Shard.Scan scan, int pageRows) {
    this.scan = scan;
    this.pageRows = pageRows;
    prefix = scan.prefix().orElseThrow();
    stage =
        KeyRanges.asksForFirstPage(scan.cursor())
            ? Stage.READING_THE_INDEX
            : Stage.FINDING_THE_CURSOR;
  }

  Table.Query nextQuery(long leadership) {
    long id = ReadPurpose.SCAN.id();
    if (stage == Stage.FINDING_THE_CURSOR || stage == Stage.CHOOSING_THE_CURSOR) {
      long place =
          stage == Stage.FINDING_THE_CURSOR
              ? KeyRanges.scanCursorOf(prefix, scan.cursor())
              : ScanCursors.of(passed);
      return new Table.Scan(
          leadership,
          id,
          RowKeys.dataFrom(place),
          RowKeys.dataFrom(place + 1),
          KeyScans.MOST_KEYS_OF_A_CURSOR);
    }
    if (stage == Stage.READING_THE_KEYS) {
      return new Table.Read(leadership, id, keys.stream().map(RowKeys::data).toList());
    }
    Bytes first = RowKeys.indexEntry(prefix);
    Bytes from = passed == null ? first : RowKeys.after(RowKeys.indexEntry(passed));
    return new Table.Scan(leadership, id, from, RowKeys.beyond(first), pageRows + 1);
  }

  void found(List<Disk.Row> rows, Predicate<Disk.Row> isShown) {
    stage =
        switch (stage) {
          case FINDING_THE_CURSOR -> takeCursor(rows);
          case READING_THE_INDEX -> takeEntries(rows);
          case READING_THE_KEYS -> takeKeys(rows, isShown);
          case CHOOSING_THE_CURSOR -> chooseCursor(rows);
          case DONE -> throw new UnexpectedInput("a query is answered once");
        };
  }

  Optional<Shard.Keys> page() {
    return stage == Stage.DONE
        ? Optional.of(new Shard.Keys(scan.attempt(), keys, next))
        : Optional.empty();
  }

  private Stage takeCursor(List<Disk.Row> rows) {
    List<Bytes> named = KeyRanges.namedBy(scan.cursor(), keysOfTheRangeIn(rows));
    if (named.size() != 1) {
      next = KeyRanges.LOST;
      return Stage.DONE;
    }
    passed = named.getFirst();
    return Stage.READING_THE_INDEX;
  }

  private Stage takeEntries(List<Disk.Row> entries) {
    if (passed == null && !KeyRanges.isIndexed(prefix)) {
      keys.add(prefix);
    }
    entries.stream().limit(pageRows).forEach(entry -> keys.add(RowKeys.indexedBy(entry.key())));
    hasMore = entries.size() > pageRows;
    return keys.isEmpty() ? Stage.DONE : Stage.READING_THE_KEYS;
  }

  /** A page can end only at a key that has a row, from which the next one finds its place. */
  private Stage takeKeys(List<Disk.Row> rows, Predicate<Disk.Row> isShown) {
    passed = keys.getLast();
    keys.clear();
    if (hasMore && rows.isEmpty()) {
      return Stage.READING_THE_INDEX;
    }
    for (Disk.Row row : rows) {
      if (isShown.test(row)) {
        keys.add(RowKeys.keyIn(row.key()));
      }
    }
    if (!hasMore) {
      return Stage.DONE;
    }
    passed = RowKeys.keyIn(rows.getLast().key());
    return Stage.CHOOSING_THE_CURSOR;
  }

  private Stage chooseCursor(List<Disk.Row> rows) {
    next = KeyRanges.cursorAfter(passed, keysOfTheRangeIn(rows));
    return Stage.DONE;
  }

  private List<Bytes> keysOfTheRangeIn(List<Disk.Row> rows) {
    return rows.stream()
        .map(row -> RowKeys.keyIn(row.key()))
        .filter(key -> KeyRanges.contains(prefix, key))
        .toList();
  }
}
