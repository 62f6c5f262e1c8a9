package dev.piecewise.checker.drive;

import dev.piecewise.checker.Bounds;
import dev.piecewise.checker.Bounds.Limit;
import dev.piecewise.checker.Check;
import dev.piecewise.checker.CompositionError;
import dev.piecewise.checker.Faults;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.Violation;
import dev.piecewise.checker.step.Coverage;
import dev.piecewise.checker.step.SearchInconclusive;
import dev.piecewise.checker.step.Step;
import dev.piecewise.checker.step.WatchedCall;
import dev.piecewise.checker.trace.Trace;
import dev.piecewise.machine.Crash;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A check of a library, and what all its executions share. */
final class LibraryCheck {
  final Check check;
  final Library library;
  final Coverage coverage;

  final OutOfMemoryTriage outOfMemoryTriage = new OutOfMemoryTriage(this);

  private volatile Execution hanging;

  LibraryCheck(Check check) {
    this.check = check;
    library = (Library) check.library().orElseThrow();
    coverage = new Coverage(check);
    // What is declared and then ignored would make a pass say more than it means.
    Bounds bounds = check.search().bounds();
    refuse(check.model().isPresent(), "refines: let the driver keep a model, such as Linearizable");
    refuse(check.environment().isPresent(), "within");
    refuse(!check.allFinishes().isEmpty(), "finishes");
    refuse(check.clockReadings().size() > 1, "clockReadings");
    refuse(!check.clockReadingsByNode().isEmpty(), "clockReadingsOn");
    refuse(check.search() instanceof Search.Staged, "a staged search");
    refuse(check.faults().network() == Faults.Network.STICKY, "a sticky network");
    refuse(!Set.of(Crash.INTACT_DISK).containsAll(check.faults().crashes()), "damaged disks");
    refuse(
        bounds.most(Limit.IN_FLIGHT) != Bounds.UNLIMITED
            || bounds.most(Limit.QUEUED) != Bounds.UNLIMITED,
        "bounds on waiting messages: see onlyWhile");
  }

  private void refuse(boolean declared, String what) {
    if (declared) {
      throw new CompositionError(
          "The check %s drives a library, so it cannot have %s.", check.name(), what);
    }
  }

  /** For the step that an execution is about to take. */
  WatchedCall watch(Execution execution) {
    return new WatchedCall() {
      @Override
      public Violation hang(String detail) {
        hanging = execution;
        return new Violation(
            Violation.Kind.HANG, library.name() + " never returns", library.name(), detail);
      }

      @Override
      public Step step() {
        return null;
      }
    };
  }

  /** The steps of the execution that the watchdog gave up on, with the one that hangs. */
  List<ExecutionStep> hangingSteps() {
    return List.copyOf(hanging.steps);
  }

  /** Takes the very same steps on fresh objects and writes them down, as far as that goes. */
  Execution repeat(List<ExecutionStep> steps) {
    var execution = new Execution(this, true);
    for (ExecutionStep step : steps) {
      LibraryAction same = counterpart(step, execution);
      if (same == null) {
        break;
      }
      execution.take(same, step.choices());
    }
    return execution;
  }

  /** The possible move that has the number of another execution's, or null. */
  static LibraryAction counterpart(ExecutionStep step, Execution execution) {
    for (LibraryAction libraryAction : execution.possibleAt(step.move().node)) {
      if (libraryAction.number == step.move().number
          && libraryAction.likeness().equals(step.move().likeness())) {
        return libraryAction;
      }
    }
    return null;
  }

  /** Repeats an execution that was written down, and gives up if the two differ. */
  void audit(Execution first) {
    Execution second = repeat(first.steps);
    List<Trace.Entry> before = entriesOf(first);
    List<Trace.Entry> now = entriesOf(second);
    for (int at = 0; at < before.size(); at++) {
      if (at == now.size() || !before.get(at).equals(now.get(at))) {
        throw unrepeatable(
            "At first:\n"
                + before.get(at).text(at + 1)
                + "Then:\n"
                + (at == now.size() ? "that step was not possible\n" : now.get(at).text(at + 1)));
      }
    }
    requireEnd(headlineOf(first), second);
    requireNoneKept(first, second);
  }

  /**
   * A clock or generator that only the first of two runs reads has been kept for all later ones.
   */
  static void requireNoneKept(Execution first, Execution again) {
    for (String read : first.volatileReads) {
      if (!again.volatileReads.contains(read)) {
        throw unrepeatable(read + " only the first time, and so keeps what it has read.\n");
      }
    }
  }

  static void requireEnd(String headline, Execution again) {
    if (!headline.equals(headlineOf(again))) {
      throw unrepeatable(
          "It ended in \"%s\", and then in \"%s\".\n".formatted(headline, headlineOf(again)));
    }
  }

  static SearchInconclusive unrepeatable(String how) {
    return SearchInconclusive.unrepeatable(
        how + "Look for static state, identity hashes, and clocks or randomness of its own");
  }

  static String headlineOf(Execution execution) {
    return execution.violation() == null ? "nothing" : execution.violation().headline();
  }

  static List<Trace.Entry> entriesOf(Execution execution) {
    var entries = new ArrayList<Trace.Entry>();
    execution.steps.forEach(step -> entries.add(step.entry()));
    return entries;
  }
}
