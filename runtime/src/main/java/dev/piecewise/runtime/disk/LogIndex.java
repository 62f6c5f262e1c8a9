package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where one machine's rows are in the shared log. Its machine and the cleaner both hold its monitor
 * from before they append until they have updated it, so it changes in the order of the log.
 */
final class LogIndex {
  /** What a row takes in the log besides its key and value, when it has been moved. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final byte[] owner;
  private final NavigableMap<Bytes, Location> rows = new TreeMap<>();
  private long liveBytes;

  LogIndex(String owner) {
    this.owner = owner.getBytes(UTF_8);
  }

  Edits newEdits() {
    return new Edits(owner);
  }

  Location get(Bytes key) {
    return rows.get(key);
  }

  NavigableMap<Bytes, Location> range(Bytes from, Bytes to) {
    return MemoryDisk.range(rows, from, to);
  }

  void put(Bytes key, Location location) {
    liveBytes += size(key, location) - size(key, rows.put(key, location));
  }

  void delete(Bytes key) {
    liveBytes -= size(key, rows.remove(key));
  }

  void deleteRange(Bytes from, Bytes to) {
    for (var each = range(from, to).entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Bytes, Location> row = each.next();
      liveBytes -= size(row.getKey(), row.getValue());
      each.remove();
    }
  }

  synchronized long liveBytes() {
    return liveBytes;
  }

  synchronized List<Map.Entry<Bytes, Location>> rowsIn(Segment segment) {
    return rows.entrySet().stream()
        .filter(row -> row.getValue().block().isIn(segment))
        .map(row -> Map.entry(row.getKey(), row.getValue()))
        .toList();
  }

  private long size(Bytes key, Location location) {
    return location == null
        ? 0
        : (long) ROW_OVERHEAD_BYTES + owner.length + key.length() + location.length();
  }
}
