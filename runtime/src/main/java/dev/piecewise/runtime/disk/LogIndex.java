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

  /** Takes nearly every write of a log, which is spared the search. */
  private Map.Entry<Bytes, LogIndexLeaf> last = leaves.lastEntry();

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
    Map.Entry<Bytes, LogIndexLeaf> entry =
        key.compareTo(last.getKey()) >= 0 ? last : leaves.floorEntry(key);
    LogIndexLeaf logIndexLeaf = entry.getValue();
    int row = logIndexLeaf.ceiling(key);
    if (logIndexLeaf.hasKeyAt(row, key)) {
      liveBytes -= size(logIndexLeaf, row, row + 1);
      logIndexLeaf.set(row, valueLocation);
    } else {
      logIndexLeaf.insert(row, key, valueLocation);
    }
    liveBytes += size(logIndexLeaf, row, row + 1);
    if (logIndexLeaf.size() >= LogIndexLeaf.MAX_ROWS) {
      leaves.put(entry.getKey(), logIndexLeaf.splitOffLowerHalf());
      leaves.put(logIndexLeaf.key(0), logIndexLeaf);
      last = leaves.lastEntry();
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
    last = leaves.lastEntry();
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
