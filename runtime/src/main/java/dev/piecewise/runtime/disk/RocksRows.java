package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.PackedChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * One machine's rows in the node's RocksDB, behind {@linkplain WriteBuffer write-back tables}.
 *
 * <p>A table is <em>sealed</em> only between writes, and then <em>spilled</em> as one batch, after
 * the ones before it. Large ranges go round the tables, as {@linkplain IncomingFile files} that are
 * ingested in their turn. So RocksDB always holds a prefix of the writes.
 */
final class RocksRows {
  private static final int MOST_RANGES = 32;
  private static final int MOST_UNINDEXED_BYTES = 32 << 10;

  /** A scan looks at many rows of the open table, so scans that keep coming have it spilled. */
  private static final int MOST_SCANNED_BYTES = 8 << 20;

  /** A scan that meets so many dead entries of RocksDB in a row does not go on. */
  private static final int MOST_SKIPPED_ROWS = 100_000;

  /** A smaller range is not worth the syncs of a file of its own. */
  private static final int LEAST_BULK_BYTES = 32 << 10;

  private static final Bytes LAST_LETTER = Bytes.wrap(new byte[] {(byte) 0xff});

  /** What the rows of all the machines share. {@code share} is the bytes that each may hold. */
  record Shared(
      ColumnFamilies families,
      Codec codec,
      Supplier<Encoder> encoders,
      Path folder,
      WriteBufferFlusher spiller,
      RangeTransfers transfers,
      SpaceReclaimer reclaimer,
      TombstoneCleaner cleaner,
      RocksReader reader,
      FamilyScanner scanner,
      FamilyFilter.Shared filters,
      FamilyCache.Budget cacheBudget,
      PagePool pages,
      IntSupplier share) {}

  private final String owner;
  private final Shared shared;
  private final Object spilling = new Object();
  private final FamilyFilter filter;
  private final FamilyCache cache;

  /** The newest first. Each leaves only once RocksDB has it. */
  private final Deque<WriteBuffer> sealed = new ConcurrentLinkedDeque<>();

  /** How many tables have been sealed, and how many of them RocksDB has. */
  private long seals;

  private volatile long spills;

  private final TransferOrder transfers;

  /** Null unless the latest writes are ranges that are gathered in a file. */
  private BulkLoad load;

  /** The loads that have been ended, and of which RocksDB may still lack a file. */
  private final AtomicInteger ingesting = new AtomicInteger();

  private final AtomicReference<long[]> spareIndex = new AtomicReference<>();

  /**
   * The latest writes, packed, which the open table lacks. A read enters them. So a follower does
   * that for many at a time, which misses the processor's cache far less.
   */
  private byte[] unindexed = {};

  private int unindexedBytes;

  /**
   * The very last change, unless the key is null. It is not even packed, since the next write
   * usually replaces it: it is a table's position in its log.
   */
  private Bytes counterKey;

  private long counter;
  private boolean isWritten;
  private WriteBuffer open;
  private long scannedBytes;

  /** How much of its share the open table may take. Tables that fill alike must not spill alike. */
  private double fullAt = anyFullness();

  RocksRows(String owner, Shared shared) {
    this.owner = owner;
    this.shared = shared;
    filter = new FamilyFilter(shared.filters, spilling, family());
    cache = new FamilyCache(shared.scanner, shared.cacheBudget, spilling);
    transfers = new TransferOrder(shared.transfers, this);
    open = new WriteBuffer(0, null, shared.pages);
  }

  /** As {@link RocksStore#adopt}, before any other use. */
  void adopt(Path sorted) throws RocksDBException, IOException {
    ColumnFamilyHandle family = shared.families.findOrMake(owner);
    try (var copying = new IngestExternalFileOptions()) {
      shared.families.database.ingestExternalFile(family, List.of(sorted.toString()), copying);
    }
    // The copy is verified, and after it was summed, so no damage falls between the two.
    for (var level : shared.families.database.getColumnFamilyMetaData(family).levels()) {
      for (var copy : level.files()) {
        TableFileBlocks.verify(RocksFiles.pathOf(copy));
      }
    }
    filter.onAdopted(family);
  }

  boolean isWarm() {
    return filter.isWarm() && cache.isWarm();
  }

  void expectReads(boolean expected) {
    cache.expectReads(expected, family());
  }

  /** Null until a table has been spilled. */
  ColumnFamilyHandle family() {
    return shared.families.find(owner);
  }

  synchronized Object get(Bytes key) {
    shared.scanner.onTableUsed();
    byte[] value = findInMemory(key);
    if (value == null) {
      value = shared.reader.read(family(), key);
      if (value.length == 0) {
        filter.onMiss(family());
      } else {
        cache.onRead(family(), key, value);
      }
    }
    return value.length == 0 ? null : shared.codec.decode(value);
  }

  /** As {@link Disk#prefetch}. */
  boolean prefetch(List<Bytes> keys, Runnable done) {
    if (!shared.reader.isSlow()) {
      return false;
    }
    List<Bytes> cold =
        keys.stream()
            .filter(key -> findInMemory(key) == null && !shared.reader.isCached(family(), key))
            .toList();
    if (!cold.isEmpty()) {
      shared.reader.load(family(), cold, done);
    }
    return !cold.isEmpty();
  }

  /** The value, which is empty if there is none, or null if only RocksDB can tell. */
  private synchronized byte[] findInMemory(Bytes key) {
    awaitFiles();
    if (key.equals(counterKey)) {
      deferCounter();
    }
    index();
    byte[] value = open.find(key);
    for (var older = sealed.iterator(); value == null && older.hasNext(); ) {
      value = older.next().find(key);
    }
    if (value != null) {
      return value;
    }
    // These come last, since they have a table's rows only by the time that the table leaves.
    if (!filter.mayContain(key)) {
      return RocksReader.ABSENT;
    }
    value = cache.find(key);
    return value != null || family() != null ? value : RocksReader.ABSENT;
  }

  /**
   * As {@link Disk#tryToScanWhile}.
   *
   * @param later null if it must go on, however long that takes
   */
  synchronized boolean scan(Bytes from, Bytes to, Predicate<Disk.Row> wantsMore, Runnable later) {
    if (from.compareTo(to) >= 0) {
      return true;
    }
    awaitFiles();
    deferCounter();
    index();
    // Tables first: one that is spilled meanwhile is then seen twice, and not missed.
    var tables = new ArrayList<>(sealed);
    tables.addFirst(open);
    ColumnFamilyHandle family = family();
    long tombstonesBefore = shared.cleaner.tombstonesPassed();
    long rows = 0;
    Bytes reached = from;
    try (var bound = new Slice(to.unwrap());
        var options =
            new ReadOptions().setMaxSkippableInternalKeys(later == null ? 0 : MOST_SKIPPED_ROWS);
        RocksIterator stored =
            family == null
                ? null
                : shared.families.database.newIterator(
                    family, options.setIterateUpperBound(bound))) {
      var scan = new RocksScan(tables, stored, from, to);
      for (boolean more = true; more && scan.next(); rows++) {
        reached = scan.key();
        more = wantsMore.test(new Disk.Row(reached, shared.codec.decode(scan.value())));
      }
    } catch (RocksDBException e) {
      if (later == null
          || e.getStatus() == null
          || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw RocksStore.failure(e);
      }
      shared.cleaner.await(
          new TombstoneCleaner.Scanned(family, spilling, from, reached, to), later);
      return false;
    }
    if (TombstoneCleaner.areTooMany(shared.cleaner.tombstonesPassed() - tombstonesBefore, rows)) {
      shared.cleaner.cover(new TombstoneCleaner.Scanned(family, spilling, from, reached, to));
    }
    scannedBytes += open.bytesAround(from, to);
    if (scannedBytes >= MOST_SCANNED_BYTES) {
      seal();
    }
    return true;
  }

  /** As {@link Disk#readInBackground}. No later table is spilled until the range has been read. */
  synchronized void readInBackground(Bytes from, Bytes to, int bytes, Consumer<Disk.Range> done) {
    seal();
    long earlier = seals;
    transfers.add(
        0,
        () -> {
          spillUpTo(earlier);
          done.accept(
              RangePacker.read(
                  shared.families.database, family(), from, to, bytes, shared.encoders.get()));
        });
  }

  /** As {@link Disk#replace}, unless it returns false. */
  synchronized boolean tryToReplaceInBulk(Disk.Range range, Disk.Put last) {
    deferCounter();
    index();
    PackedChanges rows = pack(range.rows());
    boolean follows = load != null && open.isEmpty() && load.isFollowedBy(range, last);
    if (last.key().compareTo(range.to()) < 0
        || (!follows && rows.bytes().length < LEAST_BULK_BYTES)) {
      return false;
    }
    if (!follows) {
      seal();
      long earlier = seals;
      transfers.add(0, () -> spillUpTo(earlier));
      load = new BulkLoad(owner, shared, transfers, this::ingest, range.from(), last.key());
    }
    load.add(rows, range.to(), pack(List.of(last)));
    return true;
  }

  boolean isBacklogged() {
    return shared.transfers.isBacklogged();
  }

  /** The file is durable at once, so the writes before it have to be. */
  private void ingest(IncomingFile file) throws RocksDBException, IOException {
    shared.families.flush(List.of(family()));
    file.verify();
    synchronized (spilling) {
      filter.onIngesting();
      cache.onIngesting();
      file.ingest();
    }
  }

  private void endLoad() {
    if (load != null) {
      load.endFile();
      load = null;
      ingesting.incrementAndGet();
      transfers.add(
          0,
          () -> {
            ingesting.decrementAndGet();
            filter.onIngested(family());
          });
    }
  }

  private void awaitFiles() {
    endLoad();
    if (ingesting.get() > 0) {
      transfers.awaitAll();
    }
  }

  synchronized void write(PackedChanges changes) {
    deferCounter();
    defer(changes);
    sealIfFull();
  }

  /** One write, whose last change puts a number. */
  synchronized void write(PackedChanges changes, Bytes key, long number) {
    if (!key.equals(counterKey)) {
      deferCounter();
      counterKey = key;
    }
    counter = number;
    defer(changes);
    sealIfFull();
  }

  private void deferCounter() {
    if (counterKey != null) {
      defer(pack(List.of(new Disk.Put(counterKey, counter))));
      counterKey = null;
    }
  }

  PackedChanges pack(List<? extends Disk.Change> changes) {
    return changes instanceof PackedChanges packed
        ? packed
        : PackedChanges.of(changes, shared.encoders.get());
  }

  private void sealIfFull() {
    shared.scanner.onTableUsed();
    if (!isWritten) {
      isWritten = true;
      shared.families.expect(owner);
    }
    if (open.bytes() + unindexedBytes >= fullAt * shared.share.getAsInt()
        || open.ranges().size() >= MOST_RANGES) {
      seal();
    }
  }

  private void defer(PackedChanges changes) {
    byte[] bytes = changes.bytes();
    int end = unindexedBytes + bytes.length;
    if (end > MOST_UNINDEXED_BYTES) {
      index();
      open.apply(bytes, bytes.length);
      return;
    }
    if (end > unindexed.length) {
      unindexed = Arrays.copyOf(unindexed, Math.min(MOST_UNINDEXED_BYTES, 2 * end));
    }
    System.arraycopy(bytes, 0, unindexed, unindexedBytes, bytes.length);
    unindexedBytes = end;
  }

  private void index() {
    if (unindexedBytes > 0) {
      open.apply(unindexed, unindexedBytes);
      unindexedBytes = 0;
    }
  }

  /** Whatever {@code next} asks the spiller to do finds all the writes so far in RocksDB. */
  synchronized void sealAndThen(Runnable next) {
    seal();
    transfers.afterAll(next);
  }

  synchronized void seal() {
    endLoad();
    deferCounter();
    index();
    if (open.isEmpty()) {
      return;
    }
    WriteBuffer full = open;
    sealed.addFirst(full);
    open = new WriteBuffer(full.keys(), spareIndex.getAndSet(null), shared.pages);
    scannedBytes = 0;
    fullAt = anyFullness();
    long number = ++seals;
    int bytes = full.bytes();
    transfers.afterAll(() -> shared.spiller.add(bytes, () -> spillUpTo(number)));
    if (shared.spiller.isFullWith(transfers.isIdle() ? 0 : unspilledBytes())) {
      transfers.awaitAll();
      spillUpTo(number);
    }
  }

  /** The bytes that RocksDB has yet to be given. */
  synchronized long unspilledBytes() {
    return unindexedBytes + open.bytes() + sealed.stream().mapToLong(WriteBuffer::bytes).sum();
  }

  void dropCache() {
    cache.drop();
  }

  private static double anyFullness() {
    return ThreadLocalRandom.current().nextDouble(0.75, 1.5);
  }

  private void spillUpTo(long number) {
    if (spills >= number) {
      return;
    }
    var spilled = new ArrayList<WriteBuffer>();
    synchronized (spilling) {
      for (long next = spills + 1; next <= number; next++) {
        spill(sealed.getLast());
        spilled.add(sealed.removeLast());
        spills = next;
      }
    }
    awaitReaders();
    spilled.forEach(table -> spareIndex.set(table.release()));
  }

  /** A read that began while a table was still among the sealed may be looking at it. */
  private synchronized void awaitReaders() {}

  private void spill(WriteBuffer writeBuffer) {
    try {
      ColumnFamilyHandle family = shared.families.findOrMake(owner);
      filter.add(writeBuffer, family);
      cache.update(writeBuffer);
      try (WriteBatch batch = WriteBatchBuilder.batchOf(writeBuffer, family.getID())) {
        shared.families.options.pace.onGiven(batch.getDataSize(), System.nanoTime());
        shared.families.database.write(shared.families.options.writing, batch);
      }
      if (writeBuffer.ranges().stream().anyMatch(RocksRows::coversEverything)) {
        shared.reclaimer.erased(family, () -> filter.onErased(family));
      } else {
        writeBuffer.ranges().forEach(it -> shared.reclaimer.deleted(family, it));
      }
    } catch (RocksDBException e) {
      throw RocksStore.failure(e);
    }
  }

  private static boolean coversEverything(WriteBuffer.Range range) {
    return range.from().length() == 0 && range.to().compareTo(LAST_LETTER) > 0;
  }
}
