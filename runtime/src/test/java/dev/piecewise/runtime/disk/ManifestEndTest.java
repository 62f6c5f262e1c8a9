package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B377: the last record of RocksDB's manifest names the only file with a row that was synced. */
class ManifestEndTest {
  private static final Bytes KEY = Bytes.of("key");
  private static final int SECTOR = 512;

  @TempDir Path folder;
  private Path manifest;
  private byte[] whole;

  @BeforeEach
  void syncARow() throws IOException {
    try (DiskStore table = open()) {
      table.disk("sole", _ -> {}).put(KEY, "confirmed");
      table.awaitSync();
      manifest = RocksFiles.currentManifest(folder, Files::newInputStream);
      whole = Files.readAllBytes(manifest);
    }
  }

  @Test
  void anEndThatIsCutOffOrBlankIsDamageAndCostsNoFile() throws IOException {
    for (int kept = 0; kept < whole.length; kept++) {
      byte[] cut = Arrays.copyOf(whole, kept);
      for (byte[] damaged : new byte[][] {cut, Arrays.copyOf(cut, whole.length)}) {
        if (!Arrays.equals(damaged, whole)) {
          Files.write(manifest, damaged);
          assertThatThrownBy(() -> open().close()).isInstanceOf(DamagedDisk.class);
        }
      }
    }
    assertOpensWholeWith(whole);
  }

  @Test
  void aTornRecordAfterItIsHarmless() throws IOException {
    assertOpensWholeWith(Arrays.copyOf(whole, whole.length + 20));
  }

  @Test
  void soIsOneThatWasHalfWrittenDuringASync() throws IOException {
    byte[] torn = Arrays.copyOf(whole, whole.length + 10);
    System.arraycopy(whole, 0, torn, whole.length, 10);
    Files.write(manifest, torn);
    try (var syncedEnd = new SyncedEnd(folder)) {
      RocksFiles.vouchForManifest(folder, syncedEnd);
    }
    assertOpensWholeWith(torn);
  }

  /**
   * B2054. The power fails before a run has vouched for any record of its own. The short names put
   * the ends of sectors in every part of a record, and the long one spans two of its blocks.
   */
  @Test
  void soIsAnUnsyncedEndOfWhichAnySectorIsBlank(@TempDir Path cut) throws Exception {
    int synced;
    try (var options = new RocksOptions(StoreKind.TABLE);
        var families = ColumnFamilies.open(folder, options, "test")) {
      manifest = RocksFiles.currentManifest(folder, Files::newInputStream);
      synced = (int) Files.size(manifest);
      IntStream.range(0, 60).forEach(length -> families.expect("x".repeat(length + 1)));
      families.findOrMake("short");
      families.findOrMake("long".repeat(9_000));
      families.findOrMake("last");
    }
    copy(folder, cut);
    byte[] written = Files.readAllBytes(manifest);
    for (int at = synced - synced % SECTOR; at < written.length; at += SECTOR) {
      // These are all within the long name.
      if (at > 20 * SECTOR && at < 62 * SECTOR) {
        continue;
      }
      for (int end : List.of(Math.min(written.length, at + SECTOR), written.length)) {
        byte[] torn = written.clone();
        Arrays.fill(torn, Math.max(synced, at), end, (byte) 0);
        copy(cut, folder);
        assertOpensWholeWith(torn);
      }
    }
  }

  @Test
  void aFlippedBitBeyondTheSyncedEndCostsNothing(@TempDir Path cut) throws IOException {
    int synced = copyWithAnUnvouchedFlush(cut);
    Path flipped = RocksFiles.currentManifest(cut, Files::newInputStream);
    byte[] written = Files.readAllBytes(flipped);
    for (int at = synced; at < written.length; at += 3) {
      byte[] damaged = written.clone();
      damaged[at] ^= (byte) (1 << (at % Byte.SIZE));
      Files.write(flipped, damaged);

      RocksFiles.verifyBeforeOpening(cut);

      assertThat(flipped).hasBinaryContent(written);
    }
  }

  /** Nothing vouches for a compaction's record, but the files that it has replaced are gone. */
  @Test
  void theLossOfASyncedCompactionIsDamageAndCostsNoFile() throws Exception {
    long synced;
    try (var options = new RocksOptions(StoreKind.TABLE);
        var families = ColumnFamilies.open(folder, options, "test");
        var syncedEnd = new SyncedEnd(folder)) {
      families.database.put(families.find("sole"), options.writing, KEY.unwrap(), new byte[1]);
      families.flush(families.all());
      RocksFiles.vouchForManifest(folder, syncedEnd);
      manifest = RocksFiles.currentManifest(folder, Files::newInputStream);
      synced = Files.size(manifest);
      families.database.compactRange(families.find("sole"));
    }
    byte[] damaged = Files.readAllBytes(manifest);
    Arrays.fill(damaged, (int) synced, damaged.length, (byte) 0);
    Files.write(manifest, damaged);
    String[] tables = folder.toFile().list((_, name) -> name.endsWith(".sst"));

    assertThatThrownBy(() -> open().close()).isInstanceOf(DamagedDisk.class);

    assertThat(folder.toFile().list()).contains(tables);
    assertThat(folder.resolve(RocksFiles.TORN_MANIFEST)).hasBinaryContent(damaged);
  }

  /** A start writes all that it knows to a new manifest, and deletes the old one. */
  @Test
  void theManifestOfAStartIsVouchedForBeforeAnyFlush() throws IOException {
    open().close();
    manifest = RocksFiles.currentManifest(folder, Files::newInputStream);
    whole = Files.readAllBytes(manifest);

    anEndThatIsCutOffOrBlankIsDamageAndCostsNoFile();
  }

  @Test
  void nothingIsCutOffIfTheSyncedEndIsUnknown() throws IOException {
    Files.delete(folder.resolve(SyncedEnd.NAME));
    byte[] damaged = Arrays.copyOf(whole, 2 * SECTOR + whole.length);
    Arrays.fill(damaged, whole.length - 20, whole.length, (byte) 0);
    Files.write(manifest, damaged);

    assertThatThrownBy(() -> open().close()).isInstanceOf(DamagedDisk.class);
    assertThat(manifest).hasBinaryContent(damaged);
  }

  /** The flush is that of closing. Returns where its records begin. */
  private int copyWithAnUnvouchedFlush(Path to) throws IOException {
    long synced;
    try (DiskStore table = open()) {
      synced = Files.size(RocksFiles.currentManifest(folder, Files::newInputStream));
      table.disk("sole", _ -> {}).put(Bytes.of("later"), "unconfirmed");
    }
    copy(folder, to);
    return (int) synced;
  }

  private static void copy(Path from, Path to) throws IOException {
    for (String name : to.toFile().list()) {
      Files.delete(to.resolve(name));
    }
    for (String name : from.toFile().list()) {
      Files.copy(from.resolve(name), to.resolve(name));
    }
  }

  private void assertOpensWholeWith(byte[] bytes) throws IOException {
    Files.write(manifest, bytes);
    try (DiskStore table = open()) {
      assertThat(table.disk("sole", _ -> {}).get(KEY)).isEqualTo("confirmed");
    }
  }

  private DiskStore open() throws IOException {
    return StoreKind.ROCKS_DB.open(folder, Throwable::printStackTrace);
  }
}
