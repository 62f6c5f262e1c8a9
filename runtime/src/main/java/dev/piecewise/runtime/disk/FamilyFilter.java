package dev.piecewise.runtime.disk;

import static java.util.stream.Collectors.toSet;

import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.codec.PackedChanges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Knows most keys that a column family lacks, such as every new id, without asking each of its
 * sorted runs. Followers keep it too, so that a new leader has one at once.
 *
 * <p>It begins with the family, and has <b>every key that any of the family's files or memtables
 * puts</b>. It is {@linkplain SavedFilter saved} now and then, so a start scans only the files that
 * are newer. The whole family is scanned again when the filter is outgrown.
 */
final class FamilyFilter {
  /** A family with larger rows is not scanned, unless it is small or many reads have missed. */
  private static final int MOST_BYTES_PER_ROW = 256;

  private static final long SMALL_FAMILY_BYTES = 16 << 20;

  /** A miss costs as much as scanning a few thousand bytes, and more are likely to follow. */
  private static final int BYTES_SCANNED_PER_MISS = 8 << 10;

  private static final int MISSES_BETWEEN_REQUESTS = 1_024;
  private static final long LEAST_UNSAVED_BYTES = 1 << 20;
  private static final Duration LOOK_PERIOD = Duration.ofSeconds(20);
  private static final Duration SAVE_PERIOD = Duration.ofMinutes(3);

  /**
   * What a node's filters share.
   *
   * @param keptBytes the part of their memory that is only for families which are being read
   */
  record Shared(
      ColumnFamilies families,
      FamilyScanner scanner,
      Path folder,
      AtomicLong freeBytes,
      long keptBytes) {
    Shared(ColumnFamilies families, FamilyScanner scanner, Path folder, long bytes) {
      this(families, scanner, folder, new AtomicLong(bytes), bytes / 4);
    }
  }

  private final Shared shared;
  private final Object spilling;
  private final AtomicLong misses = new AtomicLong();
  private final AtomicBoolean isRequested = new AtomicBoolean();

  /** Null if only the family can tell. Replaced under the monitor of spilling. */
  private volatile LayeredFilter complete;

  /** Is being built, or is null. Replaced under the monitor of spilling. */
  private volatile LayeredFilter partial;

  private volatile boolean isWarm;
  private volatile long nextSaveNanos = System.nanoTime();

  /** The files that the saved filter covers. The scanner's own. */
  private Set<Long> saved = Set.of();

  /**
   * @param spilling whose monitor is held from before {@link #add} until those rows are in the
   *     family
   * @param family null if there is none yet
   */
  FamilyFilter(Shared shared, Object spilling, ColumnFamilyHandle family) {
    this.shared = shared;
    this.spilling = spilling;
    if (family == null) {
      complete = newFilter();
      isWarm = true;
    } else {
      shared.scanner.run(() -> tend(family));
    }
  }

  /** False from a start until it has its filter, or is to go without. */
  boolean isWarm() {
    return isWarm;
  }

  boolean mayContain(Bytes key) {
    LayeredFilter filter = complete;
    return filter == null || filter.mayContain(key.unwrap());
  }

  /** The family was read in vain. If it needs a scan, that goes ahead of the followers'. */
  void onMiss(ColumnFamilyHandle family) {
    if (misses.incrementAndGet() % MISSES_BETWEEN_REQUESTS == 0 && needsScan()) {
      request(family);
    }
  }

  /** Takes a table that is being spilled. */
  void add(WriteBuffer rows, ColumnFamilyHandle family) {
    for (LayeredFilter filter : new LayeredFilter[] {complete, partial}) {
      if (filter != null) {
        rows.visitUnordered(new Adder(filter));
      }
    }
    if (complete != null && (needsScan() || System.nanoTime() - nextSaveNanos >= 0)) {
      request(family);
    }
  }

  private record Adder(LayeredFilter filter) implements PackedChanges.Visitor {
    @Override
    public void row(byte[] bytes, int keyAt, int keyLength, int valueLength) {
      if (valueLength > 0) {
        filter.add(bytes, keyAt, keyLength);
      }
    }

    @Override
    public void deleteRange(Bytes from, Bytes to) {}
  }

  /** The family has lost most of its files, so a smaller filter will do. */
  void onErased(ColumnFamilyHandle family) {
    shared.scanner.run(() -> rebuild(family, shared.scanner::restIfDue));
  }

  /** The family, which nothing uses yet, has been given a file. It is scanned at full speed. */
  void onAdopted(ColumnFamilyHandle family) throws RocksDBException {
    replace(null);
    rebuild(family, () -> true);
    saveIfWorthwhile(family);
  }

  /**
   * The family is about to get a file, whose keys no filter has. The monitor of spilling is held
   * until it has.
   */
  void onIngesting() {
    replace(null);
  }

  /** No more files are expected. */
  void onIngested(ColumnFamilyHandle family) {
    shared.scanner.run(() -> tend(family));
  }

  private boolean needsScan() {
    LayeredFilter filter = complete;
    return filter == null || filter.isOutgrown();
  }

  private void request(ColumnFamilyHandle family) {
    if (isRequested.compareAndSet(false, true)) {
      shared.scanner.runFirst(
          () -> {
            tend(family);
            isRequested.set(false);
          });
    }
  }

  private void tend(ColumnFamilyHandle family) throws RocksDBException {
    if (complete == null && paysToScan(shared.scanner.sizeOf(family))) {
      resume(family);
    }
    if (needsScan()) {
      build(family, shared.scanner::restIfDue);
    }
    isWarm = true;
    saveIfWorthwhile(family);
  }

  private boolean paysToScan(FamilyScanner.Size size) {
    return size.bytes() <= SMALL_FAMILY_BYTES + size.entries() * MOST_BYTES_PER_ROW
        || size.bytes() <= misses.get() * BYTES_SCANNED_PER_MISS;
  }

  private void resume(ColumnFamilyHandle family) throws RocksDBException {
    Optional<SavedFilter> found =
        SavedFilter.read(SavedFilter.pathOf(shared.folder, family), shared.freeBytes.get());
    if (found.isPresent() && tryToReserve(found.get().bytes())) {
      saved = found.get().covered();
      var filter = new LayeredFilter(found.get().seed(), found.get().layers(), this::tryToReserve);
      complete(filter, family, saved, shared.scanner::restIfDue);
    }
  }

  private void rebuild(ColumnFamilyHandle family, BooleanSupplier mayGoOn) throws RocksDBException {
    var _ = SavedFilter.pathOf(shared.folder, family).toFile().delete();
    saved = Set.of();
    build(family, mayGoOn);
  }

  private void build(ColumnFamilyHandle family, BooleanSupplier mayGoOn) throws RocksDBException {
    FamilyScanner.Size size = shared.scanner.sizeOf(family);
    LayeredFilter filter = newFilter();
    long keys = size.entries() + size.entries() / 8;
    if (mayGoOn.getAsBoolean() && paysToScan(size) && (keys == 0 || filter.tryToAddLayer(keys))) {
      complete(filter, family, Set.of(), mayGoOn);
    }
  }

  /** A spill ends before the flush, or else adds its keys itself. */
  private void complete(
      LayeredFilter filter, ColumnFamilyHandle family, Set<Long> covered, BooleanSupplier mayGoOn)
      throws RocksDBException {
    synchronized (spilling) {
      partial = filter;
    }
    shared.families.flush(List.of(family));
    BooleanSupplier isWanted = () -> partial == filter && mayGoOn.getAsBoolean();
    boolean isWhole =
        TableFileKeys.addTo(filter, shared.families.database, family, covered, isWanted);
    synchronized (spilling) {
      if (isWhole && partial == filter) {
        replace(filter);
      } else {
        partial = null;
        shared.freeBytes.addAndGet(filter.bytes());
      }
    }
  }

  private void replace(LayeredFilter next) {
    synchronized (spilling) {
      if (complete != null) {
        shared.freeBytes.addAndGet(complete.bytes());
      }
      complete = next;
      partial = null;
    }
  }

  /** The files are listed first, so the filter has their keys by the time that it is written. */
  private void saveIfWorthwhile(ColumnFamilyHandle family) {
    LayeredFilter filter = complete;
    if (filter == null || filter.isOutgrown() || System.nanoTime() - nextSaveNanos < 0) {
      return;
    }
    nextSaveNanos = System.nanoTime() + LOOK_PERIOD.toNanos();
    List<SstFileMetaData> files = TableFileKeys.filesOf(shared.families.database, family);
    long unsavedBytes =
        files.stream()
            .filter(file -> !saved.contains(SavedFilter.fingerprintOf(file)))
            .mapToLong(SstFileMetaData::size)
            .sum();
    // An ingested file may be in the list, and then the filter has been dropped.
    if (unsavedBytes >= Math.max(LEAST_UNSAVED_BYTES, filter.bytes())
        && !filter.isOutgrown()
        && complete == filter) {
      saved = files.stream().map(SavedFilter::fingerprintOf).collect(toSet());
      new SavedFilter(filter.seed(), saved, filter.layers())
          .write(SavedFilter.pathOf(shared.folder, family));
      nextSaveNanos = System.nanoTime() + SAVE_PERIOD.toNanos();
    }
  }

  private LayeredFilter newFilter() {
    return new LayeredFilter(KeyHash.SEED, List.of(), this::tryToReserve);
  }

  private boolean tryToReserve(long bytes) {
    long needed = bytes + (misses.get() < MISSES_BETWEEN_REQUESTS ? shared.keptBytes : 0);
    return shared.freeBytes.get() >= needed
        && shared.freeBytes.getAndUpdate(free -> free >= needed ? free - bytes : free) >= needed;
  }
}
