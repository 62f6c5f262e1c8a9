package dev.piecewise.cli.bugs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Patch;
import dev.piecewise.cli.bugs.schedule.Performance;
import dev.piecewise.cli.bugs.schedule.Schedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CatalogueTest {
  private static final String SCHEDULE = ".schedule";

  static List<Patch> patches() throws IOException {
    return Bugs.all();
  }

  @ParameterizedTest
  @MethodSource("patches")
  @Execution(ExecutionMode.CONCURRENT)
  void everyPatchSaysWhatItIsAndCompilesAndIsProvenByItsSchedule(Patch patch, @TempDir Path folder)
      throws IOException, ReflectiveOperationException {
    assertThat(patch.field("Breaks")).isPresent();
    assertThat(patch.field("Source")).isPresent();
    assertThat(patch.tags()).isNotEmpty();
    assertThat(Bugs.plant(patch, folder).folder()).isNotEmptyDirectory();
    if (Files.exists(scheduleOf(patch))) {
      prove(Files.readString(scheduleOf(patch)), folder);
    }
  }

  private static void prove(String schedule, Path planted) throws ReflectiveOperationException {
    Performance sound = Performance.of(schedule);
    assertThat(sound.ending()).as(sound::told).isEqualTo(Schedule.CLEAN);
    Performance buggy = Performance.planted(schedule, planted);
    assertThat(buggy.ending()).as(buggy::told).startsWith(Schedule.brokenBy(schedule));
  }

  private static Path scheduleOf(Patch patch) {
    return patch.file().resolveSibling(patch.name() + SCHEDULE);
  }

  @Test
  void everyScheduleIsBesideItsPatch() throws IOException {
    try (Stream<Path> files = Files.walk(Bugs.root().resolve("bugs"))) {
      assertThat(files.filter(file -> file.toString().endsWith(SCHEDULE)))
          .isNotEmpty()
          .isSubsetOf(patches().stream().map(CatalogueTest::scheduleOf).toList());
    }
  }

  @Test
  void noTwoPatchesShareAName() throws IOException {
    assertThat(patches()).extracting(Patch::name).doesNotHaveDuplicates();
  }
}
