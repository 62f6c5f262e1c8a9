package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Where one machine's rows are in the shared log. Its machine and the cleaner both hold its monitor
 * from before they append until they have updated it, so it changes in the order of the log.
 */
final class LogIndex {
  record Row(Bytes key, ValueLocation location) {}

  /** What a row takes in the log besides its owner, key and value, when it has been moved. */
  private static final int ROW_OVERHEAD_BYTES = 18;

  private final byte[] owner;

  /** By the least key that each may hold. There is always one for the empty key. */
  private final NavigableMap<Bytes, LogIndexLeaf> leaves =
      new TreeMap<>(Map.of(Bytes.EMPTY, new LogIndexLeaf()));

  /** The leaf that last grew at its end, or null. A log's next entry goes there with no search. */
  private LogIndexLeaf tail;

  /** The least key of the leaf after the tail, or null if there is none. */
  private Bytes tailLimit;

  private long liveBytes;

  LogIndex(String owner) {
    this.owner = owner.getBytes(UTF_8);
  }

  LogRecordFormat newEdits() {
    return new LogRecordFormat(owner);
  }

  /** Null if there is no such row. */
  ValueLocation get(Bytes key) {
    LogIndexLeaf logIndexLeaf = leaves.floorEntry(key).getValue();
    int row = logIndexLeaf.ceiling(key);
    return logIndexLeaf.hasKeyAt(row, key) ? logIndexLeaf.location(row) : null;
  }

  List<Row> scan(Bytes from, Bytes to, int limit) {
    var rows = new ArrayList<Row>();
    for (LogIndexLeaf logIndexLeaf : leavesOver(from, to).values()) {
      int end = logIndexLeaf.ceiling(to);
      for (int row = logIndexLeaf.ceiling(from); row < end; row++) {
        if (rows.size() >= limit) {
          return rows;
        }
        rows.add(new Row(logIndexLeaf.key(row), logIndexLeaf.location(row)));
      }
    }
    return rows;
  }

  void put(Bytes key, ValueLocation valueLocation) {
    liveBytes += (long) key.length() + valueLocation.length() + ROW_OVERHEAD_BYTES + owner.length;
    if (tail == null
        || !tail.endsBefore(key)
        || (tailLimit != null && key.compareTo(tailLimit) >= 0)) {
      searchAndPut(key, valueLocation);
      return;
    }
    if (tail.size() == LogIndexLeaf.MAX_ROWS) {
      tail = tail.emptyWithSameRoom();
      leaves.put(key, tail);
    }
    tail.insert(tail.size(), key, valueLocation);
  }

  private void searchAndPut(Bytes key, ValueLocation valueLocation) {
    Map.Entry<Bytes, LogIndexLeaf> entry = leaves.floorEntry(key);
    LogIndexLeaf leaf = entry.getValue();
    int row = leaf.ceiling(key);
    if (leaf.hasKeyAt(row, key)) {
      liveBytes -= size(leaf, row, row + 1);
      leaf.set(row, valueLocation);
      return;
    }
    leaf.insert(row, key, valueLocation);
    if (leaf.size() > LogIndexLeaf.MAX_ROWS) {
      // Just after the new row, so that a run of rising keys comes to end a leaf.
      int split = Math.clamp(row + 1, leaf.size() / 2, leaf.size() - 1);
      leaves.put(entry.getKey(), leaf.splitOffBelow(split));
      leaves.put(leaf.key(0), leaf);
      tail = null;
    } else if (row == leaf.size() - 1) {
      tail = leaf;
      tailLimit = leaves.higherKey(key);
    }
  }

  void delete(Bytes key) {
    deleteRange(key, key.concat(Bytes.wrap(new byte[1])));
  }

  void deleteRange(Bytes from, Bytes to) {
    for (var each = leavesOver(from, to).entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Bytes, LogIndexLeaf> entry = each.next();
      LogIndexLeaf logIndexLeaf = entry.getValue();
      int start = logIndexLeaf.ceiling(from);
      int end = logIndexLeaf.ceiling(to);
      liveBytes -= size(logIndexLeaf, start, end);
      logIndexLeaf.remove(start, end);
      if (logIndexLeaf.size() == 0 && entry.getKey().length() > 0) {
        each.remove();
      }
    }
    tail = null;
  }

  synchronized long liveBytes() {
    return liveBytes;
  }

  List<Row> rows() {
    return rowsWhere((_, _) -> true);
  }

  synchronized List<Row> rowsIn(Segment segment) {
    return rowsWhere((logIndexLeaf, row) -> logIndexLeaf.isIn(row, segment));
  }

  private List<Row> rowsWhere(BiPredicate<LogIndexLeaf, Integer> isWanted) {
    var rows = new ArrayList<Row>();
    for (LogIndexLeaf logIndexLeaf : leaves.values()) {
      for (int row = 0; row < logIndexLeaf.size(); row++) {
        if (isWanted.test(logIndexLeaf, row)) {
          rows.add(new Row(logIndexLeaf.key(row), logIndexLeaf.location(row)));
        }
      }
    }
    return rows;
  }

  private Map<Bytes, LogIndexLeaf> leavesOver(Bytes from, Bytes to) {
    return from.compareTo(to) < 0 ? leaves.subMap(leaves.floorKey(from), to) : Map.of();
  }

  private long size(LogIndexLeaf logIndexLeaf, int from, int to) {
    return logIndexLeaf.bytes(from, to) + (long) (to - from) * (ROW_OVERHEAD_BYTES + owner.length);
  }
}
