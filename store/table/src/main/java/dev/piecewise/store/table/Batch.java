package dev.piecewise.store.table;

import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import java.util.List;

/**
 * The log's command. It is <em>blind</em>: what it does to a key never depends on what the table
 * holds. So followers never read, and applying a batch to a row that is newer does no lasting harm.
 */
public record Batch(List<Disk.Change> changes) implements Log.Sized {
  public Batch {
    changes = List.copyOf(changes);
  }

  @Override
  public int sizeBytes() {
    int bytes = 0;
    for (Disk.Change change : changes) {
      bytes += Sizes.of(change);
    }
    return bytes;
  }
}
