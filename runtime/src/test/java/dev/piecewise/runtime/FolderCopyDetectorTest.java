package dev.piecewise.runtime;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderCopyDetectorTest {
  @TempDir Path folder;
  @TempDir Path backup;

  @Test
  void aFolderKeepsItsNumberAcrossStartsAndWhenItIsRenamed() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    long number = FolderCopyDetector.of(data);
    assertThat(FolderCopyDetector.of(data)).isEqualTo(number);
    assertThat(FolderCopyDetector.of(Files.move(data, folder.resolve("renamed"))))
        .isEqualTo(number);
  }

  @Test
  void aCopyGetsANumberOfItsOwn() throws IOException {
    long number = FolderCopyDetector.of(folder);
    copy(folder, backup);
    long copied = FolderCopyDetector.of(backup);
    assertThat(copied).isNotEqualTo(number).isEqualTo(FolderCopyDetector.of(backup));
  }

  @Test
  void soDoesAFolderThatABackupIsCopiedOver() throws IOException {
    long number = FolderCopyDetector.of(folder);
    copy(folder, backup);
    FolderCopyDetector.of(folder);
    copy(backup, folder);
    assertThat(FolderCopyDetector.of(folder)).isNotEqualTo(number);
  }

  @Test
  void suchAMixtureIsRefusedButAPlainCopyIsNot() throws IOException {
    FolderCopyDetector.of(folder);
    copy(folder, backup);
    FolderCopyDetector.of(folder);
    copy(backup, folder);

    FolderCopyDetector.requireUnmixed(backup);
    assertThatThrownBy(() -> FolderCopyDetector.requireUnmixed(folder))
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("copied over");
  }

  @Test
  void soAreTwoBackupsInOneFolder(@TempDir Path restored) throws IOException {
    for (int day = 0; day < 2; day++) {
      FolderCopyDetector.of(folder);
      copy(folder, restored);
    }

    assertThatThrownBy(() -> FolderCopyDetector.requireUnmixed(restored))
        .isInstanceOf(StartRefused.class);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (var files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()), COPY_ATTRIBUTES);
      }
    }
  }
}
