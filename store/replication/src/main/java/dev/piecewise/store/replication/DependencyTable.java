package dev.piecewise.store.replication;

import dev.piecewise.store.contracts.log.LogDependency;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The latest {@link LogDependency} of each shard. Nearly every entry of a log raises a few, so they
 * are numbers in one array: that touches one line of memory, and gives the collector no work.
 */
final class DependencyTable {
  private static final int SHARD = 0;
  private static final int ORIGIN_INDEX = 1;
  private static final int ORIGIN_NAME = 2;
  private static final int TERM = 3;
  private static final int POSITION = 4;
  private static final int COLUMNS = 5;

  /** A row for each shard, in order of shard. */
  private long[] cells = {};

  int size() {
    return cells.length / COLUMNS;
  }

  List<LogDependency> all() {
    return IntStream.range(0, size()).mapToObj(this::at).toList();
  }

  Optional<LogDependency> of(int shard) {
    int row = rowOf(shard);
    return row < 0 ? Optional.empty() : Optional.of(at(row));
  }

  void clear() {
    cells = new long[0];
  }

  void merge(LogDependency dependency) {
    int row = rowOf(dependency.shard());
    if (row >= 0) {
      set(row, at(row).orLater(dependency));
      return;
    }
    int start = ~row * COLUMNS;
    cells = Arrays.copyOf(cells, cells.length + COLUMNS);
    System.arraycopy(cells, start, cells, start + COLUMNS, cells.length - COLUMNS - start);
    set(~row, dependency);
  }

  /** A shard's row, or the complement of the row where it belongs. */
  private int rowOf(int shard) {
    int low = 0;
    int high = size() - 1;
    // A busy log depends on every shard but its own, so the row is the shard's id or one less.
    for (int guess = shard; low <= high; guess--) {
      int row = guess >= shard - 1 ? Math.clamp(guess, low, high) : (low + high) >>> 1;
      long found = cells[row * COLUMNS + SHARD];
      if (found == shard) {
        return row;
      } else if (found < shard) {
        low = row + 1;
      } else {
        high = row - 1;
      }
    }
    return ~low;
  }

  private LogDependency at(int row) {
    int start = row * COLUMNS;
    return new LogDependency(
        (int) cells[start + SHARD],
        cells[start + ORIGIN_INDEX],
        cells[start + ORIGIN_NAME],
        cells[start + TERM],
        cells[start + POSITION]);
  }

  private void set(int row, LogDependency dependency) {
    int start = row * COLUMNS;
    cells[start + SHARD] = dependency.shard();
    cells[start + ORIGIN_INDEX] = dependency.originIndex();
    cells[start + ORIGIN_NAME] = dependency.originName();
    cells[start + TERM] = dependency.term();
    cells[start + POSITION] = dependency.position();
  }
}
