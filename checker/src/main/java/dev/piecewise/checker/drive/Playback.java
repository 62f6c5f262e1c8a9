package dev.piecewise.checker.drive;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.Options;
import dev.piecewise.checker.Replay;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.Counterexample;
import dev.piecewise.checker.step.Crew;
import dev.piecewise.checker.step.GaveUp;
import dev.piecewise.checker.trace.Retelling;
import dev.piecewise.checker.trace.Trace;
import java.util.List;

/** For the checker's own use: runs a library's trace again, finding each step by its name. */
public final class Playback {
  private Playback() {}

  /** Follows the trace as far as it can, and then once more to see that the run repeats. */
  public static Replay replay(Check check, Trace trace, Options options) {
    var subject = new Subject(check);
    var retelling = new Retelling(trace);
    try (var crew = new Crew(options)) {
      Violation violation = crew.supervise(() -> follow(subject, trace, retelling));
      return violation == null ? retelling.held() : retelling.violated(violation);
    } catch (Counterexample hang) {
      return retelling.violated(hang.violation);
    } catch (GaveUp gaveUp) {
      return retelling.undecided(gaveUp.getMessage());
    } catch (OutOfMemoryError _) {
      return trace.headline().equals(subject.overflows.violation().headline())
          ? retelling.violated(subject.overflows.violation())
          : retelling.undecided(Allowance.OUT_OF_MEMORY);
    }
  }

  private static Violation follow(Subject subject, Trace trace, Retelling retelling) {
    var execution = new Execution(subject, true);
    for (Trace.Entry entry : trace.entries()) {
      if (execution.violation() != null) {
        break;
      }
      List<Move> possible = execution.possible();
      Move move =
          possible.stream()
              .filter(each -> entry.input().startsWith(execution.textOf(each)))
              .filter(each -> entry.input().equals(execution.nameOf(each)))
              .findFirst()
              .orElse(null);
      if (move == null) {
        retelling.impossible(entry, possible.stream().map(execution::textOf).toList());
      } else {
        retelling.begin(entry);
        execution.take(move, entry.choices());
        retelling.compare(entry, execution.steps.getLast().entry());
      }
    }
    subject.audit(execution);
    return execution.violation();
  }
}
