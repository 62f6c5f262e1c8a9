package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.io.File;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyMetaData;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;

/**
 * Compacts erased disks, large deleted ranges, and ranges whose tombstones make scans slow. RocksDB
 * does so only as later writes drive it, and these may get none. On a disk that is nearly full it
 * also sweeps: it merges whole families, to free what single rows' deletions have left.
 */
final class SpaceReclaimer implements AutoCloseable {
  /** Other compactions may be ahead, and a scan that waits holds up its whole table. */
  private static final long LONGEST_WAIT_MILLIS = 1_000;

  private static final long LARGE_RANGE_BYTES = 16 << 20;

  /** A merge that can free a smaller share of its family's rows is followed by a longer rest. */
  private static final double LEAST_WORTHWHILE_SHARE = 0.01;

  private static final int RESTS_PER_POOR_SWEEP = 9;

  /** A scan of a range, which came as far as the row {@code reached}, and looked on from there. */
  record Scanned(ColumnFamilyHandle family, Bytes from, Bytes reached, Bytes to) {}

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

  /** One range of a family at a time, since every scan of it asks until it is cleared. */
  private final Map<ColumnFamilyHandle, CompletableFuture<Void>> clearing =
      new ConcurrentHashMap<>();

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
          database.compactRange(family, null, null, options);
          done.run();
        });
  }

  void deleted(ColumnFamilyHandle family, Bytes from, Bytes to) {
    due.add(
        () -> {
          if (bytesWithin(family, from, to) >= LARGE_RANGE_BYTES) {
            database.compactRange(family, from.unwrap(), to.unwrap(), options);
          }
        });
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
                  .map(it -> new Changed(it, newerShareOf(database.getColumnFamilyMetaData(it))))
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
      database.compactRange(family, null, null, options);
    }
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

  private long bytesWithin(ColumnFamilyHandle family, Bytes from, Bytes to) {
    try (var start = new Slice(from.unwrap());
        var limit = new Slice(to.unwrap())) {
      return database
          .getApproximateSizes(
              family, List.of(new Range(start, limit)), SizeApproximationFlag.INCLUDE_FILES)[0];
    }
  }

  /** How many tombstones the scans of this thread have passed over so far. */
  long deletionsPassed() {
    return database.getPerfContext().getInternalDeleteSkippedCount();
  }

  void clear(Scanned range) {
    if (clearing.putIfAbsent(range.family(), new CompletableFuture<>()) == null) {
      due.add(
          () -> {
            database.compactRange(range.family(), range.from().unwrap(), endOf(range), options);
            clearing.remove(range.family()).complete(null);
          });
    }
  }

  /** The same, and calls back from any thread once it is done, or has taken too long. */
  void await(Scanned range, Runnable done) {
    clear(range);
    var _ =
        clearing
            .getOrDefault(range.family(), CompletableFuture.completedFuture(null))
            .copy()
            .completeOnTimeout(null, LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRun(done);
  }

  /** The rest of the range may be vast. A scan looks two rows beyond the last that it showed. */
  private byte[] endOf(Scanned range) {
    try (var bound = new Slice(range.to().unwrap());
        var reading = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
        RocksIterator rows = database.newIterator(range.family(), reading)) {
      rows.seek(range.reached().unwrap());
      for (int step = 0; step < 2 && rows.isValid(); step++) {
        rows.next();
      }
      return rows.isValid() ? rows.key() : range.to().unwrap();
    }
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
