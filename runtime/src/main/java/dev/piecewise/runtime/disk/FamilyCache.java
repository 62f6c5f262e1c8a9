package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.PackedChanges;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Holds small rows of a column family, which RocksDB takes thirty times as long to find. Most rows
 * of a long tail are read only once in a long while, so it does not wait for each to be missed. It
 * is made, and filled by a scan, when reads are expected and the node is idle, or else once they
 * have cost a part of what that scan will. If most of the family would not fit, it only grows with
 * the rows that are read.
 *
 * <p>Each row that it holds has the value that the family has, or is in the table being spilled.
 */
final class FamilyCache {
  private static final int LEAST_READS = 1_024;
  private static final int LEAST_ROWS_FOR_EARLY_FILL = 16_384;
  private static final int ROWS_SCANNED_PER_READ = 512;

  /** The room that it makes without a scan. It is ample, since growing empties the cache. */
  private static final int ROWS_PER_READ = 4;

  private static final int CHUNK_BYTES = 64 << 10;

  /** At this load, about one row in 25 finds its bucket full. */
  private static final double LOAD = 0.75;

  private static final Duration KEPT_UNREAD = Duration.ofSeconds(10);

  /**
   * The memory of all a node's caches.
   *
   * @param share the most that one may take
   * @param mayScan whether a processor can be spared to fill them
   */
  record Budget(AtomicLong freeBytes, LongSupplier share, boolean mayScan) {}

  private final FamilyScanner scanner;
  private final Budget budget;
  private final Object spilling;

  /** Readers only try it, so that none waits for a thread which has lost its processor. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Null if there are none. Replacing them takes both {@link #spilling} and the lock. */
  private volatile RowBuckets buckets;

  /** Has the first byte of every key in the buckets. Guarded by the lock. */
  private final BitSet prefixes = new BitSet();

  private volatile boolean isRequested;
  private volatile boolean wasRead;
  private volatile boolean expectsReads;
  private final AtomicInteger earlyFills = new AtomicInteger();

  // Guarded by the readers' caller.
  private long reads;
  private long bytesRead;

  // Guarded by spilling.
  private long spills;
  private long lastReadNanos;

  /** The scanner's own. */
  private long readsAtLastFill;

  /**
   * @param spilling whose monitor is held from before {@link #update} until those rows are in the
   *     family
   */
  FamilyCache(FamilyScanner scanner, Budget budget, Object spilling) {
    this.scanner = scanner;
    this.budget = budget;
    this.spilling = spilling;
  }

  /** The family is null if there is none yet. */
  void expectReads(boolean expected, ColumnFamilyHandle family) {
    expectsReads = expected;
    if (expected && family != null && buckets == null && budget.mayScan()) {
      earlyFills.incrementAndGet();
      scanner.run(
          () -> {
            fillIfIdle(family);
            earlyFills.decrementAndGet();
          });
    }
  }

  /** False while it may be filled ahead of its reads. */
  boolean isWarm() {
    return earlyFills.get() == 0;
  }

  /** Null if only the family can tell. */
  byte[] find(Bytes key) {
    if (buckets == null || !lock.tryLock()) {
      return null;
    }
    try {
      if (!wasRead) {
        wasRead = true;
      }
      return buckets == null ? null : buckets.find(key.unwrap());
    } finally {
      lock.unlock();
    }
  }

  /** The family has this row, and no write-back table touches it. */
  void onRead(ColumnFamilyHandle family, Bytes key, byte[] value) {
    int bytes = RowBuckets.bytesFor(key.length(), value.length);
    if (bytes == 0) {
      return;
    }
    if (lock.tryLock()) {
      try {
        add(key.unwrap(), value);
      } finally {
        lock.unlock();
      }
    }
    bytesRead += bytes;
    long readsNow = ++reads;
    if (readsNow % LEAST_READS == 0 && !isRequested) {
      isRequested = true;
      double roomForRow = bytesRead / LOAD / readsNow;
      scanner.runFirst(() -> growIfWorthwhile(family, readsNow, roomForRow));
    }
  }

  private void add(byte[] key, byte[] value) {
    if (buckets != null) {
      prefixes.set(prefixOf(key, 0, key.length));
      buckets.add(key, value);
    }
  }

  /** Takes a table that is being spilled. A follower's cache is dropped instead. */
  void update(WriteBuffer changes) {
    spills++;
    if (wasRead || expectsReads) {
      wasRead = false;
      lastReadNanos = System.nanoTime();
    } else if (System.nanoTime() - lastReadNanos > KEPT_UNREAD.toNanos()) {
      drop();
    }
    if (buckets != null && changes.ranges().stream().anyMatch(this::mayOverlap)) {
      removeAll(changes.ranges());
    }
    if (buckets != null) {
      changes.visitUnordered(new Updater());
    }
  }

  private final class Updater implements PackedChanges.Visitor {
    @Override
    public void row(byte[] bytes, int keyAt, int keyLength, int valueLength) {
      locked(
          () -> {
            if (prefixes.get(prefixOf(bytes, keyAt, keyLength))) {
              buckets.update(bytes, keyAt, keyLength, valueLength);
            }
          });
    }

    @Override
    public void deleteRange(Bytes from, Bytes to) {}
  }

  private boolean mayOverlap(WriteBuffer.Range range) {
    lock.lock();
    try {
      int prefix = prefixes.nextSetBit(prefixOf(range.from().unwrap(), 0, range.from().length()));
      return prefix >= 0 && prefix <= range.to().at(0);
    } finally {
      lock.unlock();
    }
  }

  /** It looks at every row, and so also learns which prefixes are left. */
  private void removeAll(List<WriteBuffer.Range> ranges) {
    locked(prefixes::clear);
    for (int number = 0; number < buckets.count(); number++) {
      int bucket = number;
      locked(() -> buckets.removeIf(bucket, key -> !survives(key, ranges)));
    }
    locked(
        () -> {
          if (prefixes.isEmpty()) {
            drop();
          }
        });
  }

  private boolean survives(Bytes key, List<WriteBuffer.Range> ranges) {
    for (WriteBuffer.Range range : ranges) {
      if (range.covers(key)) {
        return false;
      }
    }
    prefixes.set(prefixOf(key.unwrap(), 0, key.length()));
    return true;
  }

  /** The family is about to get a file. The monitor of spilling is held until it has. */
  void onIngesting() {
    spills++;
    drop();
  }

  /** Frees its memory. */
  void drop() {
    replace(null);
  }

  private void replace(RowBuckets next) {
    synchronized (spilling) {
      RowBuckets old = buckets;
      lastReadNanos = System.nanoTime();
      locked(
          () -> {
            buckets = next;
            prefixes.clear();
          });
      if (old != null) {
        budget.freeBytes().addAndGet(old.bytes());
        old.close();
      }
    }
  }

  private void fillIfIdle(ColumnFamilyHandle family) throws RocksDBException {
    if (expectsReads && buckets == null && scanner.restIfDue() && scanner.areTablesIdle()) {
      FamilyScanner.Size size = scanner.sizeOf(family);
      // RocksDB counts eight bytes of its own in each key, which is more than a bucket needs.
      long bytes = (long) (size.bytes() / LOAD);
      if (size.entries() >= LEAST_ROWS_FOR_EARLY_FILL
          && size.bytes() <= size.entries() * RowBuckets.MOST_ROW_BYTES
          && bytes <= 2 * allowedBytes()) {
        grow(family, Math.min(bytes, allowedBytes()), true);
      }
    }
  }

  private long allowedBytes() {
    return Math.min(budget.share().getAsLong(), budget.freeBytes().get());
  }

  private void growIfWorthwhile(ColumnFamilyHandle family, long readsNow, double roomForRow)
      throws RocksDBException {
    RowBuckets present = buckets;
    long held = present == null ? 0 : present.bytes();
    long allowed = allowedBytes();
    long keys = Math.max(LEAST_READS, scanner.estimateKeys(family));
    boolean scans = budget.mayScan() && 2 * allowed >= keys * roomForRow;
    long rows = scans ? keys : Math.min(keys, ROWS_PER_READ * readsNow);
    long bytes = Math.min(allowed, (long) (rows * roomForRow));
    if (bytes > 2 * held
        && (readsNow - readsAtLastFill) * ROWS_SCANNED_PER_READ >= bytes / roomForRow) {
      readsAtLastFill = readsNow;
      grow(family, bytes, scans);
    }
    isRequested = false;
  }

  /** Replaces the buckets, and may fill them from as many bytes of the family's first rows. */
  private void grow(ColumnFamilyHandle family, long bytes, boolean scans) throws RocksDBException {
    var grown = new RowBuckets(bytes, scanner::restIfDue);
    budget.freeBytes().addAndGet(-grown.bytes());
    replace(grown);
    var batch = new RowBuckets.Batch();
    byte[] next = scans ? new byte[0] : null;
    while (next != null && batch.seenBytes() < bytes && scanner.restIfDue()) {
      next = fillFrom(family, next, batch);
    }
  }

  /** Adds a chunk, until a spill may have changed its rows. Returns the next key, or null. */
  private byte[] fillFrom(ColumnFamilyHandle family, byte[] from, RowBuckets.Batch batch)
      throws RocksDBException {
    long spillsBefore;
    synchronized (spilling) {
      spillsBefore = spills;
    }
    long endBytes = batch.seenBytes() + CHUNK_BYTES;
    try (var options = new ReadOptions();
        RocksIterator rows = scanner.newIterator(family, options)) {
      rows.seek(from);
      while (batch.seenBytes() < endBytes && rows.isValid()) {
        batch.clear();
        for (int count = 0; count < RowBuckets.Batch.ROWS && rows.isValid(); count++) {
          batch.take(rows);
          rows.next();
        }
        synchronized (spilling) {
          if (spills != spillsBefore) {
            break;
          }
          locked(() -> addAll(batch));
        }
      }
      // Damage ends an iteration just as the last row does.
      rows.status();
      return rows.isValid() ? rows.key() : null;
    }
  }

  private void addAll(RowBuckets.Batch batch) {
    if (buckets != null) {
      prefixes.or(batch.prefixes());
      buckets.addAll(batch);
    }
  }

  private static int prefixOf(byte[] bytes, int keyAt, int keyLength) {
    return keyLength == 0 ? 0 : bytes[keyAt] & 0xff;
  }

  private void locked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
