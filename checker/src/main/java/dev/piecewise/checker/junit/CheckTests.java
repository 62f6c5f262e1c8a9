package dev.piecewise.checker.junit;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Plan;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.agent.NondeterminismDetector;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.plan.AssumeGuaranteeRules;
import dev.piecewise.checker.plant.Patch;
import dev.piecewise.checker.plant.PlantedReplay;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.checker.visualize.TraceFrames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.DynamicTest;

/** Turns checks, plans and saved traces into ordinary JUnit tests. */
public final class CheckTests {
  private static final String REPLAY = "piecewise.replay";
  private static final String VIEW = "piecewise.view";

  private CheckTests() {}

  /**
   * A test for each plan, and for each check that is in a plan, prompt or not on request.
   * Inconclusive is a failure.
   *
   * <p>If the system property {@code piecewise.replay} names a trace, the only test is to run that
   * again. With {@code piecewise.view} it is to draw the trace, as a page beside it.
   */
  public static Stream<DynamicTest> of(Suite suite) {
    return of(suite, Options.standard().traces(Path.of("target", "traces")));
  }

  public static Stream<DynamicTest> of(Suite suite, Options options) {
    // The agent must see the initializers that this sets off.
    Map<String, Check> listed =
        NondeterminismDetector.watch(() -> Suite.byName(suite.checks())).value();
    String asked = System.getProperty(REPLAY, System.getProperty(VIEW));
    if (asked != null) {
      return Stream.of(
          DynamicTest.dynamicTest("the trace " + asked, () -> open(Path.of(asked), suite)));
    }
    List<Plan> plans = NondeterminismDetector.watch(suite::plans).value();
    var running = new LinkedHashMap<>(listed);
    running
        .values()
        .removeIf(check -> check.occasion() == Check.Occasion.ON_REQUEST && !check.isPrompt());
    plans.stream()
        .flatMap(plan -> plan.checks().stream())
        .forEach(
            check -> running.putIfAbsent(check.name(), listed.getOrDefault(check.name(), check)));
    List<Check> checks = List.copyOf(running.values());
    return Stream.concat(
        plans.stream()
            .map(
                plan -> DynamicTest.dynamicTest("plan " + plan.name(), () -> verify(plan, checks))),
        checks.stream()
            .map(
                check ->
                    DynamicTest.dynamicTest(
                        check.name(), () -> assertPasses(check, options.suite(suite.getClass())))));
  }

  private static void open(Path file, Suite suite) throws IOException {
    Trace trace = TraceFile.read(file);
    String name = trace.check();
    Check check = Drift.findIn(suite, name).orElse(null);
    Assertions.assertFalse(
        check == null && trace.suite().equals(suite.getClass().getName()),
        "the trace is of this suite, which no longer has the check " + name);
    Assumptions.assumeTrue(check != null, "this suite has no check " + name);
    if (System.getProperty(VIEW) != null) {
      Assertions.assertTrue(
          check.library().isEmpty(), "a library's run has no machines to draw: replay it");
      Path page = file.resolveSibling(file.getFileName() + ".html").toAbsolutePath();
      TraceFrames.of(check, file).draw(page);
      System.out.println("The page is " + page);
    }
    if (System.getProperty(REPLAY) != null) {
      Replay replay = check.replay(file);
      System.out.println(replay.report());
      Assertions.assertTrue(
          replay.holds(),
          replay.violation().map(Violation::headline).orElse("the run left the trace"));
    }
  }

  private static void verify(Plan plan, List<Check> running) {
    // This takes seconds, but it calls factories, which may never return.
    Assertions.assertTimeoutPreemptively(
        Duration.ofMinutes(5),
        () ->
            NondeterminismDetector.watch(() -> new AssumeGuaranteeRules(plan).verifyFor(running)));
  }

  public static Result assertPasses(Check check, Options options) {
    Result result = check.run(options.traces(options.traces().toAbsolutePath()));
    Assertions.assertTrue(
        result.verdict().passed(), () -> result.report("mvn test -D" + REPLAY + "="));
    return result;
  }

  /**
   * A test for each trace in a folder. Following it as far as possible must break nothing. If a
   * patch of the same name puts its bug back, it must still catch that. Without one it must still
   * be the same run, up to its last step. Fields that records have gained or lost do not count.
   */
  public static Stream<DynamicTest> staysFixed(Suite suite, Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(".trace")).sorted().toList().stream()
          .map(
              file ->
                  DynamicTest.dynamicTest(
                      file.getFileName().toString(), () -> assertFixed(suite, file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertFixed(Suite suite, Path file) throws IOException, InterruptedException {
    String name = TraceFile.read(file).check();
    Replay replay =
        Drift.findIn(suite, name)
            .orElseThrow(() -> new AssertionError("the suite has no check " + name))
            .replayStored(file);
    Assertions.assertTrue(replay.violation().isEmpty(), replay::report);
    Assertions.assertNotEquals(Replay.Outcome.UNDECIDED, replay.outcome(), replay::report);
    Optional<Patch> bug = PlantedReplay.patchOf(file);
    if (bug.isPresent()) {
      PlantedReplay planted = PlantedReplay.of(suite, file, bug.get());
      Assertions.assertTrue(
          planted.caught(),
          () -> planted.report() + "The trace no longer catches the bug of " + bug.get().file());
    } else {
      Assertions.assertTrue(
          replay.holds(),
          () ->
              replay.report()
                  + "\nPut a patch of the same name beside it, which puts the bug back.");
    }
  }
}
