package dev.piecewise.runtime.disk;

import java.io.File;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;

/**
 * Compacts erased disks, and those of which a good part has been deleted by ranges. RocksDB does so
 * only as later writes drive it, and these may get none. On a disk that is nearly full it also
 * sweeps, to free what smaller deletions have left.
 *
 * <p>A universal compaction ignores the bounds that it is given, and rewrites its whole family. So
 * outside a sweep, one runs only if what it frees is in proportion to that.
 */
final class SpaceReclaimer implements AutoCloseable {
  private static final long LARGE_RANGE_BYTES = 16 << 20;

  /** So at most three bytes are rewritten for each that is freed. */
  private static final double LEAST_DELETED_SHARE = 0.25;

  /** A merge that can free a smaller share of its family's rows is followed by a longer rest. */
  private static final double LEAST_WORTHWHILE_SHARE = 0.01;

  private static final int RESTS_PER_POOR_SWEEP = 9;

  private record Changed(ColumnFamilyHandle family, double share) {}

  private interface Compaction {
    void run() throws RocksDBException;
  }

  private final RocksDB database;
  private final CompactRangeOptions options =
      new CompactRangeOptions()
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
          .setCanceled(false);
  private final BlockingQueue<Compaction> due = new LinkedBlockingQueue<>();

  /**
   * The large ranges that each family has lost since it was last compacted here, which do not
   * overlap. The thread's own.
   */
  private final Map<ColumnFamilyHandle, List<WriteBuffer.Range>> deletedRanges = new HashMap<>();

  private final BackgroundThread backgroundThread;
  private final AtomicBoolean isSweeping = new AtomicBoolean();
  private volatile long nextSweepNanos = System.nanoTime();
  private volatile boolean closing;

  SpaceReclaimer(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    backgroundThread = new BackgroundThread("table-reclaimer", this::run, onFailure);
  }

  void erased(ColumnFamilyHandle family, Runnable done) {
    due.add(
        () -> {
          compact(family);
          done.run();
        });
  }

  void deleted(ColumnFamilyHandle family, WriteBuffer.Range range) {
    due.add(
        () -> {
          if (isLarge(family, range)) {
            List<WriteBuffer.Range> unmerged =
                deletedRangesOf(family).stream().filter(it -> isLarge(family, it)).toList();
            deletedRanges.put(family, union(unmerged, range));
            compactIfWorthwhile(family, deletedRangesOf(family));
          }
        });
  }

  private boolean isLarge(ColumnFamilyHandle family, WriteBuffer.Range range) {
    return bytesWithin(family, List.of(range)) >= LARGE_RANGE_BYTES;
  }

  /** These ranges do not overlap, and have no rows. */
  void emptied(ColumnFamilyHandle family, List<WriteBuffer.Range> ranges) {
    due.add(() -> compactIfWorthwhile(family, ranges));
  }

  private void compactIfWorthwhile(ColumnFamilyHandle family, List<WriteBuffer.Range> ranges)
      throws RocksDBException {
    if (shareWithin(family, ranges) >= LEAST_DELETED_SHARE) {
      compact(family);
    }
  }

  private void compact(ColumnFamilyHandle family) throws RocksDBException {
    database.compactRange(family, null, null, options);
    deletedRanges.remove(family);
  }

  private List<WriteBuffer.Range> deletedRangesOf(ColumnFamilyHandle family) {
    return deletedRanges.getOrDefault(family, List.of());
  }

  private static List<WriteBuffer.Range> union(
      List<WriteBuffer.Range> disjoint, WriteBuffer.Range added) {
    var union = new ArrayList<WriteBuffer.Range>();
    WriteBuffer.Range joined = added;
    for (WriteBuffer.Range range : disjoint) {
      if (range.from().compareTo(added.to()) > 0 || range.to().compareTo(added.from()) < 0) {
        union.add(range);
      } else {
        joined =
            new WriteBuffer.Range(
                Collections.min(List.of(range.from(), joined.from())),
                Collections.max(List.of(range.to(), joined.to())));
      }
    }
    union.add(joined);
    return union;
  }

  /** If it is true, {@link #sweep} must follow. */
  boolean tryToBeginSweep() {
    return System.nanoTime() - nextSweepNanos >= 0 && isSweeping.compareAndSet(false, true);
  }

  /**
   * Merges each family that has changed enough since it was last whole, or else the one that has
   * changed most. It then rests, so that sweeps take half of the time at most.
   */
  void sweep(Collection<ColumnFamilyHandle> families, File volume) {
    due.add(
        () -> {
          long beganNanos = System.nanoTime();
          List<Changed> changed =
              families.stream()
                  .map(it -> new Changed(it, changedShareOf(it)))
                  .filter(it -> it.share() > 0)
                  .sorted(Comparator.comparing(Changed::share).reversed())
                  .toList();
          long worthwhile =
              changed.stream().filter(it -> it.share() >= LEAST_WORTHWHILE_SHARE).count();
          changed.stream()
              .limit(Math.max(1, worthwhile))
              .forEach(it -> due.add(() -> mergeIfItFits(it.family(), volume)));
          due.add(
              () -> {
                long now = System.nanoTime();
                nextSweepNanos =
                    now + (worthwhile == 0 ? RESTS_PER_POOR_SWEEP : 1) * (now - beganNanos);
                isSweeping.set(false);
              });
        });
  }

  private void mergeIfItFits(ColumnFamilyHandle family, File volume) throws RocksDBException {
    if (database.getColumnFamilyMetaData(family).size() < volume.getUsableSpace() / 4 * 3) {
      compact(family);
    }
  }

  private double changedShareOf(ColumnFamilyHandle family) {
    return Math.max(
        newerShareOf(database.getColumnFamilyMetaData(family)),
        shareWithin(family, deletedRangesOf(family)));
  }

  /** Of a family's rows, those outside its oldest sorted run. Each may hide an older one. */
  private static double newerShareOf(ColumnFamilyMetaData family) {
    long rows = 0;
    long oldestRows = 0;
    for (LevelMetaData level : family.levels()) {
      List<Long> counts = level.files().stream().map(SstFileMetaData::numEntries).toList();
      long levelRows = counts.stream().reduce(0L, Long::sum);
      rows += levelRows;
      if (!counts.isEmpty()) {
        // Each file of level 0 is a run, the newest first.
        oldestRows = level.level() == 0 ? counts.getLast() : levelRows;
      }
    }
    return rows == 0 ? 0 : (double) (rows - oldestRows) / rows;
  }

  /** Of the bytes in a family's files. */
  private double shareWithin(ColumnFamilyHandle family, List<WriteBuffer.Range> ranges) {
    long bytes = database.getColumnFamilyMetaData(family).size();
    return bytes == 0 ? 0 : (double) bytesWithin(family, ranges) / bytes;
  }

  private long bytesWithin(ColumnFamilyHandle family, List<WriteBuffer.Range> ranges) {
    long bytes = 0;
    for (WriteBuffer.Range range : ranges) {
      try (var start = new Slice(range.from().unwrap());
          var limit = new Slice(range.to().unwrap())) {
        bytes +=
            database
                .getApproximateSizes(
                    family, List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[
                0];
      }
    }
    return bytes;
  }

  private void run() throws InterruptedException, RocksDBException {
    for (Compaction next = due.take(); !closing; next = due.take()) {
      try {
        next.run();
      } catch (RocksDBException e) {
        if (!closing) {
          throw e;
        }
      }
    }
  }

  @Override
  public void close() {
    closing = true;
    options.setCanceled(true);
    due.add(() -> {});
    backgroundThread.join();
    options.close();
  }
}
