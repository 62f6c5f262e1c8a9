package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The disk of a machine that no restart brings back, so that nothing needs to be durable. */
public final class MemoryDisk implements Disk {
  private final NavigableMap<Bytes, Object> rows = new TreeMap<>();
  private final Consumer<Object> synced;

  public MemoryDisk(Consumer<Object> synced) {
    this.synced = synced;
  }

  @Override
  public Object get(Bytes key) {
    return rows.get(key);
  }

  @Override
  public List<Row> scan(Bytes from, Bytes to, int limit) {
    return range(from, to).entrySet().stream()
        .limit(limit)
        .map(row -> new Row(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public void write(List<? extends Change> changes) {
    for (Change change : changes) {
      switch (change) {
        case Put(Bytes key, Object value) -> rows.put(key, value);
        case Delete(Bytes key) -> rows.remove(key);
        case DeleteRange(Bytes from, Bytes to) -> range(from, to).clear();
      }
    }
  }

  @Override
  public void sync(Object reminder) {
    synced.accept(reminder);
  }

  /** A view that is empty, not an error, if the range is backwards. */
  private NavigableMap<Bytes, Object> range(Bytes from, Bytes to) {
    return rows.subMap(from, true, from.compareTo(to) < 0 ? to : from, false);
  }
}
