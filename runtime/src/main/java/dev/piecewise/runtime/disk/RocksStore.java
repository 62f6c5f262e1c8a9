package dev.piecewise.runtime.disk;

import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.util.Environment;

/**
 * The disks of many machines in one RocksDB, each under a prefix. Any call may block.
 *
 * <p>It has no write-ahead log, because its users replay a log of their own, so a sync is a flush.
 * A crash still keeps a prefix of whole writes: there is one column family, a batch goes into one
 * memtable, and memtables are flushed in order.
 */
public final class RocksStore implements DiskStore {
  /**
   * @param cacheBytes for data and indexes together
   * @param memtableBytes there are up to three
   * @param flushPause the least time between flushes, which keeps their files from being tiny
   */
  public record Settings(long cacheBytes, long memtableBytes, Duration flushPause) {}

  /** A busy node flushes less often, since every small file costs each later read and merge. */
  private static final int REST_PER_FLUSH = 50;

  private static final int LONGEST_PAUSES = 6;

  private final Path folder;
  private final Codec codec;
  private final ThreadLocal<Encoder> encoders;
  private final RocksOptions options;
  private final RocksDB database;
  private final Map<String, RocksRows> owners = new ConcurrentHashMap<>();
  private final BlockingQueue<Runnable> waiters = new LinkedBlockingQueue<>();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final Spiller spiller;
  private final Reclaimer reclaimer;
  private final Worker flushing;

  /**
   * Opens or creates the database.
   *
   * @throws DamagedDisk if it finds damage, which may also come to light only when a row is read
   */
  public RocksStore(Path folder, Settings settings, Codec codec, Consumer<Throwable> onFailure)
      throws IOException {
    this.codec = codec;
    encoders = ThreadLocal.withInitial(codec::newEncoder);
    Folders.create(folder);
    this.folder = folder;
    RocksFiles.verifyBeforeOpening(folder);
    loadLibrary(folder.toAbsolutePath());
    options = new RocksOptions(settings);
    try {
      database = RocksDB.open(options.database, folder.toString());
    } catch (RocksDBException e) {
      options.close();
      throw failure(e);
    }
    spiller = new Spiller(onFailure);
    reclaimer = new Reclaimer(database, onFailure);
    flushing = new Worker("table-flusher", () -> flushOnRequest(settings.flushPause()), onFailure);
  }

  /**
   * Left to itself, every killed process would leave a copy of the library in the temp folder. Nor
   * may one stay here, where damage to it would be damage to running code.
   */
  private static synchronized void loadLibrary(Path folder) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
    RocksDB.loadLibrary();
    Files.deleteIfExists(folder.resolve(Environment.getJniLibraryFileName("rocksdb")));
  }

  @Override
  public Disk disk(String owner, Consumer<Object> synced) {
    RocksRows rows =
        owners.computeIfAbsent(
            owner, _ -> new RocksRows(database, options.writing, owner, codec, spiller, reclaimer));
    return new RocksDisk(
        rows, encoders::get, reminder -> flushSealed(() -> synced.accept(reminder)));
  }

  @Override
  public void sync(Runnable done) {
    owners.values().forEach(RocksRows::seal);
    flushSealed(done);
  }

  private void flushSealed(Runnable done) {
    spiller.add(0, () -> waiters.add(done));
  }

  @Override
  public boolean isCongested() {
    return spiller.isCongested();
  }

  @Override
  public void verify(Scrubber.Reader reader) throws IOException {
    RocksFiles.verify(database, folder, reader);
  }

  private void flushOnRequest(Duration pause)
      throws InterruptedException, RocksDBException, IOException {
    long pauseNanos;
    do {
      List<Runnable> batch = new ArrayList<>(List.of(nextWaiter()));
      waiters.drainTo(batch);
      long startNanos = System.nanoTime();
      database.flush(options.flushing);
      long restNanos = (System.nanoTime() - startNanos) * REST_PER_FLUSH;
      pauseNanos = Math.clamp(restNanos, pause.toNanos(), LONGEST_PAUSES * pause.toNanos());
      batch.forEach(Runnable::run);
      reclaimer.flushed();
    } while (!closing.await(pauseNanos, TimeUnit.NANOSECONDS));
  }

  /**
   * Meanwhile it looks out for a failed compaction, which would otherwise show only at a later
   * write. RocksDB's listener will not do: its Java side throws on most reasons for an error.
   */
  private Runnable nextWaiter() throws InterruptedException, RocksDBException, IOException {
    while (database.getLongProperty("rocksdb.background-errors") == 0) {
      Runnable waiter = waiters.poll(1, TimeUnit.SECONDS);
      if (waiter != null) {
        return waiter;
      }
    }
    // This fails with the error itself, unless RocksDB thinks that it can carry on.
    database.flush(options.flushing);
    throw new IOException("a compaction in " + folder + " failed");
  }

  /** Flushes too, so that the next start has less to replay. */
  @Override
  public void close() {
    owners.values().forEach(RocksRows::seal);
    boolean spilled = spiller.finish();
    closing.countDown();
    waiters.add(() -> {});
    flushing.join();
    reclaimer.close();
    try (options;
        database) {
      if (spilled && !flushing.hasFailed()) {
        database.flush(options.flushing);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  static RuntimeException failure(RocksDBException e) {
    return DiskFault.has(e, Status.Code.Corruption)
        ? DamagedDisk.inTable(e.getMessage(), e)
        : new IllegalStateException("the table's storage failed: " + e.getMessage(), e);
  }
}
