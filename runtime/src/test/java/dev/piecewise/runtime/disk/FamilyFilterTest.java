package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;

@Timeout(300)
class FamilyFilterTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final RocksStore.Settings SETTINGS =
      new RocksStore.Settings(8 << 20, 2 << 20, Duration.ZERO, "test");

  @TempDir Path folder;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void nothingFailedInTheBackground() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aFullFilterHasEveryKeyAndFewOthers() {
    var filter = new KeyFilter(100_000);
    LongStream.range(0, 100_000).forEach(it -> filter.add(hash(it)));

    assertThat(LongStream.range(0, 100_000).allMatch(it -> filter.mayContain(hash(it)))).isTrue();
    assertThat(LongStream.range(100_000, 200_000).filter(it -> filter.mayContain(hash(it))).count())
        .isLessThan(2_000);
  }

  /** So many that the filter gains layers and is built again, while rows are being spilled. */
  @Test
  void noKeyIsLostAmongReadsOfNewOnes() throws IOException {
    var random = new Random(1);
    int wrong = 0;
    try (var store = new RocksStore(folder, SETTINGS, CODEC, failures::add)) {
      Disk disk = store.disk("owner", _ -> {});
      for (long number = 0; number < 400_000; number++) {
        wrong += disk.get(key(number)) == null ? 0 : 1;
        disk.put(key(number), number);
        Long earlier = random.nextLong(number + 1);
        wrong += earlier.equals(disk.get(key(earlier))) ? 0 : 1;
        if (number % 4_000 == 0) {
          disk.sync(number);
        }
      }
    }

    assertThat(wrong).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50_000, 1 << 20})
  void aLayeredFilterHasEveryKeyHoweverLittleMemoryItGets(int bytes) {
    var free = new AtomicLong(bytes);
    var filter =
        new LayeredFilter(7, List.of(), it -> it <= free.get() && free.addAndGet(-it) >= 0);
    LongStream.range(0, 200_000).forEach(it -> filter.add(key(it).unwrap(), 0, key(it).length()));
    LongPredicate passes = it -> filter.mayContain(key(it).unwrap());

    assertThat(LongStream.range(0, 200_000).allMatch(passes)).isTrue();
    assertThat(filter.isOutgrown()).isEqualTo(bytes < 1 << 20);
    assertThat(LongStream.range(-100_000, 0).filter(passes).count() < 8_000)
        .isEqualTo(!filter.isOutgrown());
  }

  @Test
  void aRestartedStoreGetsWarmWithoutAReadAndLosesNoKeyMeanwhile() throws Exception {
    long keys = 0;
    for (int start = 0; start < 3; start++) {
      try (var store = new RocksStore(folder, SETTINGS, CODEC, failures::add)) {
        Disk disk = store.disk("owner", _ -> {});
        for (long end = keys + 100_000; keys < end; keys++) {
          disk.put(key(keys), keys);
        }
        store.awaitSync();
        while (!store.isWarm()) {
          Thread.sleep(10);
        }
        assertThat(LongStream.range(0, keys).filter(it -> disk.get(key(it)) == null)).isEmpty();
      }
    }
  }

  @Test
  void aStartTakesTheSavedFilterAndScansOnlyTheNewerFiles() throws Exception {
    try (var family = new Family()) {
      family.flushLarge(1);
      family.start();
      SavedFilter saved = SavedFilter.read(family.savedPath(), 1 << 20).orElseThrow();
      assertThat(TableFileKeys.filesOf(family.families.database, family.handle))
          .singleElement()
          .satisfies(file -> assertThat(file.fileChecksum()).hasSize(Integer.BYTES));
      // With another seed, and a key in place of the one that is in its file.
      var layer = new KeyFilter(100_000);
      layer.add(KeyHash.of(7, key(-1).unwrap(), 0, key(-1).length()));
      new SavedFilter(7, saved.covered(), List.of(layer)).write(family.savedPath());
      family.flushLarge(2);

      FamilyFilter filter = family.start();
      assertThat(LongStream.range(-1, 4).filter(it -> filter.mayContain(key(it))))
          .containsExactly(-1L, 2L);
    }
  }

  /** A crash may undo a deletion, and a folder may go back while the filter's file stays. */
  @Test
  void aSavedFilterHasTheKeysOfItsFilesThatWereDeletedSince() throws Exception {
    try (var family = new Family()) {
      family.flushLarge(1);
      family.families.database.delete(family.handle, family.options.writing, key(1).unwrap());
      family.start();
      SavedFilter saved = SavedFilter.read(family.savedPath(), 1 << 20).orElseThrow();
      var filter = new LayeredFilter(saved.seed(), saved.layers(), _ -> false);
      assertThat(filter.mayContain(key(1).unwrap())).isTrue();
    }
  }

  @Test
  void aSavedFilterThatIsTornOrDamagedIsNotBelieved() throws Exception {
    Path path = folder.resolve("saved");
    new SavedFilter(7, Set.of(1L), List.of(new KeyFilter(20))).write(path);
    byte[] whole = Files.readAllBytes(path);
    assertThat(SavedFilter.read(path, 1 << 20)).isPresent();
    assertThat(SavedFilter.read(path, 8)).as("too large").isEmpty();
    for (int at = 0; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x40;
      assertThat(SavedFilter.read(Files.write(path, flipped), 1 << 20)).isEmpty();
      assertThat(SavedFilter.read(Files.write(path, Arrays.copyOf(whole, at)), 1 << 20)).isEmpty();
    }
  }

  @Test
  void anErasedFamilyGivesBackTheMemoryAndFileOfItsFilter() throws Exception {
    try (var family = new Family()) {
      family.flushLarge(1);
      FamilyFilter filter = family.start();
      assertThat(family.shared.freeBytes()).hasValueLessThan(1 << 20);
      family.families.database.delete(family.handle, family.options.writing, key(1).unwrap());
      family.families.database.compactRange(family.handle);
      filter.onErased(family.handle);
      family.awaitScanner();
      assertThat(family.shared.freeBytes()).hasValue(1 << 20);
      assertThat(family.savedPath()).doesNotExist();
    }
  }

  @Test
  void tablesMayOpenMoreFilesWhereTheProcessMay() {
    assertThat(RocksOptions.openFilesWithin(14_096)).isEqualTo(1_200);
    assertThat(RocksOptions.openFilesWithin(65_536)).isBetween(20_000, 32_768);
  }

  /** A column family that is written directly. */
  private final class Family implements AutoCloseable {
    final RocksOptions options;
    final ColumnFamilies families;
    final FamilyScanner scanner;
    final ColumnFamilyHandle handle;
    final FamilyFilter.Shared shared;

    Family() throws IOException, RocksDBException {
      RocksStore.loadLibrary(folder);
      options = new RocksOptions(SETTINGS);
      families = ColumnFamilies.open(folder, options, "test");
      scanner = new FamilyScanner(families.database, failures::add);
      handle = families.findOrMake("owner");
      shared = new FamilyFilter.Shared(families, scanner, folder, 1 << 20);
    }

    /** Makes a file with one key, which is large enough to have the filter saved. */
    void flushLarge(long number) throws RocksDBException {
      var value = new byte[2 << 20];
      new Random(number).nextBytes(value);
      families.database.put(handle, options.writing, key(number).unwrap(), value);
      families.flush(List.of(handle));
    }

    FamilyFilter start() {
      var gate = new CompletableFuture<Void>();
      scanner.run(gate::join);
      var filter = new FamilyFilter(shared, this, handle);
      List<Boolean> before = List.of(filter.isWarm(), filter.mayContain(key(-2)));
      gate.complete(null);
      awaitScanner();
      assertThat(before).containsExactly(false, true);
      assertThat(List.of(filter.isWarm(), filter.mayContain(key(-2)))).containsExactly(true, false);
      return filter;
    }

    void awaitScanner() {
      var done = new CompletableFuture<Void>();
      scanner.run(() -> done.complete(null));
      done.join();
    }

    Path savedPath() {
      return SavedFilter.pathOf(folder, handle);
    }

    @Override
    public void close() {
      scanner.close();
      families.close();
      options.close();
    }
  }

  private static long hash(long number) {
    return KeyHash.of(key(number).unwrap(), 0, key(number).length());
  }

  private static Bytes key(long number) {
    return Bytes.of("key:" + number);
  }
}
