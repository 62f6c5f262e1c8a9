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
  record Row(Bytes key, Location location) {}

  /** What a row takes in the log besides its owner, key and value, when it has been moved. */
  private static final int ROW_OVERHEAD_BYTES = 18;

  private final byte[] owner;

  /** By the least key that each may hold. There is always one for the empty key. */
  private final NavigableMap<Bytes, Leaf> leaves = new TreeMap<>(Map.of(Bytes.EMPTY, new Leaf()));

  /** Takes nearly every write of a log, which is spared the search. */
  private Map.Entry<Bytes, Leaf> last = leaves.lastEntry();

  private long liveBytes;

  LogIndex(String owner) {
    this.owner = owner.getBytes(UTF_8);
  }

  Edits newEdits() {
    return new Edits(owner);
  }

  /** Null if there is no such row. */
  Location get(Bytes key) {
    Leaf leaf = leaves.floorEntry(key).getValue();
    int row = leaf.ceiling(key);
    return leaf.hasKeyAt(row, key) ? leaf.location(row) : null;
  }

  List<Row> scan(Bytes from, Bytes to, int limit) {
    var rows = new ArrayList<Row>();
    for (Leaf leaf : leavesOver(from, to).values()) {
      int end = leaf.ceiling(to);
      for (int row = leaf.ceiling(from); row < end; row++) {
        if (rows.size() >= limit) {
          return rows;
        }
        rows.add(new Row(leaf.key(row), leaf.location(row)));
      }
    }
    return rows;
  }

  void put(Bytes key, Location location) {
    Map.Entry<Bytes, Leaf> entry =
        key.compareTo(last.getKey()) >= 0 ? last : leaves.floorEntry(key);
    Leaf leaf = entry.getValue();
    int row = leaf.ceiling(key);
    if (leaf.hasKeyAt(row, key)) {
      liveBytes -= size(leaf, row, row + 1);
      leaf.set(row, location);
    } else {
      leaf.insert(row, key, location);
    }
    liveBytes += size(leaf, row, row + 1);
    if (leaf.size() >= Leaf.MAX_ROWS) {
      leaves.put(entry.getKey(), leaf.splitOffLowerHalf());
      leaves.put(leaf.key(0), leaf);
      last = leaves.lastEntry();
    }
  }

  void delete(Bytes key) {
    deleteRange(key, key.concat(Bytes.wrap(new byte[1])));
  }

  void deleteRange(Bytes from, Bytes to) {
    for (var each = leavesOver(from, to).entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Bytes, Leaf> entry = each.next();
      Leaf leaf = entry.getValue();
      int start = leaf.ceiling(from);
      int end = leaf.ceiling(to);
      liveBytes -= size(leaf, start, end);
      leaf.remove(start, end);
      if (leaf.size() == 0 && entry.getKey().length() > 0) {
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
    return rowsWhere((leaf, row) -> leaf.isIn(row, segment));
  }

  private List<Row> rowsWhere(BiPredicate<Leaf, Integer> isWanted) {
    var rows = new ArrayList<Row>();
    for (Leaf leaf : leaves.values()) {
      for (int row = 0; row < leaf.size(); row++) {
        if (isWanted.test(leaf, row)) {
          rows.add(new Row(leaf.key(row), leaf.location(row)));
        }
      }
    }
    return rows;
  }

  private Map<Bytes, Leaf> leavesOver(Bytes from, Bytes to) {
    return from.compareTo(to) < 0 ? leaves.subMap(leaves.floorKey(from), to) : Map.of();
  }

  private long size(Leaf leaf, int from, int to) {
    return leaf.bytes(from, to) + (long) (to - from) * (ROW_OVERHEAD_BYTES + owner.length);
  }
}
