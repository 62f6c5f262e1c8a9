package dev.piecewise.runtime.disk;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;

/**
 * Gives back the space of erased disks. RocksDB does so only as later writes drive compactions, and
 * a node that has been drained gets none. It waits until half of the files are dead, so it never
 * rewrites more than it frees.
 */
final class Reclaimer implements AutoCloseable {
  private final RocksDB database;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setCanceled(false);
  private final AtomicLong erasedBytes = new AtomicLong();
  private final Semaphore due = new Semaphore(0);
  private final Worker worker;
  private volatile boolean closing;

  Reclaimer(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    worker = new Worker("table-reclaimer", this::run, onFailure);
  }

  /** A machine is deleting all its rows, which lie between these keys. */
  void erasing(byte[] from, byte[] to) {
    try (var first = new Slice(from);
        var limit = new Slice(to)) {
      List<Range> range = List.of(new Range(first, limit));
      erasedBytes.addAndGet(
          database
              .getApproximateSizes(
                  range,
                  SizeApproximationFlag.INCLUDE_FILES,
                  SizeApproximationFlag.INCLUDE_MEMTABLES)[0]);
    }
  }

  /** The deletions so far are in files, where a compaction will see them. */
  void flushed() throws RocksDBException {
    long erased = erasedBytes.get();
    if (erased > 0 && 2 * erased >= database.getLongProperty("rocksdb.live-sst-files-size")) {
      erasedBytes.addAndGet(-erased);
      due.release();
    }
  }

  private void run() throws InterruptedException, RocksDBException {
    for (due.acquire(); !closing; due.acquire()) {
      try {
        database.compactRange(database.getDefaultColumnFamily(), null, null, options);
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
    due.release();
    worker.join();
    options.close();
  }
}
