package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;

/** Rows that are in a {@link RocksStore} before any machine has written there. */
class FirstRowsTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final Bytes END = Bytes.wrap(new byte[] {-1});

  @TempDir Path folder;

  /** Keys often share their first eight bytes, begin one another, and lie on both sides of 128. */
  @Test
  void anAdoptedFileHasItsRowsInOrderAndPassesTheScrub() throws IOException {
    var random = new Random(1);
    Disk expected = new MemoryDisk(_ -> {});
    var sorter = new RowSorter(folder.resolve("sorting"), 2, CODEC);
    try (var chute = sorter.newChute()) {
      for (int row = 0; row < 20_000; row++) {
        var key = new byte[random.nextInt(14)];
        for (int i = 0; i < key.length; i++) {
          key[i] = (byte) (random.nextInt(2) * 200);
        }
        Object value = row % 1000 == 0 ? "x".repeat(40_000) : row;
        if (expected.get(Bytes.wrap(key)) == null) {
          expected.put(Bytes.wrap(key), value);
          chute.add(1, Bytes.wrap(key), value);
        }
      }
    }
    try (var store = (RocksStore) open()) {
      store.adopt("owner", sorter.sort(1));
    }
    try (DiskStore store = open()) {
      store.verify(Files::newInputStream);
      assertThat(rowsOf(store.disk("owner", _ -> {}))).isEqualTo(rowsOf(expected));
    }
  }

  /** B2123. */
  @Test
  void aLargeRowDoesNotWaitInMemory() throws IOException {
    try (var chute = new RowSorter(folder, 1, CODEC).newChute()) {
      chute.add(0, Bytes.of("key"), "x".repeat(1 << 20));

      assertThat(DurableFiles.size(folder)).isGreaterThan(1 << 20);
    }
  }

  /** A table file ends with the version of its layout, and then eight bytes of magic. */
  @Test
  void adoptedAndFlushedFilesHaveTheLayoutOfTheFirstRelease() throws IOException {
    var sorter = new RowSorter(folder.resolve("sorting"), 1, CODEC);
    try (var chute = sorter.newChute()) {
      chute.add(0, Bytes.of("key"), "adopted");
    }
    try (var store = (RocksStore) open()) {
      store.adopt("loaded", sorter.sort(0));
      var synced = new CompletableFuture<Object>();
      Disk disk = store.disk("written", synced::complete);
      disk.put(Bytes.of("key"), "flushed");
      disk.sync("done");
      synced.join();
    }

    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(file -> file.toString().endsWith(".sst")))
          .hasSize(2)
          .allSatisfy(
              file -> {
                var bytes =
                    ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
                assertThat(bytes.getInt(bytes.limit() - Long.BYTES - Integer.BYTES)).isEqualTo(7);
              });
    }
  }

  @Test
  void aTableInAnotherFormatIsRefusedAndNotTakenForDamage() throws Exception {
    RocksStore.loadLibrary(folder);
    try (var old = RocksDB.open(folder.toString())) {
      old.createColumnFamily(new ColumnFamilyDescriptor(Bytes.of("owner").unwrap())).close();
    }

    assertThatThrownBy(this::open)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("is not in table format 2");
  }

  /** RocksDB calls this an invalid argument, as it does a read of {@code CURRENT} that failed. */
  @Test
  void aTableThatWillNotOpenIsAFaultThatMayPass() throws Exception {
    RocksStore.loadLibrary(folder);
    var options = new RocksOptions(StoreKind.TABLE);
    options.database.setCreateIfMissing(false);

    assertThatThrownBy(() -> ColumnFamilies.open(folder, options, "test"))
        .matches(failure -> new StartRefused("No.", failure).mayPass());
  }

  private DiskStore open() throws IOException {
    return StoreKind.ROCKS_DB.open(folder, Throwable::printStackTrace);
  }

  private static List<Disk.Row> rowsOf(Disk disk) {
    return disk.scan(Bytes.EMPTY, END, Integer.MAX_VALUE);
  }
}
