package dev.piecewise.store.table;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.log.Log;
import dev.piecewise.store.contracts.log.LogDependency;
import dev.piecewise.store.contracts.table.SizeEstimates;
import java.util.List;
import java.util.Optional;

/**
 * The log's command. It is <em>blind</em>: what it does to a key never depends on what the table
 * holds. So followers never read, and applying a batch to a row that is newer does no lasting harm.
 *
 * @param changes immutable, and not copied here: a {@linkplain Disk#pack packed} list stays packed
 * @param stamp names the leadership that proposed it
 * @param unpacked the dependencies of a command that was logged in format 7; otherwise empty
 * @param packed see {@link PackedDependencies}
 * @param commitLag the log had committed up to so many positions before this one when it was
 *     proposed, or 0 if that is unknown. It tells a forced recovery which commands are in doubt
 */
public record TableBatch(
    List<Disk.Change> changes,
    int sizeBytes,
    long stamp,
    List<LogDependency> unpacked,
    Optional<Bytes> packed,
    int commitLag)
    implements Log.Sized, Log.Stamped, Log.HasDependencies {
  /** In the heap or in the log. A small change may depend on hundreds of shards. */
  private static final int DEPENDENCY_BYTES = 64;

  public TableBatch(
      List<Disk.Change> changes,
      int sizeBytes,
      long stamp,
      List<LogDependency> dependencies,
      int commitLag) {
    this(
        changes,
        sizeBytes,
        stamp,
        List.of(),
        dependencies.isEmpty()
            ? Optional.empty()
            : Optional.of(PackedDependencies.pack(dependencies)),
        commitLag);
  }

  public TableBatch(List<Disk.Change> changes, int sizeBytes, long stamp) {
    this(changes, sizeBytes, stamp, List.of(), 0);
  }

  public TableBatch(List<Disk.Change> changes) {
    this(List.copyOf(changes), sizeOf(changes), Log.NO_STAMP);
  }

  static TableBatch packed(
      List<Disk.Change> changes,
      long stamp,
      List<LogDependency> dependencies,
      int commitLag,
      Disk disk) {
    return new TableBatch(
        disk.pack(changes),
        sizeOf(changes) + dependencies.size() * DEPENDENCY_BYTES,
        stamp,
        dependencies,
        commitLag);
  }

  @Override
  public List<LogDependency> dependencies() {
    return packed.isEmpty() ? unpacked : PackedDependencies.unpack(packed.get());
  }

  private static int sizeOf(List<Disk.Change> changes) {
    int bytes = 0;
    for (Disk.Change change : changes) {
      bytes += SizeEstimates.of(change);
    }
    return bytes;
  }
}
