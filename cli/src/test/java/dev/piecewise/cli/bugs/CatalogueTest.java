package dev.piecewise.cli.bugs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Patch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogueTest {
  static List<Patch> patches() throws IOException {
    return Bugs.all();
  }

  @ParameterizedTest
  @MethodSource("patches")
  void everyPatchSaysWhatItIsAndStillAppliesAndCompiles(Patch patch, @TempDir Path folder)
      throws IOException {
    assertThat(patch.field("Breaks")).isPresent();
    assertThat(patch.field("Source")).isPresent();
    assertThat(patch.tags()).isNotEmpty();
    assertThat(Bugs.plant(patch, folder).folder()).isNotEmptyDirectory();
  }

  @Test
  void noTwoPatchesShareAName() throws IOException {
    assertThat(patches()).extracting(Patch::name).doesNotHaveDuplicates();
  }
}
