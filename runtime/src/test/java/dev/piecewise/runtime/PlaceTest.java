package dev.piecewise.runtime;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlaceTest {
  @TempDir Path folder;
  @TempDir Path backup;

  @Test
  void aFolderKeepsItsNumberAcrossStartsAndWhenItIsRenamed() throws IOException {
    Path data = Files.createDirectory(folder.resolve("data"));
    long number = Place.of(data);
    assertThat(Place.of(data)).isEqualTo(number);
    assertThat(Place.of(Files.move(data, folder.resolve("renamed")))).isEqualTo(number);
  }

  @Test
  void aCopyGetsANumberOfItsOwn() throws IOException {
    long number = Place.of(folder);
    copy(folder, backup);
    long copied = Place.of(backup);
    assertThat(copied).isNotEqualTo(number).isEqualTo(Place.of(backup));
  }

  @Test
  void soDoesAFolderThatABackupIsCopiedOver() throws IOException {
    long number = Place.of(folder);
    copy(folder, backup);
    Place.of(folder);
    copy(backup, folder);
    assertThat(Place.of(folder)).isNotEqualTo(number);
  }

  @Test
  void suchAMixtureIsRefusedButAPlainCopyIsNot() throws IOException {
    Place.of(folder);
    copy(folder, backup);
    Place.of(folder);
    copy(backup, folder);

    Place.requireUnmixed(backup);
    assertThatThrownBy(() -> Place.requireUnmixed(folder))
        .isInstanceOf(StartRefused.class)
        .hasMessageContaining("copied over");
  }

  @Test
  void soAreTwoBackupsInOneFolder(@TempDir Path restored) throws IOException {
    for (int day = 0; day < 2; day++) {
      Place.of(folder);
      copy(folder, restored);
    }

    assertThatThrownBy(() -> Place.requireUnmixed(restored)).isInstanceOf(StartRefused.class);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (var files = Files.list(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(file.getFileName()), COPY_ATTRIBUTES);
      }
    }
  }
}
