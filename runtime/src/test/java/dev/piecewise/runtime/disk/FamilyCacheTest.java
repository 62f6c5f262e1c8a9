package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.PackedChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class FamilyCacheTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final int KEYS = 6_000;

  @TempDir Path folder;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void nothingFailedInTheBackground() {
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 16 << 20})
  void noReadIsStaleWhileRowsAreChangedAndSpilled(int cacheBytes) throws IOException {
    var random = new Random(1);
    Disk expected = new MemoryDisk(_ -> {});
    try (var store = new RocksStore(folder, settings(cacheBytes), CODEC, failures::add)) {
      Disk disk = store.disk("owner", _ -> {});
      for (int step = 0; step < 150_000; step++) {
        int number = random.nextInt(KEYS);
        String value = step + "x".repeat(random.nextInt(step % 10 == 0 ? 300 : 30));
        Disk.Change change = new Disk.Put(key(number), value);
        if (step % 50_000 == 0) {
          change = new Disk.DeleteRange(Bytes.EMPTY, key(KEYS));
        } else if (step % 1_000 == 0) {
          change = new Disk.DeleteRange(key(number), key(number + random.nextInt(1_500)));
        } else if (step % 7 == 0) {
          change = new Disk.Delete(key(number));
        }
        disk.write(List.of(change));
        expected.write(List.of(change));
        Bytes read = key(random.nextInt(KEYS));
        assertThat(disk.get(read)).isEqualTo(expected.get(read));
      }
    }
  }

  @Test
  void manyReadsBringInTheRowsThatNobodyHasReadAndAnErasureFreesTheMemory()
      throws IOException, RocksDBException {
    RocksStore.loadLibrary(folder);
    var freeBytes = new AtomicLong(1 << 20);
    byte[] value = new byte[20];
    try (var options = new RocksOptions(settings(1 << 20));
        var families = ColumnFamilies.open(folder, options, "test");
        var scanner = new FamilyScanner(families.database, failures::add)) {
      var family = families.findOrMake("owner");
      for (int number = 0; number < KEYS; number++) {
        families.database.put(family, options.writing, key(number).unwrap(), value);
      }
      var cache =
          new FamilyCache(scanner, new FamilyCache.Budget(freeBytes, () -> 1 << 20, true), this);
      IntStream.range(0, 2_000).forEach(_ -> cache.onRead(family, key(0), value));
      var filled = new CompletableFuture<Void>();
      scanner.run(() -> filled.complete(null));
      filled.join();

      assertThat(IntStream.range(0, KEYS).filter(it -> cache.find(key(it)) != null).count())
          .isGreaterThan(KEYS * 9L / 10);
      assertThat(freeBytes).hasValueLessThan(1 << 20);

      var erasure = List.of(new Disk.DeleteRange(Bytes.EMPTY, key(KEYS)));
      byte[] packed = PackedChanges.of(erasure, CODEC.newEncoder()).bytes();
      var spilled = new WriteBuffer(0, null, new PagePool(0));
      spilled.apply(packed, packed.length);
      cache.update(spilled);

      assertThat(freeBytes).hasValue(1 << 20);
    }
  }

  @Test
  void anIdleNodeFillsTheCacheAheadOfItsReadsAndKeepsItWhileTheyAreExpected()
      throws IOException, RocksDBException {
    RocksStore.loadLibrary(folder);
    int keys = 20_000;
    try (var options = new RocksOptions(settings(1 << 20));
        var families = ColumnFamilies.open(folder, options, "test");
        var scanner = new FamilyScanner(families.database, failures::add)) {
      var family = families.findOrMake("owner");
      for (int number = 0; number < keys; number++) {
        families.database.put(family, options.writing, key(number).unwrap(), valueOf(number));
      }
      families.flush(List.of(family));
      var budget = new FamilyCache.Budget(new AtomicLong(8 << 20), () -> 8 << 20, true);
      var cache = new FamilyCache(scanner, budget, this);
      var gate = new CompletableFuture<Void>();
      scanner.run(gate::join);
      cache.expectReads(true, family);
      boolean wasWarm = cache.isWarm();
      gate.complete(null);
      var filled = new CompletableFuture<Void>();
      scanner.run(() -> filled.complete(null));
      filled.join();
      cache.update(new WriteBuffer(0, null, new PagePool(0)));

      assertThat(List.of(wasWarm, cache.isWarm())).containsExactly(false, true);
      int[] held = IntStream.range(0, keys).filter(it -> cache.find(key(it)) != null).toArray();
      assertThat(held).hasSizeGreaterThan(keys * 8 / 10);
      assertThat(IntStream.of(held))
          .allMatch(it -> Arrays.equals(cache.find(key(it)), valueOf(it)));
      cache.drop();
    }
  }

  /** One in twenty is near the largest that a cache holds, on either side. */
  private static byte[] valueOf(int number) {
    var value = new byte[number % 20 == 0 ? 240 + number / 20 % 20 : 1 + number % 30];
    new Random(number).nextBytes(value);
    return value;
  }

  private static RocksStore.Settings settings(int cacheBytes) {
    return new RocksStore.Settings(cacheBytes, 64 << 10, Duration.ZERO, "test");
  }

  /** A thousand keys share their first byte. */
  private static Bytes key(int number) {
    return Bytes.of("%04d".formatted(number));
  }
}
