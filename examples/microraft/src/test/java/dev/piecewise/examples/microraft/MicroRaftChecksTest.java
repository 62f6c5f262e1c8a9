package dev.piecewise.examples.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.junit.CheckTests;
import dev.piecewise.checker.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MicroRaftChecksTest {
  private static final Options OPTIONS = Options.standard().traces(Path.of("target", "traces"));

  private static Check check(String name) {
    return new MicroRaftChecks().find(name).orElseThrow();
  }

  @Test
  void theSearchFindsThePublishedStaleRead() {
    Result result = check("microraft.0.5.guarded.three-and-learner").run(OPTIONS);
    assertThat(result.violation().map(Violation::kind)).contains(Violation.Kind.REFINEMENT);
    assertThat(TraceFile.read(result.trace().orElseThrow()).entries().getLast().input())
        .as("the learner's answer lets the read out")
        .contains("gets from node 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0.7.guarded.three-and-learner", "0.7.guarded.snapshots", "0.5.guarded.five"})
  void withoutTheLearnerOrWithTheFixAShortSearchFindsNothing(String name) {
    Check check = check("microraft." + name);
    var whole = (Search.Deep) check.search();
    Search part = new Search.Deep(whole.bounds(), 1_000, whole.stepsEach(), whole.strategies());
    CheckTests.assertPasses(check.search(part), OPTIONS);
  }

  static List<Path> traces() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("traces"))) {
      return files.sorted().toList();
    }
  }

  /** Another JVM wrote these. */
  @ParameterizedTest
  @MethodSource("traces")
  void whatWasFoundRecursStepForStep(Path trace) {
    Replay replay = check(TraceFile.read(trace).check()).replay(trace);
    assertThat(replay.outcome()).as(replay.report()).isEqualTo(Replay.Outcome.RECURRED);
  }
}
