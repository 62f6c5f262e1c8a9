package dev.piecewise.runtime.disk;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Gives back the space of erased disks. RocksDB does so only as later writes drive compactions, and
 * an erased disk gets none.
 */
final class SpaceReclaimer implements AutoCloseable {
  private final RocksDB database;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false).setCanceled(false);
  private final BlockingQueue<ColumnFamilyHandle> due = new LinkedBlockingQueue<>();
  private final BackgroundThread backgroundThread;
  private volatile boolean closing;

  SpaceReclaimer(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    backgroundThread = new BackgroundThread("table-reclaimer", this::run, onFailure);
  }

  void erased(ColumnFamilyHandle family) {
    due.add(family);
  }

  private void run() throws InterruptedException, RocksDBException {
    for (ColumnFamilyHandle family = due.take(); !closing; family = due.take()) {
      try {
        database.compactRange(family, null, null, options);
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
    due.add(database.getDefaultColumnFamily());
    backgroundThread.join();
    options.close();
  }
}
