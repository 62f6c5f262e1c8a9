package dev.piecewise.runtime.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ranges that are read in the background and stored as files keep what {@link Disk} promises. */
@Timeout(240)
class RangeTransferTest {
  private static final Bytes END = Bytes.ofLong(RangeScript.KEYS);

  @TempDir Path folder;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final BlockingQueue<Object> reminders = new LinkedBlockingQueue<>();

  @AfterEach
  void nothingFailedInTheBackground() {
    assertThat(failures).isEmpty();
  }

  @Test
  void readsSeeEveryEarlierReplacement() throws IOException {
    var random = new Random(1);
    var script = new RangeScript();
    Disk expected = new MemoryDisk(_ -> {});
    for (int life = 0; life < 3; life++) {
      try (DiskStore store = open()) {
        Disk disk = store.disk(RangeScript.OWNER, _ -> {});
        for (int step = 0; step < 20; step++) {
          script.writeUpTo(RangeScript.countOn(expected) + 1 + random.nextInt(6), disk, expected);
          if (random.nextBoolean()) {
            assertThat(Script.rowsOn(disk)).isEqualTo(Script.rowsOn(expected));
          }
          for (int key = 0; key < RangeScript.KEYS; key++) {
            assertThat(disk.get(Bytes.ofLong(key))).isEqualTo(expected.get(Bytes.ofLong(key)));
          }
        }
        script.writeUpTo(RangeScript.countOn(expected) + 5, disk, expected);
      }
      assertThat(incomingFiles()).isEmpty();
    }
  }

  @Test
  void aRangeIsReadAsItWasWhenItWasAskedFor() throws Exception {
    var random = new Random(1);
    var script = new RangeScript();
    Disk expected = new MemoryDisk(_ -> {});
    try (DiskStore store = open()) {
      Disk disk = store.disk(RangeScript.OWNER, reminders::add);
      var asked = new ArrayList<List<Disk.Row>>();
      for (int step = 0; step < 100; step++) {
        Bytes from = Bytes.ofLong(random.nextInt(RangeScript.KEYS));
        asked.add(expected.scan(from, END, Integer.MAX_VALUE));
        assertThat(disk.readInBackground(from, END, 100_000, range -> range)).isTrue();
        for (Disk each : List.of(disk, expected)) {
          each.put(from, step);
        }
        script.writeUpTo(step, disk, expected);
      }
      for (List<Disk.Row> rows : asked) {
        var range = (Disk.Range) reminders.take();
        int count = range.rows().size();
        assertThat(range.rows())
            .isEqualTo(
                rows.stream().limit(count).map(it -> new Disk.Put(it.key(), it.value())).toList());
        assertThat(range.to()).isEqualTo(count < rows.size() ? rows.get(count).key() : END);
        assertThat(range.sizeBytes()).isBetween(count < rows.size() ? 100_000L : 0, 141_000L);
      }
    }
  }

  /** The rows are small, so that the cache takes them, and it has them before they are replaced. */
  @Test
  void neitherTheFilterNorTheCacheOutlivesAFile() throws Exception {
    int rows = 20_000;
    try (DiskStore store = open()) {
      Disk disk = store.disk(RangeScript.OWNER, reminders::add);
      disk.expectReads(true);
      for (long round = 1; round <= 4; round++) {
        var puts = new ArrayList<Disk.Change>();
        for (long key = 0; key < round * rows; key++) {
          puts.add(new Disk.Put(Bytes.ofLong(key), round));
        }
        disk.replace(
            new Disk.Range(Bytes.EMPTY, Bytes.of("a"), puts, 0), new Disk.Put(Bytes.of("b"), 0L));
        for (long key = 0; key < round * rows; key++) {
          assertThat(disk.get(Bytes.ofLong(key))).isEqualTo(round);
        }
      }
    }
  }

  @Test
  void syncsFinishInOrderAndOnlyOnceTheirFilesAreIngested() throws Exception {
    var script = new RangeScript();
    try (DiskStore store = open()) {
      Disk disk = store.disk(RangeScript.OWNER, reminders::add);
      for (int step = 0; step < 60; step++) {
        script.writeUpTo(step, disk);
        disk.sync(step);
      }
      for (int step = 0; step < 60; step++) {
        assertThat(reminders.poll(120, SECONDS)).isEqualTo(step);
      }
      assertThat(incomingFiles()).isEmpty();
    }
  }

  /** The copy of the folder is what a crash would leave, while a second file is being built. */
  @Test
  void aFullFileIsDurableWithTheWritesBeforeIt(@TempDir Path crashed) throws Exception {
    int fullRanges = (int) (RocksOptions.FILE_BYTES >> 20);
    var value = Bytes.wrap(new byte[1 << 20]);
    try (DiskStore store = open()) {
      Disk disk = store.disk(RangeScript.OWNER, _ -> {});
      disk.put(Bytes.of("z"), "earlier");
      for (long key = 0; key <= fullRanges; key++) {
        var rows = List.<Disk.Change>of(new Disk.Put(Bytes.ofLong(key), value));
        disk.replace(
            new Disk.Range(Bytes.ofLong(key), Bytes.ofLong(key + 1), rows, 0),
            new Disk.Put(Bytes.of("count"), key + 1));
        while (disk.isBacklogged()) {
          Thread.sleep(1);
        }
      }
      for (String name : folder.toFile().list()) {
        Files.copy(folder.resolve(name), crashed.resolve(name));
      }
    }
    try (DiskStore store = StoreKind.ROCKS_DB.open(crashed, failures::add)) {
      Disk disk = store.disk(RangeScript.OWNER, _ -> {});
      assertThat(disk.get(Bytes.of("z"))).isEqualTo("earlier");
      assertThat(RangeScript.countOn(disk)).isEqualTo(fullRanges);
      assertThat(disk.scan(Bytes.EMPTY, END, Integer.MAX_VALUE).size()).isEqualTo(fullRanges);
    }
  }

  @Test
  void aFileThatCannotBeWrittenFailsTheStoreAndLeavesAPrefix() throws Exception {
    var failure = new LinkedBlockingQueue<Throwable>();
    var rows = List.<Disk.Change>of(new Disk.Put(Bytes.of("b"), Bytes.wrap(new byte[40_000])));
    try (DiskStore store = StoreKind.ROCKS_DB.open(folder, failure::add)) {
      Disk disk = store.disk(RangeScript.OWNER, reminders::add);
      disk.put(Bytes.of("a"), 1);
      disk.sync("before");
      assertThat(reminders.take()).isEqualTo("before");
      for (int family = 0; family < 5; family++) {
        Files.createDirectory(folder.resolve(family + "-last.incoming"));
      }
      disk.replace(
          new Disk.Range(Bytes.EMPTY, Bytes.of("c"), rows, 0), new Disk.Put(Bytes.of("d"), 2));
      disk.put(Bytes.of("e"), 3);
      disk.sync("after");
      assertThat(failure.take()).hasMessageContaining("-last.incoming");
    }
    assertThat(reminders).isEmpty();
    try (DiskStore store = open()) {
      assertThat(Script.rowsOn(store.disk(RangeScript.OWNER, _ -> {})))
          .containsExactly(new Disk.Row(Bytes.of("a"), 1));
      assertThat(incomingFiles()).isEmpty();
    }
  }

  @Test
  void aKillKeepsWhatWasSyncedAndAPrefixOfWholeWritesAndNoFile() throws Exception {
    var random = new Random(1);
    var script = new RangeScript();
    Disk expected = new MemoryDisk(_ -> {});
    for (int life = 0; life < 8; life++) {
      long synced = writeUntilKilled(Duration.ofMillis(random.nextInt(100)));
      try (DiskStore store = open()) {
        assertThat(incomingFiles()).isEmpty();
        Disk disk = store.disk(RangeScript.OWNER, _ -> {});
        long kept = RangeScript.countOn(disk);
        assertThat(kept).isGreaterThanOrEqualTo(synced);
        script.writeUpTo(kept, expected);
        var rows = new ArrayList<>(Script.rowsOn(disk));
        rows.remove(new Disk.Row(RangeScript.noteOf(kept + 1), kept + 1));
        assertThat(rows.equals(Script.rowsOn(expected))).isTrue();
      }
    }
  }

  /** Kills a writer so long after its first sync, and returns the last that it was told of. */
  private long writeUntilKilled(Duration delay) throws IOException, InterruptedException {
    Process child = DoomedWriter.start(RangeScript.class, folder.toString());
    long synced;
    try (BufferedReader lines = child.inputReader()) {
      synced = Long.parseLong(lines.readLine());
      Thread.sleep(delay);
      // Unlike the process's own method, this leaves its output open to be read to the end.
      child.toHandle().destroyForcibly();
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        synced = Long.parseLong(line);
      }
    } finally {
      child.destroyForcibly();
    }
    assertThat(child.waitFor()).as("killed by signal 9").isEqualTo(128 + 9);
    return synced;
  }

  private DiskStore open() throws IOException {
    return StoreKind.ROCKS_DB.open(folder, failures::add);
  }

  private String[] incomingFiles() {
    return folder.toFile().list((_, name) -> name.endsWith(".incoming"));
  }
}
