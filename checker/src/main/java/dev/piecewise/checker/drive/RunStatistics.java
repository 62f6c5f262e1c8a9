package dev.piecewise.checker.drive;

import dev.piecewise.checker.Violation;
import dev.piecewise.checker.trace.Trace;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;

/** Counts finished runs, audits some of them, and keeps the first that failed. Thread-safe. */
final class RunStatistics {
  /** It shares no factor with the number of strategies, so that each is audited. */
  private static final int RUNS_FOR_EACH_AUDIT = 61;

  private static final int FIRST_AUDITS = 4;

  record Failure(long run, Violation violation, List<ExecutionStep> steps) {}

  final LongAdder runs = new LongAdder();
  final LongAdder steps = new LongAdder();

  /** Some runs that were written down, for a second JVM to replay. */
  final List<Trace> sample = new CopyOnWriteArrayList<>();

  private final Set<String> volatileReads = ConcurrentHashMap.newKeySet();
  private final LibraryCheck libraryCheck;
  private volatile Failure failure;

  RunStatistics(LibraryCheck libraryCheck) {
    this.libraryCheck = libraryCheck;
  }

  /** Whether the run with this number must be written down, so that it can be compared. */
  static boolean isAudited(long run) {
    return run < FIRST_AUDITS || run % RUNS_FOR_EACH_AUDIT == 0;
  }

  void count(long run, Execution execution) {
    runs.increment();
    steps.add(execution.steps.size());
    Violation violation = execution.violation();
    if (violation != null) {
      keep(new Failure(run, violation, execution.steps));
    } else if (isAudited(run)) {
      libraryCheck.audit(execution);
      if (sample.size() < FIRST_AUDITS) {
        sample.add(new Trace(libraryCheck.check.name(), "", "", LibraryCheck.entriesOf(execution)));
      }
    }
    if (volatileReads.addAll(execution.volatileReads)) {
      LibraryCheck.requireNoneKept(execution, libraryCheck.repeat(execution.steps));
    }
  }

  private synchronized void keep(Failure found) {
    failure = failure == null || found.run < failure.run ? found : failure;
  }

  /** Null if there was none. */
  Failure failure() {
    return failure;
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%,d runs with %,d steps", runs.sum(), steps.sum());
  }
}
