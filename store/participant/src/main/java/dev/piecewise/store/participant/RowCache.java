package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.AttemptId;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.table.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The rows that a leader is working on, as they will be once its writes are committed. A row stays
 * while a task uses it or the table has yet to show its last change, and no longer.
 *
 * <p>A large value is one row here and two in the table. It comes as an outline, and is whole from
 * when it is {@link #fill filled} or written until it is {@link #shed}.
 */
final class RowCache {
  private final long reign;
  private final WritePipeline writePipeline;
  private final int inlineBytes;
  private final Map<Bytes, Row> rows = new HashMap<>();
  private final Deque<Load> asked = new ArrayDeque<>();
  private Load open = new Load();
  private int loadingTasks;
  private int largeRows;
  private long heldBytes;

  private static final class Row {
    /** Null if the table has no such row. */
    ShardRow value;

    /** Whether the value has a {@link ShardRow.LargeValue} in the table. */
    boolean large;

    boolean loaded;
    int users;

    /** The write that carries the last change, or 0 once it is committed. */
    long write;
  }

  /** One read of the table, and the tasks that are ready after it. */
  private static final class Load {
    final List<Bytes> rows = new ArrayList<>();
    final List<RowTask> tasks = new ArrayList<>();
  }

  RowCache(long reign, WritePipeline writePipeline, int inlineBytes) {
    this.reign = reign;
    this.writePipeline = writePipeline;
    this.inlineBytes = inlineBytes;
  }

  /**
   * Keeps a task's rows here until it {@link #leave leaves}. Returns whether they are all here now;
   * if not, the task comes back from {@link #loaded}.
   */
  boolean enter(RowTask rowTask) {
    boolean ready = true;
    for (Bytes key : rowTask.rows()) {
      Row row = rows.get(key);
      if (row == null) {
        row = new Row();
        rows.put(key, row);
        open.rows.add(key);
      }
      row.users++;
      ready &= row.loaded;
    }
    if (!ready) {
      (open.rows.isEmpty() ? asked.getLast() : open).tasks.add(rowTask);
      loadingTasks++;
    }
    return ready;
  }

  /** Spares the table a read, for a row that a task is about to {@link #enter} with. */
  void knowAbsent(Bytes key) {
    var row = new Row();
    row.loaded = true;
    rows.putIfAbsent(key, row);
  }

  void leave(RowTask rowTask) {
    for (Bytes key : rowTask.rows()) {
      Row row = rows.get(key);
      row.users--;
      evictIfIdle(key, row);
    }
  }

  boolean hasRowsToLoad() {
    return !open.rows.isEmpty();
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
    context.send(
        context.self(Table.REPLICA), new Table.Read(reign, ReadPurpose.LOAD.id(), open.rows));
    asked.add(open);
    open = new Load();
  }

  /** Takes the answer to the oldest read, and returns the tasks that are now ready. */
  List<RowTask> loaded(List<Disk.Row> found) {
    Load load = asked.removeFirst();
    load.rows.forEach(key -> rows.get(key).loaded = true);
    for (Disk.Row row : found) {
      boolean large =
          row.value() instanceof ShardRow.Data(VersionedValue versionedValue)
              && versionedValue.isOutline();
      hold(rows.get(row.key()), (ShardRow) row.value(), large);
    }
    loadingTasks -= load.tasks.size();
    return load.tasks;
  }

  /** Gives a row its body, unless it has been written since that was asked for. */
  void fill(Bytes key, ShardRow.LargeValue largeValue) {
    VersionedValue versionedValue = cellIn(key);
    if (versionedValue.isOutline()) {
      hold(
          inUse(key),
          new ShardRow.Data(
              new VersionedValue(Optional.of(largeValue.value()), versionedValue.version())),
          true);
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

  /** From now on the table itself shows what this write did to these rows. */
  void written(long write, Collection<Bytes> keys) {
    for (Bytes key : keys) {
      Row row = rows.get(key);
      if (row != null && row.write == write) {
        row.write = 0;
        evictIfIdle(key, row);
      }
    }
  }

  /** The value of a row that is in use, or null if it has none. */
  ShardRow get(Bytes key) {
    return inUse(key).value;
  }

  void put(Bytes key, ShardRow value) {
    if (value instanceof ShardRow.Data(VersionedValue versionedValue)
        && versionedValue.length() > inlineBytes
        && OpEvaluator.number(versionedValue).isEmpty()) {
      change(key, value, true);
      writePipeline.put(key, new ShardRow.Data(versionedValue.outline()));
      writePipeline.put(
          RowKeys.bodyOf(key), new ShardRow.LargeValue(versionedValue.value().orElseThrow()));
    } else {
      change(key, value, false);
      writePipeline.put(key, value);
    }
  }

  void delete(Bytes key) {
    change(key, null, false);
    writePipeline.delete(key);
  }

  VersionedValue cellIn(Bytes row) {
    return get(row) instanceof ShardRow.Data(VersionedValue versionedValue)
        ? versionedValue
        : VersionedValue.ABSENT;
  }

  VersionedValue cell(Bytes key) {
    return cellIn(RowKeys.data(key));
  }

  Optional<RecordedOutcome> outcome(Bytes id) {
    return get(RowKeys.id(id)) instanceof ShardRow.OutcomeRecord outcomeRecord
        ? Optional.of(outcomeRecord.outcome())
        : Optional.empty();
  }

  Optional<Vote> vote(AttemptId attemptId) {
    return switch (get(RowKeys.vote(attemptId))) {
      case ShardRow.VoteRecord(Vote vote, _, _) -> Optional.of(vote);
      case ShardRow.AbridgedVote _ -> Optional.of(ShardRow.AbridgedVote.VOTE);
      case null, default -> Optional.empty();
    };
  }

  /** The id that was kept with the vote on an attempt. */
  Optional<Bytes> idOf(AttemptId attemptId) {
    return switch (get(RowKeys.vote(attemptId))) {
      case ShardRow.VoteRecord vote -> vote.id();
      case ShardRow.AbridgedVote vote -> vote.id();
      case null, default -> Optional.empty();
    };
  }

  boolean isAbridged(AttemptId attemptId) {
    return get(RowKeys.vote(attemptId)) instanceof ShardRow.AbridgedVote;
  }

  private void change(Bytes key, ShardRow value, boolean large) {
    Row row = inUse(key);
    if (row.large && !large) {
      writePipeline.delete(RowKeys.bodyOf(key));
    }
    hold(row, value, large);
    row.write = writePipeline.nextWrite();
  }

  private void hold(Row row, ShardRow value, boolean large) {
    heldBytes += bytesOf(value) - bytesOf(row.value);
    largeRows += (large ? 1 : 0) - (row.large ? 1 : 0);
    row.value = value;
    row.large = large;
  }

  private static int bytesOf(ShardRow value) {
    return value == null ? 0 : value.approximateBytes();
  }

  private Row inUse(Bytes key) {
    Row row = rows.get(key);
    Require.that(row != null && row.loaded, "a task touches only the rows that it asked for");
    return row;
  }

  private void evictIfIdle(Bytes key, Row row) {
    if (row.users == 0 && row.write == 0) {
      hold(rows.remove(key), null, false);
    }
  }
}
