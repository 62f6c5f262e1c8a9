package dev.piecewise.store.table.checks;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.Contents;
import dev.piecewise.store.table.Batch;
import dev.piecewise.store.table.StoredTable;
import dev.piecewise.store.table.TableReplica;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Predicates on real tables that run on the log's model. */
final class TableStates {
  private TableStates() {}

  /** One replica, beside the commands that it has and has not applied. */
  private record Replica(Map<Bytes, Object> rows, List<Batch> applied, List<Batch> later) {
    /** The keys whose rows are not what the applied commands would have left. */
    List<Bytes> oddKeys() {
      Contents contents = Contents.EMPTY;
      for (Batch batch : applied) {
        contents = contents.after(batch.changes());
      }
      Map<Bytes, Object> exact = contents.values();
      var keys = new TreeSet<>(exact.keySet());
      keys.addAll(rows.keySet());
      return keys.stream().filter(key -> !Objects.equals(rows.get(key), exact.get(key))).toList();
    }

    boolean willRewrite(Bytes key) {
      return later.stream().flatMap(each -> each.changes().stream()).anyMatch(c -> touches(c, key));
    }
  }

  /** The invariant that copying in place rests on. */
  static boolean noRowIsBehind(View view) {
    return !any(view, replica -> !replica.oddKeys().stream().allMatch(replica::willRewrite));
  }

  static boolean aRowIsAhead(View view) {
    return any(view, replica -> !replica.oddKeys().isEmpty());
  }

  /** Every running replica has applied and saved the whole log. */
  static boolean allAreSaved(View view) {
    LogModel log = view.only(LogModel.class);
    return log.isSettled()
        && view.all(TableReplica.class).stream()
            .allMatch(table -> table.status().saved() == log.committed().size());
  }

  static int position(Map<Bytes, Object> disk) {
    return Math.toIntExact((Long) disk.getOrDefault(StoredTable.POSITION_KEY, 0L));
  }

  private static boolean any(View view, Predicate<Replica> condition) {
    for (LogModel log : view.all(LogModel.class)) {
      List<Batch> batches = log.committed().stream().map(Batch.class::cast).toList();
      for (int node : log.nodes()) {
        Map<Bytes, Object> disk = view.disk(Table.REPLICA.at(node, log.name()));
        int position = position(disk);
        var rows = new TreeMap<>(disk).headMap(Table.END);
        var replica =
            new Replica(
                rows, batches.subList(0, position), batches.subList(position, batches.size()));
        if (condition.test(replica)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean touches(Disk.Change change, Bytes key) {
    return switch (change) {
      case Disk.Put put -> put.key().equals(key);
      case Disk.Delete delete -> delete.key().equals(key);
      case Disk.DeleteRange(var from, var to) -> from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    };
  }
}
