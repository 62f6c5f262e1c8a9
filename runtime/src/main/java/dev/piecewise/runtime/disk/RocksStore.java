package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.util.Environment;

/**
 * The disks of many machines in one RocksDB. Any call may block.
 *
 * <p>It has no write-ahead log, because its users replay a log of their own, so a sync is a flush.
 * A crash still keeps a prefix of a machine's whole writes: it has one column family, a batch goes
 * into one memtable, and a family's memtables are flushed in order.
 */
public final class RocksStore implements DiskStore {
  /**
   * @param cacheBytes a fifth for RocksDB's blocks, and the rest for the rows that leaders read.
   *     The filters of keys take up to a third as much again, of heap
   * @param memtableBytes for all the machines; their write-back tables take twice that of heap
   * @param flushPause the least time between flushes, which keeps their files from being tiny
   * @param claim whose it is; a database with another claim is refused
   */
  public record Settings(long cacheBytes, long memtableBytes, Duration flushPause, String claim) {
    long blockCacheBytes() {
      return cacheBytes / 5;
    }

    long filterBytes() {
      return cacheBytes / 3;
    }
  }

  private static final int REPLICAS_PER_LEADER = 3;

  /** A busy node flushes less often, since every small file costs each later read and merge. */
  private static final int REST_PER_FLUSH = 50;

  private static final int LONGEST_PAUSES = Integer.getInteger("fp.pauses", 6);

  /** The bounds on one machine's write-back table. A new leader scans it, on an event loop. */
  private static final int LEAST_SHARE_BYTES = 32 << 10;

  private static final int MOST_SHARE_BYTES = 6 << 20;

  /** Waits for a flush of these machines' rows. */
  private record Waiter(Collection<RocksRows> rows, Runnable done) {}

  private final Path folder;
  private final long memtableBytes;
  private final ColumnFamilies columnFamilies;
  private final RocksRows.Shared shared;
  private final RocksOptions options;
  private final RocksDB database;
  private final Map<String, RocksRows> owners = new ConcurrentHashMap<>();
  private final BlockingQueue<Waiter> waiters = new LinkedBlockingQueue<>();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final WriteBufferFlusher writeBufferFlusher;
  private final RangeTransfers transfers;
  private final SpaceReclaimer spaceReclaimer;
  private final RocksReader reader;
  private final FamilyScanner scanner;
  private final BackgroundThread flushing;
  private final SyncedEnd syncedEnd;

  /**
   * Opens or creates the database.
   *
   * @throws DamagedDisk if it finds damage, which may also come to light only when a row is read
   */
  public RocksStore(Path folder, Settings settings, Codec codec, Consumer<Throwable> onFailure)
      throws IOException {
    memtableBytes = settings.memtableBytes();
    DurableFiles.create(folder);
    this.folder = folder;
    IncomingFile.deleteAll(folder);
    syncedEnd = new SyncedEnd(folder);
    RocksFiles.verifyBeforeOpening(folder);
    loadLibrary(folder.toAbsolutePath());
    options = new RocksOptions(settings);
    columnFamilies = ColumnFamilies.open(folder, options, settings.claim());
    database = columnFamilies.database;
    writeBufferFlusher = new WriteBufferFlusher(memtableBytes, onFailure);
    transfers = new RangeTransfers(memtableBytes / 8, onFailure);
    spaceReclaimer = new SpaceReclaimer(database, onFailure);
    reader = new RocksReader(database, onFailure);
    scanner = new FamilyScanner(database, onFailure);
    long rowBytes = settings.cacheBytes() - settings.blockCacheBytes();
    shared =
        new RocksRows.Shared(
            columnFamilies,
            codec,
            ThreadLocal.withInitial(codec::newEncoder)::get,
            folder,
            writeBufferFlusher,
            transfers,
            spaceReclaimer,
            reader,
            scanner,
            new FamilyFilter.Shared(columnFamilies, scanner, folder, settings.filterBytes()),
            new FamilyCache.Budget(
                new AtomicLong(rowBytes),
                () -> REPLICAS_PER_LEADER * rowBytes / owners.size(),
                Runtime.getRuntime().availableProcessors() > 1),
            new PagePool(memtableBytes),
            this::share);
    flushing =
        new BackgroundThread(
            "table-flusher", () -> flushOnRequest(settings.flushPause()), onFailure);
  }

  /**
   * The launcher has the library on {@code java.library.path}. Otherwise it is unpacked here for a
   * moment. Left to itself, every killed process would leave a copy of the library in the temp
   * folder. Nor may one stay here, where damage to it would be damage to running code.
   */
  static synchronized void loadLibrary(Path folder) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    } catch (UnsatisfiedLinkError failure) {
      throw new IOException(
          "RocksDB's library is not on java.library.path, and does not run from there, as on a"
              + " noexec mount ("
              + failure.getMessage()
              + ")",
          failure);
    }
    RocksDB.loadLibrary();
    Files.deleteIfExists(folder.resolve(Environment.getJniLibraryFileName("rocksdb")));
  }

  @Override
  public Disk disk(String owner, Consumer<Object> synced) {
    RocksRows rows = owners.computeIfAbsent(owner, _ -> new RocksRows(owner, shared));
    return new RocksDisk(
        rows, reminder -> flush(List.of(rows), () -> synced.accept(reminder)), synced);
  }

  /**
   * Whether each disk that is in use has its filter of keys, or is to go without, and no cache is
   * being filled ahead of its reads. Until then, which is only just after a start, a read may cost
   * twenty times as much. It never blocks.
   */
  public boolean isWarm() {
    return owners.values().stream().allMatch(RocksRows::isWarm);
  }

  /** The rest of the name of each owner that begins so, and has ever stored a row. */
  public List<String> ownersAfter(String prefix) {
    return columnFamilies.names().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .sorted()
        .toList();
  }

  /**
   * Makes a copy of a {@link RowSorter}'s file the first rows of an unused disk, durably.
   *
   * @throws UncheckedIOException if the file is damaged. The store must then be erased
   */
  public void adopt(String owner, Path sorted) {
    if (owners.containsKey(owner) || columnFamilies.find(owner) != null) {
      throw new IllegalStateException("the disk of " + owner + " has been used");
    }
    try {
      var rows = new RocksRows(owner, shared);
      rows.adopt(sorted);
      owners.put(owner, rows);
      vouchForManifest();
    } catch (RocksDBException e) {
      throw new UncheckedIOException(
          new IOException("cannot take in " + sorted + ": " + e.getMessage(), e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void vouchForManifest() throws IOException {
    RocksFiles.vouchForManifest(folder, syncedEnd);
  }

  /**
   * Blocks, and gives nothing once the store is closing.
   *
   * @param prefix the owners that begin so are listed, by the rest of their names
   */
  public synchronized TableSpace space(String prefix) {
    if (closing.getCount() == 0) {
      return TableSpace.NONE;
    }
    var bytesByName = new TreeMap<String, Long>();
    var largestFirst = new ArrayList<Long>();
    long unflushedBytes = 0;
    for (String owner : columnFamilies.names()) {
      ColumnFamilyHandle family = columnFamilies.find(owner);
      long stored = database.getColumnFamilyMetaData(family).size();
      long unflushed = unflushedBytesOf(owner, family);
      unflushedBytes += unflushed;
      largestFirst.add(stored + unflushed);
      if (owner.startsWith(prefix)) {
        bytesByName.put(owner.substring(prefix.length()), stored + unflushed);
      }
    }
    largestFirst.sort(Comparator.reverseOrder());
    File[] tables = folder.toFile().listFiles((_, name) -> name.endsWith(".sst"));
    long written =
        Stream.ofNullable(tables).flatMap(Stream::of).mapToLong(File::length).sum()
            - (largestFirst.stream().reduce(0L, Long::sum) - unflushedBytes);
    long most = largestFirst.stream().limit(RocksOptions.MERGES_AT_ONCE).reduce(0L, Long::sum);
    return new TableSpace(bytesByName, unflushedBytes, Math.clamp(most - written, 0, most));
  }

  private long unflushedBytesOf(String owner, ColumnFamilyHandle family) {
    RocksRows rows = owners.get(owner);
    try {
      return database.getLongProperty(family, "rocksdb.cur-size-all-mem-tables")
          + (rows == null ? 0 : rows.unspilledBytes());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /**
   * Frees the space of rows that were deleted or replaced, which RocksDB would keep until more is
   * written. It returns at once, and does nothing while an earlier call is still at work.
   */
  public synchronized void reclaim() {
    if (closing.getCount() > 0 && spaceReclaimer.tryToBeginSweep()) {
      sync(() -> spaceReclaimer.sweep(columnFamilies.all(), folder.toFile()));
    }
  }

  @Override
  public void sync(Runnable done) {
    flush(List.copyOf(owners.values()), done);
  }

  private void flush(Collection<RocksRows> rows, Runnable done) {
    var left = new AtomicInteger(rows.size());
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() <= 0) {
            writeBufferFlusher.add(0, () -> waiters.add(new Waiter(rows, done)));
          }
        };
    rows.forEach(each -> each.sealAndThen(countDown));
    if (rows.isEmpty()) {
      countDown.run();
    }
  }

  private int share() {
    return Math.clamp(2 * memtableBytes / owners.size(), LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
  }

  @Override
  public boolean isCongested() {
    return writeBufferFlusher.isCongested();
  }

  @Override
  public void verify(Scrubber.Reader files) throws IOException {
    RocksFiles.verify(database, folder, files);
  }

  private void flushOnRequest(Duration pause)
      throws InterruptedException, RocksDBException, IOException {
    long pauseNanos;
    do {
      List<Waiter> batch = new ArrayList<>(List.of(nextWaiter()));
      waiters.drainTo(batch);
      long startNanos = System.nanoTime();
      columnFamilies.flush(
          batch.stream()
              .flatMap(waiter -> waiter.rows().stream())
              .map(RocksRows::family)
              .filter(Objects::nonNull)
              .distinct()
              .toList());
      long restNanos = (System.nanoTime() - startNanos) * REST_PER_FLUSH;
      pauseNanos = Math.clamp(restNanos, pause.toNanos(), LONGEST_PAUSES * pause.toNanos());
      vouchForManifest();
      batch.forEach(waiter -> waiter.done().run());
    } while (!closing.await(pauseNanos, TimeUnit.NANOSECONDS));
  }

  /**
   * Meanwhile it looks out for a failed compaction, which would otherwise show only at a later
   * write. RocksDB's listener will not do: its Java side throws on most reasons for an error.
   */
  private Waiter nextWaiter() throws InterruptedException, RocksDBException, IOException {
    while (database.getAggregatedLongProperty("rocksdb.background-errors") == 0) {
      Waiter waiter = waiters.poll(1, TimeUnit.SECONDS);
      if (waiter != null) {
        return waiter;
      }
    }
    // This fails with the error itself, unless RocksDB thinks that it can carry on.
    columnFamilies.flush(columnFamilies.all());
    throw new IOException("a compaction in " + folder + " failed");
  }

  /** Flushes too, so that the next start has less to replay. */
  @Override
  public void close() {
    owners.values().forEach(RocksRows::seal);
    transfers.finish();
    boolean spilled = writeBufferFlusher.finish();
    synchronized (this) {
      closing.countDown();
    }
    waiters.add(new Waiter(List.of(), () -> {}));
    flushing.join();
    spaceReclaimer.close();
    reader.close();
    scanner.close();
    owners.values().forEach(RocksRows::dropCache);
    try (options;
        columnFamilies;
        syncedEnd) {
      if (spilled && !flushing.hasFailed()) {
        columnFamilies.flush(columnFamilies.all());
      }
    } catch (RocksDBException e) {
      throw failure(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static RuntimeException failure(RocksDBException e) {
    return DiskFault.has(e, Status.Code.Corruption)
        ? DamagedDisk.inTable(e.getMessage(), e)
        : new IllegalStateException("the table's storage failed: " + e.getMessage(), e);
  }
}
