package dev.piecewise.runtime.disk;

import static dev.piecewise.runtime.disk.Segment.PAGE_BYTES;
import static dev.piecewise.runtime.disk.StoreKind.SEGMENT_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.runtime.Damage;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Encoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SharedLogTest {
  private static final String OWNER = "owner";
  private static final int SECTOR_BYTES = 512;

  @TempDir Path folder;

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  @AfterEach
  void nothingFailedInTheBackground() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aPowerCutThatTearsTheLastBlockLosesThatBlockAlone() throws IOException {
    follow(5, 1);
    follow(30, 30);
    NavigableMap<Path, byte[]> image = image();
    byte[] whole = image.lastEntry().getValue();
    // The last page vouches for the block, and would not have been written yet.
    byte[] unvouched = Arrays.copyOf(whole, whole.length - PAGE_BYTES);
    assertThat(unvouched.length).as("a block of several pages").isGreaterThan(2 * PAGE_BYTES);

    var random = new Random(1);
    int torn = 0;
    for (int run = 0; run < 100; run++) {
      restore(image);
      Files.write(image.lastKey(), tear(unvouched, random));
      long kept = follow(3, 1) - 3;
      assertThat(kept).isIn(5L, 35L);
      assertThat(follow(0, 1)).as("what is written after a cut").isEqualTo(kept + 3);
      torn += kept == 5 ? 1 : 0;
    }
    assertThat(torn).isGreaterThan(50);
  }

  @Test
  void onlyALogThatHasTheLastSyncEndsWithItsStamp() throws IOException {
    var last = new AtomicLong();
    NavigableMap<Path, byte[]> snapshot;
    try (var log = (SharedLog) open()) {
      log.onBlockSynced(last::set);
      snapshot = image();
      log.disk(OWNER, _ -> {}).write(new Script(OWNER, 0).next());
      log.awaitSync();
      assertThat(last.get()).as("it is told before any waiter").isNotZero();
    }
    try (var log = (SharedLog) open()) {
      assertThat(log.endedWith(last.get())).isTrue();
    }

    restore(snapshot);
    follow(1, 1);

    try (var log = (SharedLog) open()) {
      assertThat(log.endedWith(last.get())).as("a log as long, of another history").isFalse();
    }
  }

  /** Any sector of the block may not have landed, and nor may the file's new length. */
  private static byte[] tear(byte[] file, Random random) {
    byte[] torn = file.clone();
    for (int sector = PAGE_BYTES; sector < torn.length; sector += SECTOR_BYTES) {
      if (random.nextInt(8) == 0) {
        Arrays.fill(torn, sector, sector + SECTOR_BYTES, (byte) random.nextInt(2));
      }
    }
    return random.nextBoolean()
        ? torn
        : Arrays.copyOf(torn, random.nextInt(PAGE_BYTES, torn.length));
  }

  @Test
  void aFlippedBitIsReportedOrHarmlessButNeverTakenForATornTail() throws IOException {
    long written = follow(100, 4);
    NavigableMap<Path, byte[]> image = image();
    assertThat(image).hasSizeGreaterThan(1);
    var random = new Random(1);
    int reported = 0;
    for (var file : image.entrySet()) {
      for (int page = 0; page < file.getValue().length; page += PAGE_BYTES) {
        // Each field of a header, and then somewhere in the rest.
        for (int offset : new int[] {0, 8, 12, 15, 23, 24, random.nextInt(PAGE_BYTES)}) {
          restore(image);
          byte[] flipped = file.getValue().clone();
          flipped[page + offset] ^= (byte) (1 << random.nextInt(8));
          Files.write(file.getKey(), flipped);
          try {
            assertThat(follow(0, 1)).isEqualTo(written);
          } catch (DamagedDisk expected) {
            reported++;
          }
        }
      }
    }
    assertThat(reported).isGreaterThan(150);
  }

  @Test
  void anyDamageIsReportedOrLeavesAPrefix() throws IOException {
    follow(100, 4);
    NavigableMap<Path, byte[]> image = image();
    List<Path> files = List.copyOf(image.keySet());
    var random = new Random(1);
    int reported = 0;
    for (int run = 0; run < 300; run++) {
      restore(image);
      Path victim = files.get(random.nextInt(files.size()));
      Files.write(victim, Damage.to(image.get(victim), random));
      try {
        follow(0, 1);
      } catch (DamagedDisk expected) {
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(75);
  }

  @Test
  void aBlockThatPassesItsChecksumIsStillParsedWithCare() {
    byte[] valid = {1, 0, 0, 0, 1, 'o', 0, 0, 0, 0, 2, 0, 0, 0, 1, 'k', 0, 0, 0, 2, 7, 7};
    LogRecordFormat.replay(LogBlock.storedAt(null, 0), ByteBuffer.wrap(valid), LogIndex::new);
    var random = new Random(1);
    int reported = 0;
    for (int run = 0; run < 20_000; run++) {
      try {
        LogRecordFormat.replay(
            LogBlock.storedAt(null, 0), ByteBuffer.wrap(Damage.to(valid, random)), LogIndex::new);
      } catch (DamagedDisk expected) {
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(10_000);
  }

  /** After a failed sync the kernel calls the pages clean, so a mere sync would save nothing. */
  @Test
  void aStartWritesTheLastBlockAgainBeforeItTrustsIt() throws IOException {
    follow(3, 1);
    var last = image().lastEntry();
    Files.setLastModifiedTime(last.getKey(), FileTime.fromMillis(0));
    open().close();
    assertThat(Files.getLastModifiedTime(last.getKey()).toMillis()).isPositive();
    assertThat(last.getKey()).hasBinaryContent(last.getValue());
  }

  @Test
  void aMissingSegmentIsReported() throws IOException {
    follow(45, 1);
    NavigableMap<Path, byte[]> image = image();
    assertThat(image).hasSizeGreaterThan(2);
    for (Path missing : image.headMap(image.lastKey()).keySet()) {
      restore(image);
      Files.delete(missing);
      assertThatThrownBy(this::open)
          .isInstanceOf(DamagedDisk.class)
          .hasMessageContaining("missing");
    }
  }

  @Test
  void damageAfterRecoveryIsNeverServed() throws IOException {
    try (DiskStore store = open()) {
      Disk disk = store.disk(OWNER, _ -> {});
      disk.put(Bytes.EMPTY, "a".repeat(1000));
      store.awaitSync();
      var file = image().lastEntry();
      file.getValue()[PAGE_BYTES + 500] = 'b';
      Files.write(file.getKey(), file.getValue());
      assertThatThrownBy(() -> disk.get(Bytes.EMPTY)).isInstanceOf(DamagedDisk.class);
    }
  }

  @Test
  void anIdleMachinePinsNoSegmentsAndKeepsItsRows() throws Exception {
    long written = follow(50, 10);
    Path first = image().firstKey();
    try (DiskStore store = open()) {
      Disk busy = store.disk("busy", _ -> {});
      for (int i = 0; i < 1000; i++) {
        busy.put(Bytes.EMPTY, Bytes.wrap(new byte[3 * PAGE_BYTES]));
        store.awaitSync();
      }
      while (files().size() > 12) {
        Thread.sleep(10);
      }
    }
    assertThat(first).doesNotExist();
    assertThat(image().values()).allMatch(file -> file.length <= 2 * SEGMENT_BYTES);
    assertThat(follow(0, 1)).isEqualTo(written);
  }

  @Test
  void aLogThatShrinksKeepsItsFilesAndUsesThemAgainWithoutTheirOldBlocks() throws IOException {
    var segments = new SegmentFiles(folder, StoreKind.LOG);
    segments.recover((_, _) -> {});
    for (int i = 0; i < 30; i++) {
      append(segments, "old");
      segments.extend();
    }
    for (int i = 0; i < 20; i++) {
      segments.retireOldest();
    }
    assertThat(files()).hasSize(31);
    for (int i = 0; i < 20; i++) {
      segments.extend();
    }
    assertThat(files()).hasSize(31).allMatch(file -> file.toString().endsWith(".log"));

    while (segments.oldest() != segments.newest()) {
      segments.retireOldest();
    }
    assertThat(files()).as("a small log keeps few spares").hasSize(5);
    segments.extend();
    append(segments, "new");
    segments.close();
    try (DiskStore store = open()) {
      assertThat(store.disk("old", _ -> {}).get(Bytes.EMPTY)).isNull();
      assertThat(store.disk("new", _ -> {}).get(Bytes.EMPTY)).isEqualTo("new");
    }
  }

  private static void append(SegmentFiles segments, String owner) throws IOException {
    Encoder encoder = Codec.of(List.of(), List.of()).newEncoder();
    int length = encoder.encode(owner);
    LogRecordFormat edits = new LogIndex(owner).newEdits();
    edits.put(Bytes.EMPTY, encoder.array(), length);
    var block = new LogBlock(new byte[PAGE_BYTES]);
    edits.appendTo(block);
    block.writeTo(segments.newest(), segments.oldest().sequence());
  }

  @Test
  void afterAFailedWriteNoSyncFinishes() throws Exception {
    var finished = new LinkedBlockingQueue<Object>();
    try (DiskStore store = open()) {
      Disk disk = store.disk(OWNER, finished::add);
      // The next segment cannot be made where a folder has its name.
      Files.createDirectory(folder.resolve("%016x.spare".formatted(1)));
      disk.put(Bytes.EMPTY, Bytes.wrap(new byte[SEGMENT_BYTES]));
      store.awaitSync();
      assertThat(failures.poll(60, SECONDS)).isInstanceOf(IOException.class);
      disk.put(Bytes.EMPTY, "later");
      disk.sync("later");
    }
    assertThat(finished).isEmpty();
  }

  private DiskStore open() throws IOException {
    return StoreKind.SHARED_LOG.open(folder, failures::add);
  }

  /** Checks that the log holds a prefix of the script, extends it, and returns its length. */
  private long follow(int writes, int writesPerSync) throws IOException {
    try (DiskStore store = open()) {
      Disk disk = store.disk(OWNER, _ -> {});
      var script = new Script(OWNER, Script.countOn(disk));
      assertThat(Script.rowsOn(disk)).isEqualTo(script.rows());
      for (int i = 1; i <= writes; i++) {
        disk.write(script.next());
        if (i % writesPerSync == 0) {
          store.awaitSync();
        }
      }
      return script.count();
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }

  private NavigableMap<Path, byte[]> image() throws IOException {
    var image = new TreeMap<Path, byte[]>();
    for (Path file : files()) {
      image.put(file, Files.readAllBytes(file));
    }
    return image;
  }

  private void restore(NavigableMap<Path, byte[]> image) throws IOException {
    for (Path file : files()) {
      Files.delete(file);
    }
    for (var file : image.entrySet()) {
      Files.write(file.getKey(), file.getValue());
    }
  }
}
