package dev.piecewise.runtime.disk;

import java.util.Collections;
import java.util.SortedMap;

/**
 * What a {@link RocksStore} takes on its disk, and may yet take with no further write.
 *
 * @param bytesByName each table's files and unflushed rows
 * @param unflushedBytes the rows of all tables that are still in memory
 * @param mergeBytes how much more its merges may need. Each keeps a whole family's files until it
 *     has written them anew
 */
public record TableSpace(
    SortedMap<String, Long> bytesByName, long unflushedBytes, long mergeBytes) {
  static final TableSpace NONE = new TableSpace(Collections.emptySortedMap(), 0, 0);
}
