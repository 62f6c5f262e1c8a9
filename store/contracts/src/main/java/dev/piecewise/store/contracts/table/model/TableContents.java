package dev.piecewise.store.contracts.table.model;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.table.SizeEstimates;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a table holds at one time, and so the meaning of writes and queries. */
public record TableContents(List<Disk.Row> rows) {
  public static final TableContents EMPTY = new TableContents(List.of());

  public TableContents {
    rows = List.copyOf(rows);
  }

  public static TableContents of(Map<Bytes, ?> values) {
    return new TableContents(rowsOf(new TreeMap<>(values)));
  }

  public TableContents after(List<Disk.Change> changes) {
    var values = new TreeMap<>(values());
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(var key, var value) -> values.put(key, value);
        case Disk.Delete(var key) -> values.remove(key);
        case Disk.DeleteRange(var from, var to) -> values.subMap(from, to).clear();
      }
    }
    return new TableContents(rowsOf(values));
  }

  public List<Disk.Row> answer(Table.Query query) {
    NavigableMap<Bytes, Object> values = values();
    return switch (query) {
      case Table.Read read ->
          read.keys().stream()
              .filter(values::containsKey)
              .map(key -> new Disk.Row(key, values.get(key)))
              .toList();
      case Table.Scan scan -> {
        var page = new ArrayList<Disk.Row>();
        long bytes = 0;
        for (Disk.Row row : rowsOf(values.subMap(scan.from(), scan.to()))) {
          if (page.size() < scan.limit() && bytes < scan.bytes()) {
            page.add(row);
            bytes += SizeEstimates.of(row.key(), row.value());
          }
        }
        yield List.copyOf(page);
      }
    };
  }

  public NavigableMap<Bytes, Object> values() {
    var values = new TreeMap<Bytes, Object>();
    rows.forEach(row -> values.put(row.key(), row.value()));
    return Collections.unmodifiableNavigableMap(values);
  }

  private static List<Disk.Row> rowsOf(Map<Bytes, ?> values) {
    return values.entrySet().stream().map(e -> new Disk.Row(e.getKey(), e.getValue())).toList();
  }
}
