package dev.piecewise.checker.oracle.naive;

import dev.piecewise.checker.oracle.systems.Lists;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Crash;
import dev.piecewise.machine.Disk.Put;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One machine's disk, and the older copy of it. */
record Storage(Map<Bytes, Object> durable, List<Put> unsynced, Map<Bytes, Object> copy) {
  static final Storage EMPTY = prepared(Map.of());

  static Storage prepared(Map<Bytes, Object> rows) {
    return new Storage(rows, List.of(), rows);
  }

  Object get(Bytes key) {
    return keeping(unsynced.size()).get(key);
  }

  Storage written(Put put) {
    return new Storage(durable, Lists.plus(unsynced, put), copy);
  }

  Storage synced(int writes) {
    return new Storage(
        keeping(writes), List.copyOf(unsynced.subList(writes, unsynced.size())), copy);
  }

  Storage backedUp() {
    return new Storage(durable, unsynced, durable);
  }

  List<Storage> after(Crash crash) {
    List<Map<Bytes, Object>> survivors =
        switch (crash) {
          case INTACT_DISK ->
              IntStream.rangeClosed(0, unsynced.size()).mapToObj(this::keeping).distinct().toList();
          case OLDER_DISK -> List.of(copy);
          case EMPTY_DISK, FOR_GOOD -> List.of(Map.of());
        };
    return survivors.stream().map(rows -> new Storage(rows, List.of(), copy)).toList();
  }

  private Map<Bytes, Object> keeping(int writes) {
    var rows = new HashMap<>(durable);
    unsynced.subList(0, writes).forEach(put -> rows.put(put.key(), put.value()));
    return rows;
  }
}
