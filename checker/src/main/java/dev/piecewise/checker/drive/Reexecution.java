package dev.piecewise.checker.drive;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Result;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Verdict;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.step.Program;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.Turns;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.checker.trace.TraceFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** For the checker's own use: runs one check of a library, and says how far it got. */
public final class Reexecution {
  private final Check check;
  private final Options options;
  private final Turns.Share share;
  private final Runnable onViolation;
  private final Subject subject;
  private final Allowance allowance;
  private final Tally tally;

  /** By the class of a driver, which is known only once one has been made. */
  private final Map<Class<?>, Program> programs = new ConcurrentHashMap<>();

  /**
   * Starts the clock.
   *
   * @param share null unless it shares its time with other checks
   * @param onViolation runs before a trace is shortened
   */
  public Reexecution(Check check, Options options, Turns.Share share, Runnable onViolation) {
    this.check = check;
    this.options = options;
    this.share = share;
    this.onViolation = onViolation;
    subject = new Subject(check);
    allowance = new Allowance(options, share);
    tally = new Tally(subject);
    subject.onDriver = driver -> programs.computeIfAbsent(driver.getClass(), this::beginReading);
  }

  private Program beginReading(Class<?> driver) {
    var program = Program.ofLibrary(driver, subject.library.driver().getClass(), options.suite());
    program.isReadBefore(() -> true);
    return program;
  }

  private void requireDeterministic(BooleanSupplier timeUp) {
    programs.values().forEach(each -> each.requireDeterministic(check.name(), timeUp));
  }

  /** Searches, and writes a trace if it finds a violation. */
  public Result run() {
    try (var crew = new Crew(options)) {
      try {
        crew.supervise(
            () -> search(crew),
            () -> options.progress().accept(check.name() + ": " + tally),
            allowance::isTimeUp);
      } catch (OutOfMemoryError _) {
        return crew.supervise(this::overflowed);
      }
      if (tally.failure() == null) {
        requireDeterministic(allowance::isTimeUp);
        return held();
      }
      onViolation.run();
      Result violated = crew.supervise(() -> violated(tally.failure()));
      requireDeterministic(() -> false);
      return violated;
    } catch (OutOfMemoryError _) {
      return result(Verdict.INCONCLUSIVE, Allowance.OUT_OF_MEMORY + ", after " + tally, null, null);
    } catch (Counterexample hang) {
      onViolation.run();
      return hung(hang.violation, subject.hangingSteps());
    } catch (GaveUp gaveUp) {
      return result(Verdict.INCONCLUSIVE, gaveUp.getMessage() + ", after " + tally, null, null);
    }
  }

  private Tally search(Crew crew) {
    if (check.search() instanceof Search.Deep deep) {
      new Sampler(subject, deep, options, allowance, tally).run(crew);
    } else {
      new Enumerator(subject, allowance, tally).run();
    }
    return tally;
  }

  private Result held() {
    boolean samples = check.search().samples();
    String covered =
        (samples ? "" : "all ") + tally + " within " + check.describe(check.search().bounds());
    List<String> missing = subject.coverage.missing();
    String names = String.join(", ", missing);
    if (tally.runs.sum() == 0) {
      return result(Verdict.INCONCLUSIVE, "ran out of time before its first run", null, null);
    } else if (missing.isEmpty()) {
      return result(samples ? Verdict.SAMPLED : Verdict.EXHAUSTED, covered, null, null);
    } else if (samples && allowance.isTimed()) {
      return result(
          Verdict.INCONCLUSIVE, covered + "; ran out of time before reaching " + names, null, null);
    }
    return result(
        Verdict.INCONCLUSIVE, covered + "; " + GaveUp.unreached(missing).getMessage(), null, null);
  }

  private Result overflowed() {
    List<Trace.Entry> entries =
        subject.overflows.confirm().orElseThrow(() -> new GaveUp(Allowance.OUT_OF_MEMORY));
    onViolation.run();
    Violation violation = subject.overflows.violation();
    return result(Verdict.VIOLATED, "after " + tally, violation, write(violation, entries));
  }

  private Result violated(Tally.Failure failure) {
    String headline = failure.violation().headline();
    Execution shown = subject.repeat(failure.steps());
    // Code that is not deterministic explains any other symptom.
    Subject.requireEnd(headline, shown);
    shown = subject.repeat(new Trimmer(subject, shown).shorten().steps);
    Subject.requireEnd(headline, shown);
    subject.audit(shown);
    Violation violation = shown.violation();
    String summary =
        "in run %d, after %s; its %d steps were shortened to %d"
            .formatted(failure.run() + 1, tally, failure.steps().size(), shown.steps.size());
    return result(Verdict.VIOLATED, summary, violation, write(violation, Subject.entriesOf(shown)));
  }

  /** The last step is named and not taken. */
  private Result hung(Violation violation, List<Taken> steps) {
    Execution before = subject.repeat(steps.subList(0, steps.size() - 1));
    List<Trace.Entry> entries = Subject.entriesOf(before);
    Move last = Subject.counterpart(steps.getLast(), before);
    if (last != null) {
      entries.add(
          new Trace.Entry(before.nameOf(last), steps.getLast().choices(), Step.WHOLE, List.of()));
    }
    return result(Verdict.VIOLATED, "after " + tally, violation, write(violation, entries));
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
        tally.runs.sum(),
        tally.steps.sum(),
        share == null ? allowance.elapsedSeconds() : share.usedSeconds(),
        subject.coverage.cutBy(),
        summary,
        Optional.ofNullable(violation),
        Optional.ofNullable(trace));
  }
}
