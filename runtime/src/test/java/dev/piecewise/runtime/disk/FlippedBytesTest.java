package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage to any file of a store is reported as damage to that store, or else costs it no row. */
@Timeout(300)
class FlippedBytesTest {
  private static final String OWNER = "owner";
  private static final int WRITES = 60;
  private static final int FLIPS_FOR_EACH_FILE = Integer.getInteger("flips", 12);

  @TempDir Path folder;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Random random = new Random(1);
  private final Scrubber.Reader reader =
      file -> new UncachedFile(file, UncachedFile.newBuffer(), _ -> {});
  private final Script script = new Script(OWNER, 0);

  @ParameterizedTest
  @EnumSource
  void aStartAndOneScrubFindAllThatMatters(StoreKind kind) throws IOException {
    Path original = folder.resolve("original");
    try (DiskStore store = kind.open(original, failures::add)) {
      fill(store);
    }
    int reported = 0;
    for (Path file : filesIn(original)) {
      for (long position : placesIn(file)) {
        Path copy = copyOf(original);
        flip(copy.resolve(file.getFileName()), position);
        reported += isReported(kind, copy) ? 1 : 0;
      }
    }
    assertThat(reported).isGreaterThan(FLIPS_FOR_EACH_FILE);
  }

  /** What the scrub lets pass must not surprise the next start. */
  @ParameterizedTest
  @EnumSource
  void theScrubOfARunningStoreFindsAllThatAStartWould(StoreKind kind) throws Exception {
    Path running = folder.resolve("running");
    // The first life ends with a block that vouches for the last write.
    try (DiskStore store = kind.open(running, failures::add)) {
      fill(store);
    }
    int reported = 0;
    try (DiskStore store = kind.open(running, failures::add)) {
      if (kind == StoreKind.ROCKS_DB) {
        awaitPurgeOfEarlierLife(running);
      }
      for (Path file : filesIn(running)) {
        for (long position : placesIn(file)) {
          flip(file, position);
          try {
            store.verify(reader);
            assertThat(isReported(kind, copyOf(running))).as("%s at %d", file, position).isFalse();
          } catch (DamagedDisk _) {
            reported++;
          }
          flip(file, position);
        }
      }
    }
    assertThat(reported).isGreaterThan(FLIPS_FOR_EACH_FILE);
  }

  @ParameterizedTest
  @EnumSource(names = "ROCKS_DB")
  void aMissingFileIsReportedOrHarmless(StoreKind kind) throws IOException {
    Path original = folder.resolve("original");
    try (DiskStore store = kind.open(original, failures::add)) {
      fill(store);
    }
    var reported = new ArrayList<String>();
    for (Path file : filesIn(original)) {
      Path copy = copyOf(original);
      Files.delete(copy.resolve(file.getFileName()));
      if (isReported(kind, copy)) {
        reported.add(file.getFileName().toString().replaceAll("\\d", ""));
      }
    }
    assertThat(reported).containsOnly("CURRENT", "MANIFEST-", ".sst");
  }

  @ParameterizedTest
  @EnumSource
  void cleaningAndCompactionAreNotTakenForDamage(StoreKind kind) throws Exception {
    try (DiskStore store = kind.open(folder, failures::add)) {
      var done = new AtomicBoolean();
      BackgroundThread.Job scrub =
          () -> {
            while (!done.get()) {
              store.verify(reader);
            }
          };
      var scrubbing = new BackgroundThread("scrubber", scrub, failures::add);
      for (int round = 0; round < 25; round++) {
        fill(store);
      }
      done.set(true);
      scrubbing.join();
    }
    assertThat(failures).isEmpty();
  }

  /** RocksDB deletes the write-ahead log and the manifest of its last life in the background. */
  private static void awaitPurgeOfEarlierLife(Path store) throws Exception {
    for (String names : List.of(".*\\.log", "MANIFEST-.*")) {
      while (filesIn(store).stream()
              .filter(it -> it.getFileName().toString().matches(names))
              .count()
          > 1) {
        Thread.sleep(10);
      }
    }
  }

  private void fill(DiskStore store) {
    Disk disk = store.disk(OWNER, _ -> {});
    for (int write = 1; write <= WRITES; write++) {
      disk.write(script.next());
      if (write % 15 == 0) {
        store.awaitSync();
      }
    }
  }

  private boolean isReported(StoreKind kind, Path damaged) throws IOException {
    try (DiskStore store = kind.open(damaged, failures::add)) {
      store.verify(reader);
      assertThat(Script.rowsOn(store.disk(OWNER, _ -> {}))).isEqualTo(script.rows());
      return false;
    } catch (DamagedDisk damage) {
      assertThat(damage.isInTable()).isEqualTo(kind == StoreKind.ROCKS_DB);
      return true;
    }
  }

  /** Anywhere, near either end, and where a page begins, since most of a small log is padding. */
  private List<Long> placesIn(Path file) throws IOException {
    long size = Files.size(file);
    var places = new ArrayList<Long>();
    for (int flip = 0; flip < FLIPS_FOR_EACH_FILE && size > 0; flip++) {
      long near = random.nextLong(Math.min(size, 64));
      long anywhere = random.nextLong(size);
      places.add(List.of(near, size - 1 - near, anywhere).get(random.nextInt(3)));
      places.add(Math.min(size - 1, anywhere - anywhere % Segment.PAGE_BYTES + near));
    }
    return places;
  }

  /** Doing it again undoes it. */
  private static void flip(Path path, long position) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(position);
      int flipped = file.read() ^ (1 << (position % 7));
      file.seek(position);
      file.write(flipped);
    }
  }

  private Path copyOf(Path store) throws IOException {
    Path copy = folder.resolve("copy");
    DurableFiles.erase(copy);
    Files.createDirectory(copy);
    for (Path file : filesIn(store)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    return copy;
  }

  private static List<Path> filesIn(Path store) throws IOException {
    try (Stream<Path> files = Files.list(store)) {
      return files.sorted().toList();
    }
  }
}
