package dev.piecewise.cli.bugs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.plant.Patch;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
  private static final String TRACE = ".trace";

  static List<Path> traces() throws IOException {
    try (Stream<Path> files = Files.walk(Bugs.root().resolve("store"), 3)) {
      return files
          .filter(file -> file.getParent().endsWith("traces") && file.toString().endsWith(TRACE))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("traces")
  @Execution(ExecutionMode.CONCURRENT)
  void everyCommittedTraceStillCatchesItsBug(Path trace, @TempDir Path folder)
      throws IOException, InterruptedException {
    String name = trace.getFileName().toString().replace(TRACE, "");
    Path beside = trace.resolveSibling(name + ".patch");
    Patch patch = Files.exists(beside) ? Patch.read(beside) : Bugs.named(name);
    Process replay =
        Bugs.verb(Bugs.plant(patch, folder), List.of("replay", trace.toString()))
            .redirectErrorStream(true)
            .start();
    String report = new String(replay.getInputStream().readAllBytes(), UTF_8);

    assertThat(replay.waitFor()).as(report).isEqualTo(Exit.FAILED);
    assertThat(report).contains(TraceFile.read(trace).headline());
  }
}
