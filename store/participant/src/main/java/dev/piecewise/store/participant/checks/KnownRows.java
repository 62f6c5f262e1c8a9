package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import dev.piecewise.store.participant.StoredVote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rows that a leader has read or written in its leadership. Of any other it can know nothing.
 */
final class KnownRows {
  /** As of the last write that was acknowledged. */
  final NavigableMap<Bytes, Object> committed = new TreeMap<>();

  /** As of the last write that was sent. */
  final NavigableMap<Bytes, Object> latest = new TreeMap<>();

  private final Deque<Table.Write> unacknowledged = new ArrayDeque<>();

  void note(Object input) {
    if (input instanceof Table.Written written) {
      while (!unacknowledged.isEmpty() && unacknowledged.getFirst().number() <= written.number()) {
        apply(unacknowledged.removeFirst(), committed);
      }
    } else if (input instanceof Table.Rows found && !found.rows().isEmpty()) {
      for (Disk.Row row : found.rows()) {
        committed.put(row.key(), row.value());
        latest.put(row.key(), row.value());
      }
      unacknowledged.forEach(write -> apply(write, latest));
    }
  }

  void send(Table.Write write) {
    unacknowledged.add(write);
    apply(write, latest);
  }

  /** A copy, as {@link CommittedYes#resolve} gives it. */
  static NavigableMap<Bytes, Object> resolved(NavigableMap<Bytes, Object> rows) {
    var copy = new TreeMap<>(rows);
    if (rows.get(RowKeys.COMMITTED_ROWS) instanceof ShardRow.CommittedRows committed) {
      copy.replaceAll(
          (key, value) -> CommittedYes.resolve(new Disk.Row(key, value), committed).value());
    }
    return copy;
  }

  static <T> List<T> all(Map<Bytes, Object> rows, Class<T> type) {
    var found = new ArrayList<T>();
    for (Object row : rows.values()) {
      if (type.isInstance(row)) {
        found.add(type.cast(row));
      }
    }
    return found;
  }

  static ShardRow.Watermarks watermarks(Map<Bytes, Object> rows) {
    List<ShardRow.Watermarks> found = all(rows, ShardRow.Watermarks.class);
    return found.isEmpty() ? new ShardRow.Watermarks(0, 0, 0) : found.getFirst();
  }

  /** A vote's own row comes last, and so counts for more than any other that has it. */
  static Map<AttemptId, StoredVote> votes(NavigableMap<Bytes, Object> rows) {
    var votes = new TreeMap<AttemptId, StoredVote>();
    rows.forEach(
        (key, value) -> StoredVote.in(key, value).forEach(it -> votes.put(it.attempt(), it)));
    return votes;
  }

  private static void apply(Table.Write write, NavigableMap<Bytes, Object> rows) {
    for (Disk.Change change : write.changes()) {
      switch (change) {
        case Disk.Put put -> rows.put(put.key(), put.value());
        case Disk.Delete delete -> rows.remove(delete.key());
        case Disk.DeleteRange range when range.from().compareTo(range.to()) < 0 ->
            rows.subMap(range.from(), range.to()).clear();
        case Disk.DeleteRange _ -> {}
      }
    }
  }
}
