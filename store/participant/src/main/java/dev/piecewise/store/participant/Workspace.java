package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Outcome;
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
final class Workspace {
  private final long reign;
  private final Outbox outbox;
  private final int inlineBytes;
  private final Map<Bytes, Row> rows = new HashMap<>();
  private final Deque<Load> asked = new ArrayDeque<>();
  private Load open = new Load();
  private int loadingTasks;
  private int largeRows;
  private long heldBytes;

  private static final class Row {
    /** Null if the table has no such row. */
    Stored value;

    /** Whether the value has a {@link Stored.Body} in the table. */
    boolean large;

    boolean loaded;
    int users;

    /** The write that carries the last change, or 0 once it is committed. */
    long write;
  }

  /** One read of the table, and the tasks that are ready after it. */
  private static final class Load {
    final List<Bytes> rows = new ArrayList<>();
    final List<Task> tasks = new ArrayList<>();
  }

  Workspace(long reign, Outbox outbox, int inlineBytes) {
    this.reign = reign;
    this.outbox = outbox;
    this.inlineBytes = inlineBytes;
  }

  /**
   * Keeps a task's rows here until it {@link #leave leaves}. Returns whether they are all here now;
   * if not, the task comes back from {@link #loaded}.
   */
  boolean enter(Task task) {
    boolean ready = true;
    for (Bytes key : task.rows()) {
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
      (open.rows.isEmpty() ? asked.getLast() : open).tasks.add(task);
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

  void leave(Task task) {
    for (Bytes key : task.rows()) {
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
    context.send(context.self(Table.REPLICA), new Table.Read(reign, Question.LOAD.id(), open.rows));
    asked.add(open);
    open = new Load();
  }

  /** Takes the answer to the oldest read, and returns the tasks that are now ready. */
  List<Task> loaded(List<Disk.Row> found) {
    Load load = asked.removeFirst();
    load.rows.forEach(key -> rows.get(key).loaded = true);
    for (Disk.Row row : found) {
      boolean large = row.value() instanceof Stored.Data(Cell cell) && cell.isOutline();
      hold(rows.get(row.key()), (Stored) row.value(), large);
    }
    loadingTasks -= load.tasks.size();
    return load.tasks;
  }

  /** Gives a row its body, unless it has been written since that was asked for. */
  void fill(Bytes key, Stored.Body body) {
    Cell cell = cellIn(key);
    if (cell.isOutline()) {
      hold(inUse(key), new Stored.Data(new Cell(Optional.of(body.value()), cell.version())), true);
    }
  }

  /** Turns large values back into outlines, if the table has them and they are not needed. */
  void shed(Predicate<Bytes> isNeeded) {
    rows.forEach(
        (key, row) -> {
          if (row.large && row.write == 0 && !isNeeded.test(key)) {
            hold(row, new Stored.Data(cellIn(key).outline()), true);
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
  Stored get(Bytes key) {
    return inUse(key).value;
  }

  void put(Bytes key, Stored value) {
    if (value instanceof Stored.Data(Cell cell)
        && cell.length() > inlineBytes
        && Meaning.number(cell).isEmpty()) {
      change(key, value, true);
      outbox.put(key, new Stored.Data(cell.outline()));
      outbox.put(RowKeys.bodyOf(key), new Stored.Body(cell.value().orElseThrow()));
    } else {
      change(key, value, false);
      outbox.put(key, value);
    }
  }

  void delete(Bytes key) {
    change(key, null, false);
    outbox.delete(key);
  }

  Cell cellIn(Bytes row) {
    return get(row) instanceof Stored.Data(Cell cell) ? cell : Cell.ABSENT;
  }

  Cell cell(Bytes key) {
    return cellIn(RowKeys.data(key));
  }

  Optional<Outcome> outcome(Bytes id) {
    return get(RowKeys.id(id)) instanceof Stored.Recorded recorded
        ? Optional.of(recorded.outcome())
        : Optional.empty();
  }

  Optional<Vote> vote(Attempt attempt) {
    return switch (get(RowKeys.vote(attempt))) {
      case Stored.Cast(Vote vote, _) -> Optional.of(vote);
      case Stored.Abridged _ -> Optional.of(Stored.Abridged.VOTE);
      case null, default -> Optional.empty();
    };
  }

  boolean isAbridged(Attempt attempt) {
    return get(RowKeys.vote(attempt)) instanceof Stored.Abridged;
  }

  private void change(Bytes key, Stored value, boolean large) {
    Row row = inUse(key);
    if (row.large && !large) {
      outbox.delete(RowKeys.bodyOf(key));
    }
    hold(row, value, large);
    row.write = outbox.nextWrite();
  }

  private void hold(Row row, Stored value, boolean large) {
    heldBytes += bytesOf(value) - bytesOf(row.value);
    largeRows += (large ? 1 : 0) - (row.large ? 1 : 0);
    row.value = value;
    row.large = large;
  }

  private static int bytesOf(Stored value) {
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
