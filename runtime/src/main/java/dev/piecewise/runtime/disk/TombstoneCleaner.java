package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * Spares scans the tombstones of rows that were deleted one by one. Where many lie between two
 * rows, it deletes that gap as a range. This changes no row, but RocksDB seeks past a deleted
 * range. A compaction of the gap would rewrite its whole family. See
 * journal/bug-2056-a-range-rewrites-its-shard.md.
 */
final class TombstoneCleaner implements AutoCloseable {
  /** A scan that waits holds up its whole table. */
  private static final long LONGEST_WAIT_MILLIS = 1_000;

  /** A scan that passes over more tombstones, for a few ms, has them covered. */
  private static final int TOLERATED_TOMBSTONES = 10_000;

  /** To step over fewer costs about as much as a seek. */
  private static final int LEAST_TOMBSTONES_IN_A_GAP = 32;

  /** A scan looks at so many rows beyond the last that it shows. */
  private static final int ROWS_AHEAD = 2;

  private static final Bytes ZERO = Bytes.wrap(new byte[1]);

  /**
   * A scan of a range, which came as far as the row {@code reached}, and looked on from there.
   *
   * @param spilling whose monitor is held while rows are added to the family
   */
  record Scanned(ColumnFamilyHandle family, Object spilling, Bytes from, Bytes reached, Bytes to) {}

  private interface Chore {
    void run() throws RocksDBException;
  }

  private final ColumnFamilies families;
  private final SpaceReclaimer reclaimer;
  private final BlockingQueue<Chore> due = new LinkedBlockingQueue<>();

  /** One range of a family at a time, since every scan of it asks until it is covered. */
  private final Map<ColumnFamilyHandle, CompletableFuture<Void>> covering =
      new ConcurrentHashMap<>();

  /** Its own, since the reclaimer's may be busy with a large family for minutes. */
  private final BackgroundThread thread;

  private volatile boolean closing;

  TombstoneCleaner(
      ColumnFamilies families, SpaceReclaimer reclaimer, Consumer<Throwable> onFailure) {
    this.families = families;
    this.reclaimer = reclaimer;
    thread = new BackgroundThread("table-cleaner", this::work, onFailure);
  }

  /** How many tombstones the scans of this thread have passed over so far. */
  long tombstonesPassed() {
    return families.database.getPerfContext().getInternalDeleteSkippedCount();
  }

  /** Whether a scan that showed so many rows has passed over a gap that is worth covering. */
  static boolean areTooMany(long tombstones, long rows) {
    return tombstones > TOLERATED_TOMBSTONES
        && tombstones >= LEAST_TOMBSTONES_IN_A_GAP * (rows + ROWS_AHEAD);
  }

  void cover(Scanned range) {
    if (covering.putIfAbsent(range.family(), new CompletableFuture<>()) == null) {
      due.add(
          () -> {
            coverGapsIn(range);
            covering.remove(range.family()).complete(null);
          });
    }
  }

  /** The same, and calls back from any thread once it is done, or has taken too long. */
  void await(Scanned range, Runnable done) {
    cover(range);
    var _ =
        covering
            .getOrDefault(range.family(), CompletableFuture.completedFuture(null))
            .copy()
            .completeOnTimeout(null, LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS)
            .thenRun(done);
  }

  private void coverGapsIn(Scanned range) throws RocksDBException {
    List<WriteBuffer.Range> gaps;
    // A row that came between the search and the write would be deleted.
    synchronized (range.spilling()) {
      gaps = gapsIn(range);
      if (gaps.isEmpty()) {
        return;
      }
      try (var batch = new WriteBatch()) {
        for (WriteBuffer.Range gap : gaps) {
          batch.deleteRange(range.family(), gap.from().unwrap(), gap.to().unwrap());
        }
        families.database.write(families.options.writing, batch);
      }
    }
    // A scan still steps over the tombstones of the same memtable, and a flush drops them.
    families.flush(List.of(range.family()));
    reclaimer.emptied(range.family(), gaps);
  }

  /** Only as far as the scan looked, since the rest of its range may be vast. */
  private List<WriteBuffer.Range> gapsIn(Scanned range) throws RocksDBException {
    var gaps = new ArrayList<WriteBuffer.Range>();
    try (var bound = new Slice(range.to().unwrap());
        var reading = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
        RocksIterator rows = families.database.newIterator(range.family(), reading)) {
      Bytes from = range.from();
      long passed = tombstonesPassed();
      rows.seek(from.unwrap());
      for (int beyond = 0; ; rows.next()) {
        // Damage ends an iteration just as the last row does.
        rows.status();
        Bytes to = rows.isValid() ? Bytes.wrap(rows.key()) : range.to();
        long passedBefore = passed;
        passed = tombstonesPassed();
        if (passed - passedBefore >= LEAST_TOMBSTONES_IN_A_GAP && from.compareTo(to) < 0) {
          gaps.add(new WriteBuffer.Range(from, to));
        }
        if (!rows.isValid() || (to.compareTo(range.reached()) > 0 && ++beyond == ROWS_AHEAD)) {
          return gaps;
        }
        from = to.concat(ZERO);
      }
    }
  }

  private void work() throws InterruptedException {
    for (Chore next = due.take(); !closing; next = due.take()) {
      try {
        next.run();
      } catch (RocksDBException e) {
        throw RocksStore.failure(e);
      }
    }
  }

  @Override
  public void close() {
    closing = true;
    due.add(() -> {});
    thread.join();
  }
}
