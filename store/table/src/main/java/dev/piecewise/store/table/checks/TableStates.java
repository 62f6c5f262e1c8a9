package dev.piecewise.store.table.checks;

import dev.piecewise.checker.View;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.model.LogModel;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.contracts.table.model.TableContents;
import dev.piecewise.store.table.BeforeImage;
import dev.piecewise.store.table.StoredTable;
import dev.piecewise.store.table.TableBatch;
import dev.piecewise.store.table.TableReplica;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Predicates on real tables that run on the log's model. */
public final class TableStates {
  private TableStates() {}

  /** One replica, beside the commands that it has and has not applied. */
  private record Replica(
      Map<Bytes, Object> disk, List<TableBatch> applied, List<TableBatch> later) {
    /** The keys whose rows are not what the applied commands would have left. */
    List<Bytes> oddKeys() {
      return oddKeysOf(new TreeMap<>(disk).headMap(Table.END), applied);
    }

    /** Whether a forced restart would go on from a state that the log has never had. */
    boolean isTorn() {
      if (applied.size() >= exactFrom(disk)) {
        return !oddKeys().isEmpty();
      }
      if (!(disk.get(BeforeImage.END_KEY) instanceof Bytes end)) {
        return true;
      }
      var all = new TreeMap<>(disk);
      var undone = new TreeMap<>(all.subMap(end, Table.END));
      all.subMap(BeforeImage.ROWS, BeforeImage.END_KEY)
          .forEach((row, value) -> undone.put(BeforeImage.keyIn(row), value));
      int position = Math.toIntExact((Long) disk.get(BeforeImage.POSITION_KEY));
      return !oddKeysOf(undone, applied.subList(0, position)).isEmpty();
    }

    private static List<Bytes> oddKeysOf(Map<Bytes, Object> rows, List<TableBatch> applied) {
      TableContents tableContents = TableContents.EMPTY;
      for (TableBatch tableBatch : applied) {
        tableContents = tableContents.after(tableBatch.changes());
      }
      Map<Bytes, Object> exact = tableContents.values();
      var keys = new TreeSet<>(exact.keySet());
      keys.addAll(rows.keySet());
      return keys.stream().filter(key -> !Objects.equals(rows.get(key), exact.get(key))).toList();
    }

    boolean isBehind() {
      return !oddKeys().stream().allMatch(this::willRewrite);
    }

    boolean willRewrite(Bytes key) {
      return later.stream().flatMap(each -> each.changes().stream()).anyMatch(c -> touches(c, key));
    }
  }

  /** The invariant that copying in place rests on. */
  public static boolean noRowIsBehind(View view) {
    return !any(view, Replica::isBehind);
  }

  /** The same for the tables on a real log, which has committed these commands. */
  public static boolean noRowIsBehind(
      View view, String log, List<Integer> nodes, List<?> committed) {
    return replicas(view, log, nodes, committed).noneMatch(Replica::isBehind);
  }

  public static boolean noneIsTorn(View view) {
    return !any(view, Replica::isTorn);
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

  static long exactFrom(Map<Bytes, Object> disk) {
    return (Long) disk.getOrDefault(StoredTable.COPIED_KEY, 0L);
  }

  private static boolean any(View view, Predicate<Replica> condition) {
    return view.all(LogModel.class).stream()
        .anyMatch(
            log -> replicas(view, log.name(), log.nodes(), log.committed()).anyMatch(condition));
  }

  private static Stream<Replica> replicas(
      View view, String log, List<Integer> nodes, List<?> committed) {
    List<TableBatch> batches = committed.stream().map(TableBatch.class::cast).toList();
    return nodes.stream()
        .map(node -> view.disk(Table.REPLICA.at(node, log)))
        .map(
            disk ->
                new Replica(
                    disk,
                    batches.subList(0, position(disk)),
                    batches.subList(position(disk), batches.size())));
  }

  private static boolean touches(Disk.Change change, Bytes key) {
    return switch (change) {
      case Disk.Put put -> put.key().equals(key);
      case Disk.Delete delete -> delete.key().equals(key);
      case Disk.DeleteRange(var from, var to) -> from.compareTo(key) <= 0 && key.compareTo(to) < 0;
    };
  }
}
