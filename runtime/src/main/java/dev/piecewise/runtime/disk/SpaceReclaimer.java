package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Compacts erased disks, large deleted ranges, and ranges whose tombstones make scans slow. RocksDB
 * does so only as later writes drive it, and these may get none.
 */
final class SpaceReclaimer implements AutoCloseable {
  /** Other compactions may be ahead, and a scan that waits holds up its whole table. */
  private static final long LONGEST_WAIT_MILLIS = 1_000;

  private static final long LARGE_RANGE_BYTES = 16 << 20;

  /** A scan of a range, which came as far as the row {@code reached}, and looked on from there. */
  record Scanned(ColumnFamilyHandle family, Bytes from, Bytes reached, Bytes to) {}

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
  private volatile boolean closing;

  SpaceReclaimer(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    backgroundThread = new BackgroundThread("table-reclaimer", this::run, onFailure);
  }

  void erased(ColumnFamilyHandle family) {
    due.add(() -> database.compactRange(family, null, null, options));
  }

  void deleted(ColumnFamilyHandle family, Bytes from, Bytes to) {
    due.add(
        () -> {
          if (bytesWithin(family, from, to) >= LARGE_RANGE_BYTES) {
            database.compactRange(family, from.unwrap(), to.unwrap(), options);
          }
        });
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
