package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.LogDependency;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What the next write will carry: the last change to each row, so that a hot key is written once
 * for many attempts, and the latest position in each shard on which those depend. Most batches have
 * a handful of each, so it searches flat arrays, which it uses again and again.
 */
final class WriteBatch {
  private static final int MOST_SEARCHED = 32;
  private static final int USUAL_DEPENDENCIES = 8;

  /** Those of the first changes' rows. */
  private final int[] hashes = new int[MOST_SEARCHED];

  private Disk.Change[] changes = new Disk.Change[MOST_SEARCHED];
  private int changeCount;

  /** Whether some of the changes are null, because they were removed. */
  private boolean hasGaps;

  /** Where the later changes are, by row; null while there are none. */
  private Map<Bytes, Integer> laterIndexes;

  /** In the order of their shards. */
  private LogDependency[] dependencies = new LogDependency[USUAL_DEPENDENCIES];

  private int dependencyCount;

  /** A row that has a change already keeps its place. */
  void put(Bytes row, Disk.Change change) {
    int index = indexOf(row);
    if (index < 0) {
      index = changeCount++;
      if (index < MOST_SEARCHED) {
        hashes[index] = row.hashCode();
      } else {
        laterIndexes = laterIndexes == null ? new HashMap<>() : laterIndexes;
        laterIndexes.put(row, index);
        changes = index < changes.length ? changes : Arrays.copyOf(changes, 2 * index);
      }
    }
    changes[index] = change;
  }

  void remove(Bytes row) {
    int index = indexOf(row);
    if (index >= 0) {
      changes[index] = null;
      hasGaps = true;
      if (index >= MOST_SEARCHED) {
        laterIndexes.remove(row);
      }
    }
  }

  private int indexOf(Bytes row) {
    int hash = row.hashCode();
    for (int index = 0; index < Math.min(changeCount, MOST_SEARCHED); index++) {
      if (hashes[index] == hash
          && changes[index] != null
          && RowKeys.of(changes[index]).equals(row)) {
        return index;
      }
    }
    return laterIndexes == null ? -1 : laterIndexes.getOrDefault(row, -1);
  }

  void dependOn(LogDependency position) {
    int index = placeOf(position.shard());
    if (index < dependencyCount && dependencies[index].shard() == position.shard()) {
      dependencies[index] = dependencies[index].orLater(position);
      return;
    }
    if (dependencyCount == dependencies.length) {
      dependencies = Arrays.copyOf(dependencies, 2 * dependencyCount);
    }
    System.arraycopy(dependencies, index, dependencies, index + 1, dependencyCount++ - index);
    dependencies[index] = position;
  }

  private int placeOf(int shard) {
    int low = 0;
    for (int high = dependencyCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (dependencies[middle].shard() < shard) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  List<Disk.Change> changes() {
    return hasGaps
        ? Arrays.stream(changes, 0, changeCount).filter(Objects::nonNull).toList()
        : List.of(Arrays.copyOf(changes, changeCount));
  }

  List<LogDependency> dependencies() {
    return List.of(Arrays.copyOf(dependencies, dependencyCount));
  }

  void clear() {
    if (laterIndexes == null) {
      Arrays.fill(changes, 0, changeCount, null);
    } else {
      changes = new Disk.Change[MOST_SEARCHED];
      laterIndexes = null;
    }
    Arrays.fill(hashes, 0, Math.min(changeCount, MOST_SEARCHED), 0);
    Arrays.fill(dependencies, 0, dependencyCount, null);
    changeCount = 0;
    hasGaps = false;
    dependencyCount = 0;
  }
}
