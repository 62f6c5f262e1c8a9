package dev.piecewise.runtime.disk;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class SpaceReclaimerTest {
  private static final int ROW_BYTES = 10_000;
  private static final Bytes BEYOND_EVERY_KEY = Bytes.wrap(new byte[] {-1, -1});
  private static final long OUTBOX = 1_000_000;

  @TempDir Path folder;

  @Test
  void anErasedDiskGivesItsSpaceBackWithoutFurtherWrites() throws Exception {
    try (DiskStore store = StoreKind.ROCKS_DB.open(folder, Throwable::printStackTrace)) {
      Disk erased = fill(store.disk("erased", _ -> {}), 300);
      Disk kept = fill(store.disk("kept", _ -> {}), 30);
      store.awaitSync();
      assertThat(bytesInTables()).isGreaterThan(330L * ROW_BYTES);

      erased.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, BEYOND_EVERY_KEY)));
      store.awaitSync();
      Instant deadline = Instant.now().plusSeconds(60);
      while (bytesInTables() > 60L * ROW_BYTES && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      assertThat(bytesInTables()).isLessThan(60L * ROW_BYTES);
      assertThat(kept.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 100)).hasSize(30);
    }
  }

  @Test
  void aScanOfAnEmptiedRangeIsPutOffUntilItsTombstonesAreGone() throws Exception {
    try (DiskStore store = openWithLargeBuffers()) {
      var reminders = new LinkedBlockingQueue<>();
      Disk disk = store.disk("outbox", reminders::add);
      fillAndEmpty(store, disk, 0, 150_000);

      var rows = new ArrayList<Disk.Row>();
      assertThat(disk.tryToScanWhile(Bytes.EMPTY, BEYOND_EVERY_KEY, rows::add, "again")).isFalse();
      int waits = 0;
      do {
        assertThat(reminders.poll(60, TimeUnit.SECONDS)).isEqualTo("again");
        assertThat(++waits).isLessThan(60);
      } while (!disk.tryToScanWhile(Bytes.EMPTY, BEYOND_EVERY_KEY, rows::add, "again"));
      assertThat(rows).containsExactly(new Disk.Row(Bytes.ofLong(150_000), 150_000L));
    }
  }

  @Test
  void fewerTombstonesGoOnceAScanHasPassedOverThem() throws Exception {
    try (DiskStore store = openWithLargeBuffers()) {
      Disk disk = store.disk("outbox", _ -> {});
      fillAndEmpty(store, disk, 0, 30_000);
      long before = bytesInTables();

      assertThat(disk.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 10)).hasSize(1);

      Instant deadline = Instant.now().plusSeconds(60);
      while (bytesInTables() >= before / 10 && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      assertThat(bytesInTables()).isLessThan(before / 10);
    }
  }

  @Test
  void aLargeDeletedRangeGivesItsSpaceBack() throws Exception {
    try (DiskStore store = openWithLargeBuffers()) {
      Disk disk = fill(store.disk("feed", _ -> {}), 3_000);
      store.awaitSync();

      disk.write(List.of(new Disk.DeleteRange(Bytes.ofLong(10), Bytes.ofLong(2_990))));
      store.awaitSync();

      Instant deadline = Instant.now().plusSeconds(60);
      while (bytesInTables() > 60L * ROW_BYTES && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      assertThat(bytesInTables()).isLessThan(60L * ROW_BYTES);
      assertThat(disk.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 100)).hasSize(20);
    }
  }

  /** B2056. The first is passed over, and the second puts the scan off. */
  @ParameterizedTest
  @ValueSource(longs = {30_000, 150_000})
  void pollingAnEmptiedRangeDoesNotRewriteTheRestOfItsDisk(long entries) throws Exception {
    try (RocksStore store = openWithLargeBuffers()) {
      Disk disk = store.disk("shard", _ -> {});
      fill(disk, 2_000);
      fillAndEmpty(store, disk, OUTBOX, entries);
      Map<String, Long> before = tables();

      var rows = new ArrayList<Disk.Row>();
      var _ = disk.tryToScanWhile(Bytes.ofLong(OUTBOX), BEYOND_EVERY_KEY, rows::add, "again");
      await(() -> !tables().equals(before));
      awaitReclaimer(store);

      assertThat(bytesWrittenSince(before)).isLessThan(20L * ROW_BYTES);
      assertThat(disk.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 10_000)).hasSize(2_001);
    }
  }

  /** B2056. Like the history's, these ranges all begin at one key. */
  @Test
  void deletedRangesHaveTheirDiskRewrittenOnlyOnceTheyAddUpToAQuarterOfIt() throws Exception {
    try (RocksStore store = openWithLargeBuffers()) {
      Disk disk = fill(store.disk("shard", _ -> {}), 9_000);
      store.awaitSync();
      Map<String, Long> before = tables();

      for (long end : List.of(1_800L, 1_900L, 2_000L)) {
        disk.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, Bytes.ofLong(end))));
        store.awaitSync();
      }
      awaitReclaimer(store);
      assertThat(bytesWrittenSince(before)).isLessThan(20L * ROW_BYTES);

      disk.write(List.of(new Disk.DeleteRange(Bytes.ofLong(7_000), Bytes.ofLong(9_000))));
      store.awaitSync();
      await(() -> bytesInTables() < 5_200L * ROW_BYTES);
      assertThat(disk.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 10_000)).hasSize(5_000);
    }
  }

  @Test
  void aSmallerShareGivesItsSpaceBackOnRequest() throws Exception {
    try (RocksStore store = openWithLargeBuffers()) {
      Disk disk = fill(store.disk("shard", _ -> {}), 9_000);
      Disk busy = fill(store.disk("has changed more rows", _ -> {}), 10);
      store.awaitSync();
      disk.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, Bytes.ofLong(2_000))));
      fill(busy, 5);

      store.reclaim();

      await(() -> bytesInTables() < 7_200L * ROW_BYTES);
    }
  }

  /** B385. */
  @Test
  void mergesNeedRoomForTheTwoLargestDisks() throws Exception {
    try (RocksStore store = openWithLargeBuffers()) {
      List.of(300, 100, 200).forEach(rows -> fill(store.disk("of " + rows, _ -> {}), rows));
      store.awaitSync();
      assertThat(store.space("").mergeBytes()).isBetween(500L * ROW_BYTES, 520L * ROW_BYTES);

      Files.write(folder.resolve("999999.sst"), new byte[150 * ROW_BYTES]);
      assertThat(store.space("").mergeBytes())
          .as("once a merge has written some")
          .isBetween(350L * ROW_BYTES, 370L * ROW_BYTES);
    }
  }

  /** B515. */
  @Test
  void rowsThatWereReplacedOneByOneGiveTheirSpaceBackOnRequest() throws Exception {
    try (RocksStore store = openWithLargeBuffers()) {
      Disk disk = fill(store.disk("table/7", _ -> {}), 300);
      store.awaitSync();
      LongStream.range(10, 300).forEach(row -> disk.put(Bytes.ofLong(row), 0L));
      assertThat(store.space("table/").bytesByName().get("7")).isGreaterThan(300L * ROW_BYTES);

      store.reclaim();

      Instant deadline = Instant.now().plusSeconds(60);
      while (bytesInTables() > 20L * ROW_BYTES && Instant.now().isBefore(deadline)) {
        Thread.sleep(10);
      }
      assertThat(bytesInTables()).isLessThan(20L * ROW_BYTES);
      assertThat(disk.scan(Bytes.EMPTY, BEYOND_EVERY_KEY, 1_000)).hasSize(300);
    }
  }

  /** B384. */
  @Test
  void aCompactionThatIsRefusedForLackOfRoomIsAFaultOfTheDisk() {
    var refusal = new RocksDBException(new Status(Status.Code.Undefined, Status.SubCode.None, ""));
    assertThat(DiskFault.behind(refusal)).contains(refusal);
  }

  /** So that no compaction begins by itself. */
  private RocksStore openWithLargeBuffers() throws IOException {
    return new RocksStore(
        folder,
        new RocksStore.Settings(256 << 20, 256 << 20, Duration.ofMillis(5), "test"),
        Codec.of(List.of(), List.of()),
        Throwable::printStackTrace);
  }

  /** Leaves one row, behind those that it deletes. */
  private static void fillAndEmpty(DiskStore store, Disk disk, long first, long rows) {
    LongStream.rangeClosed(first, first + rows).forEach(row -> disk.put(Bytes.ofLong(row), row));
    store.awaitSync();
    LongStream.range(first, first + rows)
        .forEach(row -> disk.write(List.of(new Disk.Delete(Bytes.ofLong(row)))));
    store.awaitSync();
  }

  private static Disk fill(Disk disk, int rows) {
    var random = new Random(1);
    for (int row = 0; row < rows; row++) {
      var value = new byte[ROW_BYTES];
      random.nextBytes(value);
      disk.put(Bytes.ofLong(row), Bytes.wrap(value));
    }
    return disk;
  }

  /** It works in turn, so it has done the rest once it has emptied a disk that is erased now. */
  private void awaitReclaimer(RocksStore store) throws InterruptedException {
    Disk last = fill(store.disk("last", _ -> {}), 10);
    store.awaitSync();
    last.write(List.of(new Disk.DeleteRange(Bytes.EMPTY, BEYOND_EVERY_KEY)));
    store.awaitSync();
    await(() -> store.space("last").bytesByName().get("") < 5L * ROW_BYTES);
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!condition.getAsBoolean()) {
      assertThat(Instant.now()).as("the time that it waited until").isBefore(deadline);
      Thread.sleep(10);
    }
  }

  private long bytesWrittenSince(Map<String, Long> before) {
    Map<String, Long> added = tables();
    added.keySet().removeAll(before.keySet());
    return added.values().stream().reduce(0L, Long::sum);
  }

  private Map<String, Long> tables() {
    return Arrays.stream(folder.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .collect(toMap(File::getName, File::length, Long::max, HashMap::new));
  }

  private long bytesInTables() {
    return Arrays.stream(folder.toFile().listFiles((_, name) -> name.endsWith(".sst")))
        .mapToLong(file -> file.length())
        .sum();
  }
}
