package dev.piecewise.checker.drive;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.WorkerPool;
import dev.piecewise.checker.trace.ReplayComparison;
import dev.piecewise.checker.trace.StepMatching;
import dev.piecewise.checker.trace.Trace;
import java.util.List;

/** For the checker's own use: runs a library's trace again, finding each step by its name. */
public final class LibraryReplayer {
  private LibraryReplayer() {}

  /** Follows the trace as far as it can, and then once more to see that the run repeats. */
  public static Replay replay(Check check, Trace trace, Options options) {
    var libraryCheck = new LibraryCheck(check);
    var replayComparison = new ReplayComparison(trace, StepMatching.EXACT);
    try (var workerPool = new WorkerPool(options)) {
      Violation violation =
          workerPool.supervise(() -> follow(libraryCheck, trace, replayComparison));
      return violation == null ? replayComparison.held() : replayComparison.violated(violation);
    } catch (Counterexample hang) {
      return replayComparison.violated(hang.violation);
    } catch (SearchInconclusive searchInconclusive) {
      return replayComparison.undecided(searchInconclusive.getMessage());
    } catch (OutOfMemoryError _) {
      return trace.headline().equals(libraryCheck.outOfMemoryTriage.violation().headline())
          ? replayComparison.violated(libraryCheck.outOfMemoryTriage.violation())
          : replayComparison.undecided(ResourceLimits.OUT_OF_MEMORY);
    }
  }

  private static Violation follow(
      LibraryCheck libraryCheck, Trace trace, ReplayComparison replayComparison) {
    var execution = new Execution(libraryCheck, true);
    for (Trace.Entry entry : trace.entries()) {
      if (execution.violation() != null) {
        break;
      }
      List<LibraryAction> possible = execution.possible();
      LibraryAction libraryAction =
          possible.stream()
              .filter(each -> entry.input().startsWith(execution.textOf(each)))
              .filter(each -> entry.input().equals(execution.nameOf(each)))
              .findFirst()
              .orElse(null);
      if (libraryAction == null) {
        replayComparison.impossible(entry, possible.stream().map(execution::textOf).toList());
      } else {
        replayComparison.begin(entry);
        execution.take(libraryAction, entry.choices());
        replayComparison.compare(entry, execution.steps.getLast().entry());
      }
    }
    libraryCheck.audit(execution);
    return execution.violation();
  }
}
