package dev.piecewise.checker.drive;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.CpuScheduler;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** For the checker's own use: runs one check of a library, and says how far it got. */
public final class StatelessChecker {
  private final Check check;
  private final Options options;
  private final CpuScheduler.Share share;
  private final Runnable onViolation;
  private final LibraryCheck libraryCheck;
  private final ResourceLimits resourceLimits;
  private final RunStatistics runStatistics;

  /**
   * Starts the clock.
   *
   * @param share null unless it shares its time with other checks
   * @param onViolation runs before a trace is shortened
   */
  public StatelessChecker(
      Check check, Options options, CpuScheduler.Share share, Runnable onViolation) {
    this.check = check;
    this.options = options;
    this.share = share;
    this.onViolation = onViolation;
    libraryCheck = new LibraryCheck(check);
    resourceLimits = new ResourceLimits(options, share);
    runStatistics = new RunStatistics(libraryCheck);
  }

  /** Some of the runs that it has made so far. */
  public List<Trace> sample() {
    return List.copyOf(runStatistics.sample);
  }

  /** Searches, and writes a trace if it finds a violation. */
  public Result run(Runnable eachSecond) {
    try (var workerPool = new WorkerPool(options)) {
      try {
        workerPool.supervise(
            () -> search(workerPool),
            () -> {
              options.progress().accept(check.name() + ": " + runStatistics);
              eachSecond.run();
            },
            resourceLimits::isTimeUp);
      } catch (OutOfMemoryError _) {
        return workerPool.supervise(this::overflowed);
      }
      if (runStatistics.failure() == null) {
        Result held = held();
        return workerPool.staticState.unwatchedCode().map(held::doubted).orElse(held);
      }
      onViolation.run();
      return workerPool.supervise(() -> violated(runStatistics.failure()));
    } catch (OutOfMemoryError _) {
      return result(
          Verdict.INCONCLUSIVE,
          ResourceLimits.OUT_OF_MEMORY + ", after " + runStatistics,
          null,
          null);
    } catch (Counterexample hang) {
      onViolation.run();
      return hung(hang.violation, libraryCheck.hangingSteps());
    } catch (SearchInconclusive searchInconclusive) {
      return result(
          Verdict.INCONCLUSIVE,
          searchInconclusive.getMessage() + ", after " + runStatistics,
          null,
          null);
    }
  }

  private RunStatistics search(WorkerPool workerPool) {
    if (check.search() instanceof Search.Deep deep) {
      new RandomExplorer(libraryCheck, deep, options, resourceLimits, runStatistics)
          .run(workerPool);
    } else {
      new ExhaustiveExplorer(libraryCheck, resourceLimits, runStatistics).run();
    }
    return runStatistics;
  }

  private Result held() {
    boolean samples = check.search().samples();
    String covered =
        (samples ? "" : "all ")
            + runStatistics
            + " within "
            + check.describe(check.search().bounds());
    List<String> missing = libraryCheck.coverage.missing();
    String names = String.join(", ", missing);
    if (runStatistics.runs.sum() == 0) {
      return result(Verdict.INCONCLUSIVE, "ran out of time before its first run", null, null);
    } else if (missing.isEmpty()) {
      return result(samples ? Verdict.SAMPLED : Verdict.EXHAUSTED, covered, null, null);
    } else if (samples && resourceLimits.isTimed()) {
      return result(
          Verdict.INCONCLUSIVE, covered + "; ran out of time before reaching " + names, null, null);
    }
    return result(
        Verdict.INCONCLUSIVE,
        covered + "; " + SearchInconclusive.unreached(missing).getMessage(),
        null,
        null);
  }

  private Result overflowed() {
    List<Trace.Entry> entries =
        libraryCheck
            .outOfMemoryTriage
            .confirm()
            .orElseThrow(() -> new SearchInconclusive(ResourceLimits.OUT_OF_MEMORY));
    onViolation.run();
    Violation violation = libraryCheck.outOfMemoryTriage.violation();
    return result(Verdict.VIOLATED, "after " + runStatistics, violation, write(violation, entries));
  }

  private Result violated(RunStatistics.Failure failure) {
    String headline = failure.violation().headline();
    Execution shown = libraryCheck.repeat(failure.steps());
    // Code that is not deterministic explains any other symptom.
    LibraryCheck.requireEnd(headline, shown);
    shown =
        libraryCheck.repeat(
            new ExecutionShrinker(libraryCheck, shown, this::isPastItsTime).shorten().steps);
    LibraryCheck.requireEnd(headline, shown);
    libraryCheck.audit(shown);
    Violation violation = shown.violation();
    String summary =
        "in run %d, after %s; its %d steps were shortened to %d"
            .formatted(
                failure.run() + 1, runStatistics, failure.steps().size(), shown.steps.size());
    return result(
        Verdict.VIOLATED, summary, violation, write(violation, LibraryCheck.entriesOf(shown)));
  }

  /** Its own find calls all searches off, which is no reason to leave a trace long. */
  private boolean isPastItsTime() {
    return options.time() != null
        && resourceLimits.elapsedSeconds() > options.time().toMillis() / 1e3;
  }

  /** The last step is named and not taken. */
  private Result hung(Violation violation, List<ExecutionStep> steps) {
    Execution before = libraryCheck.repeat(steps.subList(0, steps.size() - 1));
    List<Trace.Entry> entries = LibraryCheck.entriesOf(before);
    LibraryAction last = LibraryCheck.counterpart(steps.getLast(), before);
    if (last != null) {
      entries.add(
          new Trace.Entry(before.nameOf(last), steps.getLast().choices(), Step.WHOLE, List.of()));
    }
    return result(Verdict.VIOLATED, "after " + runStatistics, violation, write(violation, entries));
  }

  private Path write(Violation violation, List<Trace.Entry> entries) {
    String suite = options.suite() == null ? "" : options.suite().getName();
    return TraceFile.write(
        new Trace(check.name(), suite, violation.headline(), entries), violation, options.traces());
  }

  private Result result(Verdict verdict, String summary, Violation violation, Path trace) {
    return new Result(
        check,
        verdict,
        0,
        0,
        runStatistics.runs.sum(),
        runStatistics.steps.sum(),
        share == null ? resourceLimits.elapsedSeconds() : share.usedSeconds(),
        libraryCheck.coverage.cutBy(),
        summary,
        Optional.ofNullable(violation),
        Optional.ofNullable(trace));
  }
}
