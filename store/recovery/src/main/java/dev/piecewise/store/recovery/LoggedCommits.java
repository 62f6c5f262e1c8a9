package dev.piecewise.store.recovery;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.participant.CommittedYes;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.ShardRow;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;

/**
 * Finds the attempts that a stretch of a log commits. A command names only the numbers of their
 * rows, which may have been written before the stretch: earlier in the log, or in the table.
 */
final class LoggedCommits {
  /**
   * A numbered row of the table.
   *
   * @param position the table's
   * @param value null if there is none, or the table is in mid-copy
   */
  record StoredRow(long position, Object value) {}

  /**
   * A row whose attempt has committed.
   *
   * @param vote empty if the table is further on, and so shows the commit itself
   */
  record Commit(int rowNumber, Optional<CommittedYes> vote) {}

  private final LongFunction<Optional<List<Disk.Change>>> log;
  private final IntFunction<StoredRow> table;

  /** The last that the commands from {@link #earliestRead} on have put into each row. */
  private final Map<Integer, ShardRow.Prepared> rows = new HashMap<>();

  private long earliestRead;
  private BitSet committed = new BitSet();

  /** The log gives no changes for a command that it has forgotten, which the table then has. */
  LoggedCommits(
      long first, LongFunction<Optional<List<Disk.Change>>> log, IntFunction<StoredRow> table) {
    earliestRead = first;
    this.log = log;
    this.table = table;
  }

  /** Takes each command in turn. The first may also show commits from before the stretch. */
  List<Commit> in(long position, List<Disk.Change> changes) {
    BitSet before = committed;
    for (Disk.Change change : changes) {
      switch (change) {
        case Disk.Put(Bytes row, ShardRow.Prepared held) ->
            rows.put(RowKeys.rowNumberIn(row), held);
        case Disk.Put(_, ShardRow.CommittedRows now) -> committed = now.numbers();
        case Disk.Delete(Bytes row) when row.equals(RowKeys.COMMITTED_ROWS) ->
            committed = new BitSet();
        default -> {}
      }
    }
    var commits = new ArrayList<Commit>();
    for (int number : committed.stream().filter(it -> !before.get(it)).toArray()) {
      commits.add(
          new Commit(
              number,
              rowAt(number, position).filter(it -> it.yes().isPresent()).map(CommittedYes::of)));
    }
    return commits;
  }

  private Optional<ShardRow.Prepared> rowAt(int number, long position) {
    if (!rows.containsKey(number)) {
      long tablePosition = table.apply(number).position();
      if (tablePosition >= position) {
        return Optional.empty();
      }
      while (!rows.containsKey(number) && earliestRead - 1 > tablePosition) {
        readEarlier();
      }
    }
    if (rows.containsKey(number)) {
      return Optional.of(rows.get(number));
    }
    // The table may have moved on meanwhile, past commands that the log then forgot.
    StoredRow stored = table.apply(number);
    return stored.position() < position && stored.value() instanceof ShardRow.Prepared held
        ? Optional.of(held)
        : Optional.empty();
  }

  private void readEarlier() {
    for (Disk.Change change : log.apply(--earliestRead).orElse(List.of())) {
      if (change instanceof Disk.Put(Bytes row, ShardRow.Prepared held)) {
        rows.putIfAbsent(RowKeys.rowNumberIn(row), held);
      }
    }
  }
}
