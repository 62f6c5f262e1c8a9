package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.PerfContext;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** B2056. */
class TombstoneCleanerTest {
  private static final long ROWS = 20_000;

  private final Object spilling = new Object();
  private ColumnFamilies families;
  private ColumnFamilyHandle family;
  private TombstoneCleaner cleaner;

  @BeforeEach
  void open(@TempDir Path folder) throws Exception {
    RocksStore.loadLibrary(folder);
    var settings = new RocksStore.Settings(16 << 20, 256 << 20, Duration.ZERO, "test");
    families = ColumnFamilies.open(folder, new RocksOptions(settings), "test");
    family = families.findOrMake("shard");
    var reclaimer = new SpaceReclaimer(families.database, Throwable::printStackTrace);
    // So that no compaction drops the tombstones.
    reclaimer.close();
    cleaner = new TombstoneCleaner(families, reclaimer, Throwable::printStackTrace);
  }

  @AfterEach
  void close() {
    cleaner.close();
    families.close();
    families.options.close();
  }

  @Test
  void theRowsBetweenGapsStayAndLaterScansPassNoTombstones() throws Exception {
    LongPredicate isKept = row -> row % 1_000 == 500 || row % 1_000 == 501;
    fillAndDeleteAllBut(isKept);
    assertThat(tombstonesInAScan()).isEqualTo(ROWS - 40);

    cleaner.cover(scanned(0, ROWS, ROWS));
    awaitCleaner();

    assertThat(tombstonesInAScan()).isZero();
    assertThat(stepsInAScan()).isLessThan(ROWS / 4);
    assertThat(rows()).isEqualTo(LongStream.range(0, ROWS).filter(isKept).boxed().toList());
  }

  @Test
  void itGoesOnlyAsFarAsTheScanLooked() throws Exception {
    fillAndDeleteAllBut(row -> row % 1_000 == 0);

    cleaner.cover(scanned(2_000, 5_000, ROWS));
    awaitCleaner();

    assertThat(tombstonesInAScan()).as("but from 2,000 to 7,000").isEqualTo(15 * 999);
    assertThat(rows()).hasSize(20);
  }

  @Test
  void aRowThatIsBeingSpilledIntoAGapIsKept() throws Exception {
    fillAndDeleteAllBut(_ -> false);

    synchronized (spilling) {
      cleaner.cover(scanned(0, 0, ROWS));
      awaitAnotherThreadAt(spilling);
      put(7_000);
    }
    awaitCleaner();

    assertThat(tombstonesInAScan()).isZero();
    assertThat(rows()).containsExactly(7_000L);
  }

  @Test
  void aScanWithNoLongGapAsksForNothing() {
    assertThat(TombstoneCleaner.areTooMany(20_000, 100)).isTrue();
    assertThat(TombstoneCleaner.areTooMany(20_000, 10_000)).isFalse();
    assertThat(TombstoneCleaner.areTooMany(5_000, 0)).isFalse();
  }

  private TombstoneCleaner.Scanned scanned(long from, long reached, long to) {
    return new TombstoneCleaner.Scanned(
        family, spilling, Bytes.ofLong(from), Bytes.ofLong(reached), Bytes.ofLong(to));
  }

  /** It works in turn, so it has done the rest once it has come to another family. */
  private void awaitCleaner() throws Exception {
    var held = new Object();
    synchronized (held) {
      cleaner.cover(
          new TombstoneCleaner.Scanned(
              families.findOrMake("last"), held, Bytes.EMPTY, Bytes.EMPTY, Bytes.ofLong(0)));
      awaitAnotherThreadAt(held);
    }
  }

  private static void awaitAnotherThreadAt(Object monitor) throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!isAwaitedByAnother(monitor)) {
      assertThat(Instant.now()).as("the time that it waited until").isBefore(deadline);
      Thread.sleep(10);
    }
  }

  private static boolean isAwaitedByAnother(Object monitor) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
        .map(ThreadInfo::getLockInfo)
        .anyMatch(
            lock -> lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor));
  }

  /** Half of the tombstones are in a file, and half in the memtable. */
  private void fillAndDeleteAllBut(LongPredicate isKept) throws RocksDBException {
    for (long row = 0; row < ROWS; row++) {
      put(row);
    }
    for (long first = 0; first < 2; first++) {
      families.flush(List.of(family));
      for (long row = first; row < ROWS; row += 2) {
        if (!isKept.test(row)) {
          families.database.delete(family, families.options.writing, Bytes.ofLong(row).unwrap());
        }
      }
    }
  }

  private void put(long row) throws RocksDBException {
    families.database.put(
        family, families.options.writing, Bytes.ofLong(row).unwrap(), new byte[] {1});
  }

  private long tombstonesInAScan() throws RocksDBException {
    long before = cleaner.tombstonesPassed();
    rows();
    return cleaner.tombstonesPassed() - before;
  }

  /** Tombstones that a range hides are not counted as passed, even if RocksDB steps over each. */
  private long stepsInAScan() throws RocksDBException {
    PerfContext counts = families.database.getPerfContext();
    long before = counts.getNextOnMemtableCount() + counts.getUserKeyComparisonCount();
    rows();
    return counts.getNextOnMemtableCount() + counts.getUserKeyComparisonCount() - before;
  }

  private List<Long> rows() throws RocksDBException {
    var found = new ArrayList<Long>();
    try (RocksIterator rows = families.database.newIterator(family)) {
      for (rows.seekToFirst(); rows.isValid(); rows.next()) {
        found.add(Bytes.wrap(rows.key()).longAt(0));
      }
      rows.status();
    }
    return found;
  }
}
