package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.codec.Codec;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** B2026, B2043 and B2120: rows are damaged on their way into a table. */
@Timeout(300)
class DamagedScratchTest {
  private static final Codec CODEC = Codec.of(List.of(), List.of());
  private static final String CHANGED = "has changed since it was written";
  private static final int FEW_ROWS = 3;

  @TempDir Path folder;

  @Test
  void everyFlippedBitOfWaitingRowsIsFoundBeforeAnyIsUsed() throws IOException {
    RowSorter sorter = sorterOf(FEW_ROWS);
    byte[] whole = Files.readAllBytes(waitingRows());
    for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(waitingRows(), damaged);
      assertRefused(sorter);
    }
    Files.write(waitingRows(), whole);
    var values = new ArrayList<Object>();
    sorter.drain(0, values::add);
    assertThat(values).containsExactly(valueOf(0), valueOf(1), valueOf(2));
  }

  @Test
  void soAreRowsThatAreLostOrInAnothersPlace() throws IOException {
    RowSorter sorter = sorterOf(FEW_ROWS);
    byte[] whole = Files.readAllBytes(waitingRows());
    int row = whole.length / FEW_ROWS;
    byte[] cut = Arrays.copyOf(whole, 2 * row);
    byte[] misplaced = whole.clone();
    System.arraycopy(whole, 0, misplaced, row, row);
    for (byte[] damaged : List.of(cut, Arrays.copyOf(cut, whole.length), misplaced)) {
      Files.write(waitingRows(), damaged);
      assertRefused(sorter);
    }
    Files.delete(waitingRows());
    assertThatThrownBy(() -> sorter.drain(0, _ -> {})).isInstanceOf(IOException.class);
  }

  @Test
  void soIsABitThatFlipsAfterTheSort() throws IOException {
    RowSorter sorter = sorterOf(FEW_ROWS);
    long last = Files.size(waitingRows()) - 1;
    var values = new ArrayList<Object>();

    assertThatThrownBy(
            () ->
                sorter.drain(
                    0,
                    value -> {
                      if (values.isEmpty()) {
                        flip(waitingRows(), last);
                      }
                      values.add(value);
                    }))
        .hasMessageContaining(CHANGED);
    assertThat(values).containsExactly(valueOf(0), valueOf(1));
  }

  /** RocksDB leaves one field out of its checksums, and compares that when it ingests the file. */
  @Test
  void everyByteOfASortedFileIsVerified() throws IOException {
    Path sorted = sorterOf(FEW_ROWS).sort(0);
    try (var store = (RocksStore) StoreKind.ROCKS_DB.open(folder.resolve("table"), _ -> {})) {
      int unsummed = 0;
      for (long at = 0; at < Files.size(sorted); at++) {
        flip(sorted, at);
        if (catchIOException(() -> TableFileBlocks.verify(sorted)) == null) {
          assertThat(++unsummed).isLessThanOrEqualTo(Long.BYTES);
          String owner = "owner " + at;
          assertThatThrownBy(() -> store.adopt(owner, sorted))
              .isInstanceOf(UncheckedIOException.class);
        }
        flip(sorted, at);
      }
      store.adopt("sound", sorted);
    }
  }

  /** The store has no room for a filter of keys, whose scan would meet the damage by chance. */
  @Test
  void aDamagedSortedFileIsNotAdopted() throws IOException {
    Path sorted = sorterOf(20_000).sort(0);
    long size = Files.size(sorted);
    var settings = new RocksStore.Settings(1 << 10, 1 << 20, StoreKind.TABLE.flushPause(), "test");
    try (var store = new RocksStore(folder.resolve("table"), settings, CODEC, _ -> {})) {
      for (long at : List.of(size / 2, size - 1)) {
        flip(sorted, at);
        assertThatThrownBy(() -> store.adopt("owner " + at, sorted))
            .isInstanceOf(UncheckedIOException.class);
        flip(sorted, at);
      }
      store.adopt("sound", sorted);
    }
  }

  /** A read in the background runs after the range before it has been given to the file. */
  @Test
  void aDamagedFileOfARepairIsNotIngestedAndCostsNoRow() throws Exception {
    var news = new LinkedBlockingQueue<Object>();
    var random = new Random(1);
    var rows = new ArrayList<Disk.Change>();
    for (long key = 0; key < 100; key++) {
      var value = new byte[40_000];
      random.nextBytes(value);
      rows.add(new Disk.Put(Bytes.ofLong(key), Bytes.wrap(value)));
    }
    try (DiskStore store = StoreKind.ROCKS_DB.open(folder, news::add)) {
      Disk disk = store.disk("copier", news::add);
      disk.put(Bytes.of("a"), 1);
      store.awaitSync();
      disk.replace(
          new Disk.Range(Bytes.EMPTY, Bytes.of("c"), rows, 0), new Disk.Put(Bytes.of("d"), 2));
      store.disk("other", news::add).readInBackground(Bytes.EMPTY, Bytes.of("z"), 1, _ -> "read");
      assertThat(news.take()).isEqualTo("read");
      flip(folder.toFile().listFiles((_, name) -> name.endsWith(".incoming"))[0].toPath(), 100_000);
      disk.sync("synced");

      assertThat(news.take())
          .isInstanceOfSatisfying(
              Throwable.class,
              failure ->
                  assertThat(DiskFault.behind(failure).orElseThrow())
                      .isInstanceOf(IOException.class)
                      .hasMessageContaining(CHANGED));
    }
    try (DiskStore store = StoreKind.ROCKS_DB.open(folder, news::add)) {
      assertThat(Script.rowsOn(store.disk("copier", _ -> {})))
          .containsExactly(new Disk.Row(Bytes.of("a"), 1));
    }
  }

  private RowSorter sorterOf(int rows) throws IOException {
    var sorter = new RowSorter(folder.resolve("sorting"), 1, CODEC);
    try (var chute = sorter.newChute()) {
      for (int row = 0; row < rows; row++) {
        chute.add(0, Bytes.of("account:%06d".formatted(row)), valueOf(row));
      }
    }
    return sorter;
  }

  private static Bytes valueOf(int row) {
    return Bytes.of(Integer.toString(1_000_000 + row));
  }

  private Path waitingRows() {
    return folder.resolve("sorting").resolve("0.rows");
  }

  private static void assertRefused(RowSorter sorter) {
    var values = new ArrayList<Object>();
    assertThatThrownBy(() -> sorter.drain(0, values::add)).hasMessageContaining(CHANGED);
    assertThat(values).isEmpty();
    assertThatThrownBy(() -> sorter.sort(0)).hasMessageContaining(CHANGED);
  }

  /** Doing it again undoes it. */
  private static void flip(Path path, long position) {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int flipped = file.readByte() ^ (1 << (position % Byte.SIZE));
      file.seek(position);
      file.write(flipped);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
