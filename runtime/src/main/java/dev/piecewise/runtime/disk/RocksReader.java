package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Holder;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Point reads of RocksDB. One that misses its cache is quick if the kernel has the page, and waits
 * for the device if not. Nothing tells which beforehand, so this goes by how long the last ones
 * took. Thread-safe.
 */
final class RocksReader implements AutoCloseable {
  /** The value of a row that is not there. No value encodes to nothing. */
  static final byte[] ABSENT = new byte[0];

  /** A read from the page cache takes a third of this, and one from a device more. */
  private static final long SLOW_NANOS = 60_000;

  /** A read counts for no more, so that one alone changes nothing. */
  private static final long LONGEST_SAMPLE_NANOS = 1_000_000;

  private static final int SAMPLES = 64;
  private static final int THREADS = 16;

  private final RocksDB database;
  private final Consumer<Throwable> onFailure;
  private final AtomicLong meanNanos = new AtomicLong();
  private final ExecutorService loaders =
      Executors.newFixedThreadPool(
          THREADS, Thread.ofPlatform().name("table-reader-", 0).daemon().factory());

  RocksReader(RocksDB database, Consumer<Throwable> onFailure) {
    this.database = database;
    this.onFailure = onFailure;
  }

  /** Whether a read needs no file. */
  boolean isCached(ColumnFamilyHandle family, Bytes key) {
    var value = new Holder<byte[]>();
    return !database.keyMayExist(family, key.unwrap(), value)
        || (value.getValue() != null && value.getValue().length > 0);
  }

  /** The value, which is empty if there is none. */
  byte[] read(ColumnFamilyHandle family, Bytes key) {
    // What has just been loaded says nothing about the device.
    return read(family, key, !isSlow());
  }

  private byte[] read(ColumnFamilyHandle family, Bytes key, boolean isSample) {
    long startNanos = System.nanoTime();
    try {
      byte[] value = database.get(family, key.unwrap());
      long nanos = Math.min(System.nanoTime() - startNanos, LONGEST_SAMPLE_NANOS);
      if (isSample) {
        long waited = nanos >= SLOW_NANOS && DeviceReads.sinceLastAsked() ? nanos : 0;
        meanNanos.addAndGet((waited - meanNanos.get()) / SAMPLES);
      }
      return value == null ? ABSENT : value;
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  /** Whether reads take so long that another thread should wait for them. */
  boolean isSlow() {
    return meanNanos.get() >= SLOW_NANOS;
  }

  /** Brings one or more rows into the cache, on other threads. */
  void load(ColumnFamilyHandle family, List<Bytes> keys, Runnable done) {
    var left = new AtomicInteger(keys.size());
    for (Bytes key : keys) {
      loaders.execute(
          () -> {
            try {
              read(family, key, true);
              if (left.decrementAndGet() == 0) {
                done.run();
              }
            } catch (RuntimeException e) {
              onFailure.accept(e);
            }
          });
    }
  }

  @Override
  public void close() {
    loaders.close();
  }
}
