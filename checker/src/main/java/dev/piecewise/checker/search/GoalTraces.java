package dev.piecewise.checker.search;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.DamagedTrace;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Search;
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
import dev.piecewise.checker.world.StepHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps a run to each goal of one check, from one search to the next. A short search cannot tell a
 * rare goal from one that an edit has made unreachable, but the run that last reached it can.
 */
public final class GoalTraces {
  /** How long after the search's time these runs may still be taken. */
  private static final Duration GRACE = Duration.ofSeconds(8);

  /** Ends the name of an empty file, for a goal that was reached by a run that cannot be kept. */
  private static final String NO_RUN = ".no-run";

  /** So many runs stand in for a last stage that the search did not get to. */
  private static final int RUNS_OF_LAST_STAGE = 4;

  private final CheckSession search;
  private final Check check;
  private final Options options;
  private final Coverage coverage;
  private final StaticState staticState;
  private final ResourceLimits resourceLimits;

  private final Path folder;

  /** Whether every kept run is replaced. To put a run into words costs as much as several runs. */
  private final boolean renewsAll;

  /** The runs of this search that have been put into words. */
  private final Map<String, Optional<Trace>> fresh = new HashMap<>();

  /** The goals that no kept run reaches. Null until those have been tried. */
  private volatile List<String> withoutRun;

  /** The goal at which the last stage begins. Null unless the search is staged. */
  private final String lastStart;

  /** The steps in which kept runs have reached their goals on this code. */
  private final Map<String, List<Step>> followed = new HashMap<>();

  private final List<GoalHint> hints = new CopyOnWriteArrayList<>();
  private boolean hasTriedLastStage;

  GoalTraces(CheckSession search, Path folderOfAll, boolean renewsAll) {
    this.renewsAll = renewsAll;
    this.search = search;
    lastStart =
        search.check.search() instanceof Search.Staged staged
            ? new Goals(search.check).nameOf(staged)
            : null;
    check = search.check;
    options = search.options;
    coverage = search.coverage;
    staticState = search.workerPool.staticState;
    resourceLimits =
        new ResourceLimits(
            options.time(options.time() == null ? null : options.time().plus(GRACE)));
    folder = folderOfAll.resolve(fileNameOf(check.name()));
  }

  /**
   * Takes the kept runs of the goals that the search has yet to reach, and goes on into a last
   * stage that has had no run, unless that was done.
   *
   * @throws Counterexample if one of them now ends in a violation
   */
  void replay() {
    if (withoutRun == null) {
      List<String> goals = new Goals(check).names();
      withoutRun =
          goals.stream()
              .filter(goal -> !coverage.hasEverReached(goal))
              .filter(goal -> !hasRunTo(goal))
              .toList();
    }
    runLastStage();
  }

  private boolean hasRunTo(String goal) {
    try {
      Trace trace = TraceFile.read(folder.resolve(fileNameOf(goal)));
      Optional<List<Step>> run =
          supervised(
              check,
              session -> GoalRun.stepsTo(session, goal, trace, hints::add),
              Optional.empty());
      run.ifPresent(steps -> followed.put(goal, steps));
      return run.isPresent();
    } catch (DamagedTrace _) {
      return false;
    }
  }

  /**
   * Makes a few runs of a last stage that has had none, if a run to its start is known.
   *
   * @throws Counterexample if one ends in a violation
   */
  void runLastStage() {
    if (lastStart == null || search.hasRunLastStage || hasTriedLastStage) {
      return;
    }
    List<Step> toStart = coverage.runsToGoals().getOrDefault(lastStart, followed.get(lastStart));
    if (toStart != null) {
      hasTriedLastStage = true;
      if (supervised(check, session -> finishesARun(session, toStart), false)) {
        search.hasRunLastStage = true;
      }
    }
  }

  private boolean finishesARun(CheckSession session, List<Step> toStart) {
    StepHistory start = StepHistory.EMPTY;
    for (Step step : toStart) {
      start = start.then(step);
    }
    Search last = ((Search.Staged) check.search()).then();
    Search deep = last.samples() ? last : Search.deep(last.bounds(), 1, Checker.SCOUTS_STEPS);
    new RandomSearch(session, (Search.Deep) deep, List.of(start), null, 0)
        .run(RUNS_OF_LAST_STAGE, RUNS_OF_LAST_STAGE);
    session.requireAllExplained();
    return session.hasRunLastStage;
  }

  /** Whether this is the start of a last stage without a run, and so does not count as reached. */
  boolean lacksRunFrom(String goal) {
    return goal.equals(lastStart) && !search.hasRunLastStage;
  }

  /** After {@link #replay}, the goals that no kept run reaches, nor this search. Thread-safe. */
  List<String> unreached() {
    List<String> tried = withoutRun;
    return tried == null
        ? List.of()
        : Stream.concat(
                tried.stream().filter(goal -> !coverage.hasEverReached(goal)),
                Stream.ofNullable(lastStart).filter(this::lacksRunFrom))
            .distinct()
            .toList();
  }

  /**
   * Where a search may go on from, to reach a goal that its kept run no longer does. In an earlier
   * stage any kept run will do, since it leads on to the next. Thread-safe.
   */
  Optional<RareStates.Way> hintFor(RandomSearch running, SplittableRandom random) {
    List<String> lacking = unreached();
    List<GoalHint> useful =
        lacking.isEmpty()
            ? List.of()
            : hints.stream()
                .filter(it -> it.isFor(running))
                .filter(it -> it.endOfStage() != null || lacking.contains(it.goal()))
                .toList();
    return useful.isEmpty() || random.nextBoolean()
        ? Optional.empty()
        : Optional.of(useful.get(random.nextInt(useful.size())).way());
  }

  /** Puts the runs found so far into words, so that little is left for {@link #keep}. */
  void prepare() {
    coverage
        .runsToGoals()
        .forEach(
            (goal, steps) -> {
              if (needsRun(goal)) {
                fresh.computeIfAbsent(goal, _ -> traceOf(goal, steps));
              }
            });
  }

  private boolean needsRun(String goal) {
    return renewsAll
        || (withoutRun != null && withoutRun.contains(goal))
        || !Files.exists(folder.resolve(fileNameOf(goal)));
  }

  private Optional<Trace> traceOf(String goal, List<Step> steps) {
    try {
      return supervised(
          check.withoutStepRules(),
          session -> GoalRun.traceOf(session, goal, steps),
          Optional.empty());
    } catch (Counterexample _) {
      return Optional.empty();
    }
  }

  /** Keeps the runs to the goals that this search has reached. */
  void keep() throws IOException {
    prepare();
    for (String goal : new Goals(check).names()) {
      Optional<Trace> run = fresh.getOrDefault(goal, Optional.empty());
      if (run.isPresent()) {
        TraceFile.replace(folder.resolve(fileNameOf(goal)), run.get());
      } else if (needsRun(goal) && coverage.hasEverReached(goal)) {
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

  private <T> T supervised(Check variant, Function<CheckSession, T> run, T ifItFails) {
    if (resourceLimits.isTimeUp()) {
      return ifItFails;
    }
    try (var workerPool = new WorkerPool(options, staticState)) {
      var session = new CheckSession(variant, options, workerPool, resourceLimits);
      return workerPool.supervise(() -> run.apply(session));
    } catch (ViolationFound | SearchInconclusive _) {
      return ifItFails;
    }
  }

  private static String fileNameOf(String name) {
    return "%.100s-%s"
        .formatted(name.replaceAll("[^\\w.-]", "_"), HexFormat.of().toHexDigits(name.hashCode()));
  }
}
