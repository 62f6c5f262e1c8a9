package dev.piecewise.cli.check;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Suite;
import dev.piecewise.checker.conform.ValidationInconclusive;
import dev.piecewise.checker.conform.ViolationExcerpt;
import dev.piecewise.checker.drift.Drift;
import dev.piecewise.checker.search.TraceUpdater;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.proof.conform.StoreRecording;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a trace again. */
@Command(
    name = "replay",
    description = {
      "Re-runs a trace step for step, and exits with 1 if the violation recurs.",
      "If the code has changed, says at which step the run diverges. One that leaves the trace and"
          + " breaks nothing is inconclusive. For a check from your own project, put its classes in"
          + " PIECEWISE_CLASSPATH."
    })
public final class ReplayCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TRACE")
  private Path file;

  @Option(
      names = "--update",
      description =
          "If the violation can still be reached along the trace, though messages or steps have"
              + " changed, first rewrite the file so that it replays exactly.")
  private boolean update;

  @Override
  public Integer call() throws IOException {
    try {
      if (Files.isRegularFile(file) && ViolationExcerpt.isOne(file)) {
        if (update) {
          throw new Exit(
              Exit.BAD_INPUT, "--update is for traces, and this is a recording's excerpt.");
        }
        ViolationExcerpt.Replayed replayed = ViolationExcerpt.replay(file, packagesOfModels());
        System.out.println(replayed.report());
        return replayed.violation().isPresent() ? Exit.FAILED : Exit.HELD;
      }
      Trace trace = TraceFile.read(file);
      Check check = checkOf(trace);
      if (update) {
        update(check, trace);
      }
      Replay replay = check.replay(file);
      System.out.println(replay.report());
      return replay.violation().isPresent()
          ? Exit.FAILED
          : replay.holds() ? Exit.HELD : Exit.INCONCLUSIVE;
    } catch (DamagedTrace damaged) {
      throw new Exit(Exit.BAD_INPUT, damaged.getMessage());
    } catch (ValidationInconclusive validationInconclusive) {
      throw new Exit(
          Exit.INCONCLUSIVE,
          "the excerpt cannot be judged: " + validationInconclusive.getMessage());
    }
  }

  private void update(Check check, Trace trace) throws IOException {
    if (check.library().isPresent()) {
      throw new Exit(
          Exit.BAD_INPUT,
          "--update is for traces of machines. Run a library's check again instead.");
    }
    Path folder = Files.createTempDirectory(file.toAbsolutePath().getParent(), ".update");
    try {
      Options options =
          Options.standard().traces(folder).suite(suiteOf(trace).map(Suite::getClass).orElse(null));
      Optional<Path> updated = TraceUpdater.update(check, trace, options);
      if (updated.isPresent()) {
        Files.move(updated.get(), file, StandardCopyOption.ATOMIC_MOVE);
      }
      System.err.println(
          updated.isPresent()
              ? "The trace is up to date now."
              : "The trace does not lead to its violation any more, so it stays as it was.");
    } finally {
      Files.delete(folder);
    }
  }

  /** A system of your own is known by its suite. */
  private static List<String> packagesOfModels() {
    Stream<String> ofSuites = Suite.all().stream().map(it -> it.getClass().getPackageName());
    return Stream.concat(StoreRecording.PACKAGES.stream(), ofSuites).toList();
  }

  /** Ends the verb if no suite has it. */
  public static Check checkOf(Trace trace) {
    List<Suite> suites = Stream.concat(suiteOf(trace).stream(), Suite.all().stream()).toList();
    return Drift.find(trace.check(), suites)
        .orElseThrow(
            () ->
                new Exit(
                    Exit.BAD_INPUT,
                    "the trace is of the check "
                        + trace.check()
                        + ", which no suite here has. Put its classes in PIECEWISE_CLASSPATH."));
  }

  /**
   * The suite that the trace names need not be listed as a service, as a JUnit test's seldom is.
   */
  private static Optional<Suite> suiteOf(Trace trace) {
    try {
      var constructor =
          Class.forName(trace.suite(), false, Suite.class.getClassLoader())
              .asSubclass(Suite.class)
              .getDeclaredConstructor();
      constructor.setAccessible(true);
      return Optional.of(constructor.newInstance());
    } catch (ReflectiveOperationException | ClassCastException _) {
      return Optional.empty();
    }
  }
}
