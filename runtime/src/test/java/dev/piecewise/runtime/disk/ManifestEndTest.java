package dev.piecewise.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.machine.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B377: the last record of RocksDB's manifest names the only file with a row that was synced. */
class ManifestEndTest {
  private static final Bytes KEY = Bytes.of("key");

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
