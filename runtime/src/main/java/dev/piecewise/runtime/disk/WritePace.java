package dev.piecewise.runtime.disk;

import org.rocksdb.RateLimiter;

/**
 * How fast RocksDB may write its files. It does so evenly and in small pieces, for the sake of the
 * shared log's syncs. The limit rises with what the tables are given, because once flushes or
 * merges fall behind, RocksDB stalls the writes of every family. Thread-safe.
 */
final class WritePace implements AutoCloseable {
  static final long LEAST_BYTES_PER_SECOND = Long.getLong("merges.floorMiB", 64) << 20;

  /** A row is flushed once, and merged several times. */
  private static final int WRITTEN_PER_BYTE_GIVEN = Integer.getInteger("merges.factor", 8);

  private static final double MEMORY_SECONDS = 5;
  private static final long PERIOD_MICROS = 4_000;

  final RateLimiter limiter = new RateLimiter(LEAST_BYTES_PER_SECOND, PERIOD_MICROS);

  /** What was given lately. Each byte counts for less as it ages. */
  private double recentBytes;

  private long lastNanos;

  synchronized void onGiven(long bytes, long nowNanos) {
    double seconds = Math.max(0, nowNanos - lastNanos) / 1e9;
    recentBytes = recentBytes * Math.exp(-seconds / MEMORY_SECONDS) + bytes;
    lastNanos = nowNanos;
    long needed = (long) (WRITTEN_PER_BYTE_GIVEN * recentBytes / MEMORY_SECONDS);
    limiter.setBytesPerSecond(Math.max(LEAST_BYTES_PER_SECOND, needed));
  }

  @Override
  public void close() {
    limiter.close();
  }
}
