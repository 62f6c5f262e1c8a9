package dev.piecewise.runtime.disk;

import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.TableProperties;

/**
 * The thread that reads whole column families, for their filters and caches. Scans come when the
 * node has just started or taken a lead, so it takes only a sixth of a processor, unless the tables
 * are idle.
 */
final class FamilyScanner implements AutoCloseable {
  interface Scan {
    void run() throws RocksDBException;
  }

  /** What a scan would pass over, with the rows that later ones have replaced or deleted. */
  record Size(long entries, long bytes) {}

  private static final long WORK_NANOS = 2_000_000;
  private static final int REST_PER_WORK = 5;
  private static final long LONGEST_REST_NANOS = 100_000_000;

  private static final long IDLE_WINDOW_NANOS = 100_000_000;
  private static final long LEAST_NANOS_PER_IDLE_USE = 500_000;

  private final RocksDB database;
  private final Consumer<Throwable> onFailure;
  private final BlockingDeque<Scan> due = new LinkedBlockingDeque<>();
  private final BackgroundThread thread;
  private volatile boolean closing;
  private final LongAdder uses = new LongAdder();

  // The thread's own.
  private long restedAtNanos;
  private long windowBeganNanos = System.nanoTime();
  private boolean wasIdle = true;

  FamilyScanner(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    this.onFailure = onFailure;
    thread = new BackgroundThread("table-scanner", this::work, onFailure);
  }

  void run(Scan scan) {
    due.addLast(scan);
  }

  void runFirst(Scan scan) {
    due.addFirst(scan);
  }

  private void work() throws InterruptedException {
    for (Scan scan = due.take(); !closing; scan = due.take()) {
      try {
        restedAtNanos = System.nanoTime();
        scan.run();
      } catch (RocksDBException e) {
        onFailure.accept(RocksStore.failure(e));
      }
    }
  }

  /** Counts a read or a write of any table. */
  void onTableUsed() {
    uses.increment();
  }

  /** For a scan: whether the tables have hardly been used lately. */
  boolean areTablesIdle() {
    long nanos = System.nanoTime() - windowBeganNanos;
    if (nanos >= IDLE_WINDOW_NANOS) {
      wasIdle = uses.sumThenReset() * LEAST_NANOS_PER_IDLE_USE <= nanos;
      windowBeganNanos += nanos;
    }
    return wasIdle;
  }

  Size sizeOf(ColumnFamilyHandle family) throws RocksDBException {
    long entries =
        database.getLongProperty(family, "rocksdb.num-entries-active-mem-table")
            + database.getLongProperty(family, "rocksdb.num-entries-imm-mem-tables");
    long bytes = 0;
    for (TableProperties file : database.getPropertiesOfAllTables(family).values()) {
      entries += file.getNumEntries();
      bytes += file.getRawKeySize() + file.getRawValueSize();
    }
    return new Size(entries, bytes);
  }

  /** Deletions can make it far too low. */
  long estimateKeys(ColumnFamilyHandle family) throws RocksDBException {
    return database.getLongProperty(family, "rocksdb.estimate-num-keys");
  }

  RocksIterator newIterator(ColumnFamilyHandle family, ReadOptions options) {
    return database.newIterator(family, options.setFillCache(false));
  }

  /** A scan calls this often, and gives up if it returns false. */
  boolean restIfDue() {
    long workedNanos = System.nanoTime() - restedAtNanos;
    if (workedNanos >= WORK_NANOS) {
      if (!areTablesIdle()) {
        LockSupport.parkNanos(Math.min(LONGEST_REST_NANOS, REST_PER_WORK * workedNanos));
      }
      restedAtNanos = System.nanoTime();
    }
    return !closing;
  }

  @Override
  public void close() {
    closing = true;
    due.add(() -> {});
    thread.join();
  }
}
