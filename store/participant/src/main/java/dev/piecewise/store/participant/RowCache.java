package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The rows that a leader is working on, as they will be once its writes are committed. A row stays
 * while a task uses it or the table has yet to show its last change, and no longer.
 *
 * <p>A large value is one row here and two in the table. It comes as an outline, and is whole from
 * when it is {@link #fill filled} or written until it is {@link #shed}. A vote is always one row
 * here, also if the table has it among the {@link CommittedVotes}.
 */
final class RowCache {
  private final long leadership;
  private final WritePipeline writePipeline;
  private final CommittedVotes committedVotes;
  private final int inlineBytes;
  private final Map<Bytes, CachedRow> rows = new HashMap<>();
  private final Deque<Load> asked = new ArrayDeque<>();
  private final Deque<Change> uncommitted = new ArrayDeque<>();

  /** Null unless the table has to be asked. */
  private Load open;

  private int loadingTasks;
  private int largeRows;
  private long heldBytes;

  /** A row that a write changes. */
  private record Change(CachedRow row, long write) {}

  /** One read of the table, and the tasks that are ready after it. */
  private static final class Load {
    final List<CachedRow> rows = new ArrayList<>(2);
    final List<RowTask> tasks = new ArrayList<>(2);
  }

  RowCache(
      long leadership,
      WritePipeline writePipeline,
      CommittedVotes committedVotes,
      int inlineBytes) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.committedVotes = committedVotes;
    this.inlineBytes = inlineBytes;
  }

  /**
   * Keeps a task's rows here until it {@link #leave leaves}. Returns whether they are all here now;
   * if not, the task comes back from {@link #loaded}.
   *
   * @param lastIsAbsent spares the table a read, if it is known to lack the task's last row
   */
  boolean enter(RowTask rowTask, boolean lastIsAbsent) {
    boolean ready = true;
    List<Bytes> keys = rowTask.rows();
    for (int index = 0; index < keys.size(); index++) {
      Bytes key = keys.get(index);
      CachedRow row = rows.get(key);
      if (row == null) {
        row = new CachedRow(key);
        rows.put(key, row);
      }
      if (row.users++ == 0 && !row.loaded) {
        if (lastIsAbsent && index == keys.size() - 1) {
          row.loaded = true;
        } else {
          open = open == null ? new Load() : open;
          open.rows.add(row);
        }
      }
      rowTask.bind(index, row);
      ready &= row.loaded;
    }
    if (!ready) {
      (open == null ? asked.getLast() : open).tasks.add(rowTask);
      loadingTasks++;
    }
    return ready;
  }

  void leave(PendingRequest pendingRequest) {
    for (LockRequest lockRequest : pendingRequest.needs) {
      leave(lockRequest.cached);
    }
    if (pendingRequest.voteRow != null) {
      leave(pendingRequest.voteRow);
    }
  }

  void leave(RowTask rowTask) {
    rowTask.rows().forEach(key -> leave(rows.get(key)));
  }

  private void leave(CachedRow row) {
    row.users--;
    evictIfIdle(row);
  }

  boolean hasRowsToLoad() {
    return open != null;
  }

  int loadingTasks() {
    return loadingTasks;
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  boolean hasLargeRows() {
    return largeRows > 0;
  }

  boolean isLarge(Bytes key) {
    return inUse(key).large;
  }

  long heldBytes() {
    return heldBytes;
  }

  void askTable(Context context) {
    var keys = new Bytes[open.rows.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = open.rows.get(index).key;
    }
    context.send(
        context.self(Table.REPLICA),
        new Table.Read(leadership, ReadPurpose.LOAD.id(), List.of(keys)));
    asked.add(open);
    open = null;
  }

  /** Takes the answer to the oldest read, and returns the tasks that are now ready. */
  List<RowTask> loaded(List<Disk.Row> found, Context context) {
    Load load = asked.removeFirst();
    int next = 0;
    for (CachedRow row : load.rows) {
      row.loaded = true;
      if (next < found.size() && found.get(next).key().equals(row.key)) {
        var value = (ShardRow) found.get(next++).value();
        hold(row, value, value instanceof ShardRow.Data(VersionedValue cell) && cell.isOutline());
      } else if (RowKeys.isVote(row.key)) {
        hold(row, committedVotes.find(RowKeys.attemptIn(row.key), context), false);
      }
    }
    Require.ofSender(next == found.size(), "rows come in the order of asking");
    loadingTasks -= load.tasks.size();
    return load.tasks;
  }

  /** Gives a row its body, unless it has been written since that was asked for. */
  void fill(Bytes key, ShardRow.LargeValue largeValue) {
    VersionedValue versionedValue = cellIn(key);
    if (versionedValue.isOutline()) {
      hold(inUse(key), new ShardRow.Data(versionedValue.filledWith(largeValue.value())), true);
    }
  }

  /** Turns large values back into outlines, if the table has them and they are not needed. */
  void shed(Predicate<Bytes> isNeeded) {
    rows.forEach(
        (key, row) -> {
          if (row.large && row.write == 0 && !isNeeded.test(key)) {
            hold(row, new ShardRow.Data(cellIn(key).outline()), true);
          }
        });
  }

  /** From now on the table itself shows what this write did. */
  void written(long write) {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().write() <= write) {
      CachedRow row = uncommitted.removeFirst().row();
      if (row.write == write) {
        row.write = 0;
        evictIfIdle(row);
      }
    }
  }

  /** The value of a row that is in use, or null if it has none. */
  ShardRow get(Bytes key) {
    return inUse(key).get();
  }

  void put(CachedRow row, ShardRow value) {
    Bytes key = row.key;
    if (value instanceof ShardRow.Data(VersionedValue versionedValue)
        && versionedValue.length() > inlineBytes
        && OpEvaluator.number(versionedValue).isEmpty()) {
      change(row, value, true);
      writePipeline.put(key, new ShardRow.Data(versionedValue.outline()));
      writePipeline.put(
          RowKeys.bodyOf(key), new ShardRow.LargeValue(versionedValue.value().orElseThrow()));
    } else {
      change(row, value, false);
      writePipeline.put(key, value);
    }
  }

  /** For a vote that the table has in a numbered row. It is seen here while its attempt uses it. */
  void show(CachedRow row, ShardRow.VoteRecord vote) {
    hold(row, vote, false);
  }

  void delete(Bytes key) {
    change(inUse(key), null, false);
    writePipeline.delete(key);
  }

  VersionedValue cellIn(Bytes row) {
    return inUse(row).cell();
  }

  VersionedValue cell(Bytes key) {
    return cellIn(RowKeys.data(key));
  }

  private void change(CachedRow row, ShardRow value, boolean large) {
    Require.that(row.loaded, "a task changes only the rows that it asked for");
    if (row.large && !large) {
      writePipeline.delete(RowKeys.bodyOf(row.key));
    }
    hold(row, value, large);
    if (row.write != writePipeline.nextWrite()) {
      row.write = writePipeline.nextWrite();
      uncommitted.add(new Change(row, row.write));
    }
  }

  private void hold(CachedRow row, ShardRow value, boolean large) {
    int valueBytes = value == null ? 0 : value.approximateBytes();
    heldBytes += valueBytes - row.valueBytes;
    row.valueBytes = valueBytes;
    largeRows += (large ? 1 : 0) - (row.large ? 1 : 0);
    row.set(value);
    row.large = large;
  }

  /** Null unless someone holds the row or waits for it. */
  RowLock lockOf(Bytes key) {
    CachedRow row = rows.get(key);
    return row == null ? null : row.lock;
  }

  CachedRow inUse(Bytes key) {
    CachedRow row = rows.get(key);
    Require.that(row != null && row.loaded, "a task touches only the rows that it asked for");
    return row;
  }

  private void evictIfIdle(CachedRow row) {
    if (row.users == 0 && row.write == 0) {
      hold(rows.remove(row.key), null, false);
      row.loaded = false;
    }
  }
}
