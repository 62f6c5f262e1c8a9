package dev.piecewise.store.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
  @TempDir Path folder;

  /** B488. A disk that fills while the manifest is written leaves its draft. */
  @Test
  void aBackupThatFailsAtItsManifestLeavesItsFolderToTheNext() throws IOException {
    try (var writer = BackupWriter.occupy(folder)) {
      var _ = writer.newSpool(List.of(0));
      Files.writeString(folder.resolve(BackupFolder.MANIFEST + ".draft"), "{");
    }

    assertThat(folder).isEmptyDirectory();
    BackupWriter.occupy(folder).close();
  }
}
