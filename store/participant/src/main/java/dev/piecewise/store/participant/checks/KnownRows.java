package dev.piecewise.store.participant.checks;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The rows that a leader has read or written in its reign. Of any other it can know nothing. */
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

  /** The vote that a row holds, or null. */
  static Vote voteIn(Object row) {
    return switch (row) {
      case ShardRow.VoteRecord whole -> whole.vote();
      case ShardRow.AbridgedVote _ -> ShardRow.AbridgedVote.VOTE;
      case null, default -> null;
    };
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
