package dev.piecewise.cli.bugs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Patch;
import dev.piecewise.checker.plant.PlantedReplay;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A trace whose steps are no longer possible passes, whatever the code does. So each one's bug is
 * put back, from the patch of the same name beside it or in the catalogue, and it has to show.
 */
class OldBugsTest {
  static List<Path> traces() throws IOException {
    return Bugs.traces();
  }

  @ParameterizedTest
  @MethodSource("traces")
  @Execution(ExecutionMode.CONCURRENT)
  void everyCommittedTraceStillCatchesItsBug(Path trace, @TempDir Path folder)
      throws IOException, InterruptedException {
    Patch patch = PlantedReplay.patchOf(trace).orElseThrow();
    Path copy = Files.copy(trace, folder.resolve("copy.trace"));
    Process replay =
        Bugs.verb(Bugs.plant(patch, folder), List.of("replay", "--update", copy.toString()))
            .redirectErrorStream(true)
            .start();
    String report = new String(replay.getInputStream().readAllBytes(), UTF_8);

    assertThat(replay.waitFor()).as(report).isEqualTo(Exit.FAILED);
    assertThat(report).contains("The violation recurs.", TraceFile.read(trace).headline());
  }
}
