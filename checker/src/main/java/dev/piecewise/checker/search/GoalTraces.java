package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.Goals;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.StaticState;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.ViolationFound;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Keeps a run to each goal of one check, from one search to the next. A short search cannot tell a
 * rare goal from one that an edit has made unreachable, but the run that last reached it can.
 */
public final class GoalTraces {
  /** How long after the search's time these runs may still be taken. */
  private static final Duration GRACE = Duration.ofSeconds(8);

  /** Ends the name of an empty file, for a goal that was reached by a run that cannot be kept. */
  private static final String NO_RUN = ".no-run";

  private final Check check;
  private final Options options;
  private final Coverage coverage;
  private final StaticState staticState;
  private final ResourceLimits resourceLimits;
  private final Path folder;

  /** The runs of this search that have been put into words. */
  private final Map<String, Optional<Trace>> fresh = new HashMap<>();

  /** The goals whose kept runs no longer reach them. Null until those have been tried. */
  private volatile List<String> broken;

  GoalTraces(CheckSession search, Path folderOfAll) {
    check = search.check.withoutStepRules();
    options = search.options;
    coverage = search.coverage;
    staticState = search.workerPool.staticState;
    resourceLimits =
        new ResourceLimits(
            options.time(options.time() == null ? null : options.time().plus(GRACE)));
    folder = folderOfAll.resolve(fileNameOf(check.name()));
  }

  /**
   * Takes the kept runs of the goals that the search has yet to reach, unless that was done.
   *
   * @throws Counterexample if one of them now ends in a violation
   */
  void replay() {
    if (broken == null) {
      List<String> goals = new Goals(check).names();
      broken =
          goals.stream()
              .filter(goal -> !coverage.hasEverReached(goal) && Files.exists(fileOf(goal)))
              .filter(goal -> !isReachedByKeptRun(goal))
              .toList();
    }
  }

  private boolean isReachedByKeptRun(String goal) {
    try {
      Trace trace = TraceFile.read(fileOf(goal));
      return supervised(session -> GoalRun.reaches(session, goal, trace), false);
    } catch (DamagedTrace _) {
      return false;
    }
  }

  /** The goals that an earlier search reached, and neither its run nor this search. Thread-safe. */
  List<String> lost() {
    List<String> tried = broken;
    return tried == null
        ? List.of()
        : tried.stream().filter(goal -> !coverage.hasEverReached(goal)).toList();
  }

  /** Puts the runs found so far into words, so that little is left for {@link #keep}. */
  void prepare() {
    coverage
        .runsToGoals()
        .forEach((goal, steps) -> fresh.computeIfAbsent(goal, _ -> traceOf(goal, steps)));
  }

  private Optional<Trace> traceOf(String goal, List<Step> steps) {
    try {
      return supervised(session -> GoalRun.traceOf(session, goal, steps), Optional.empty());
    } catch (Counterexample _) {
      return Optional.empty();
    }
  }

  /** Replaces the kept runs of the goals that this search has reached. */
  void keep() throws IOException {
    prepare();
    for (String goal : new Goals(check).names()) {
      Optional<Trace> run = fresh.getOrDefault(goal, Optional.empty());
      if (run.isPresent()) {
        TraceFile.replace(fileOf(goal), run.get());
      } else if (coverage.hasEverReached(goal)) {
        Files.writeString(Files.createDirectories(folder).resolve(fileNameOf(goal) + NO_RUN), "");
      }
    }
  }

  /** Whether a check has a goal that no search is known to have reached, by a folder's files. */
  public static boolean areMissing(Check check, Path folderOfAll) {
    Path folder = folderOfAll.resolve(fileNameOf(check.name()));
    return check.library().isEmpty()
        && !new Goals(check)
            .names().stream()
                .map(GoalTraces::fileNameOf)
                .allMatch(
                    name ->
                        Files.exists(folder.resolve(name))
                            || Files.exists(folder.resolve(name + NO_RUN)));
  }

  private <T> T supervised(Function<CheckSession, T> run, T ifItFails) {
    if (resourceLimits.isTimeUp()) {
      return ifItFails;
    }
    try (var workerPool = new WorkerPool(options, staticState)) {
      var session = new CheckSession(check, options, workerPool, resourceLimits);
      return workerPool.supervise(() -> run.apply(session));
    } catch (ViolationFound | SearchInconclusive _) {
      return ifItFails;
    }
  }

  private Path fileOf(String goal) {
    return folder.resolve(fileNameOf(goal));
  }

  private static String fileNameOf(String name) {
    return "%.100s-%s"
        .formatted(name.replaceAll("[^\\w.-]", "_"), HexFormat.of().toHexDigits(name.hashCode()));
  }
}
