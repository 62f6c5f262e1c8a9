package dev.piecewise.checker.drive;

import dev.piecewise.checker.module.ImmutableLists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Shortens a failing run by leaving steps out, for as long as the same promise still breaks. */
final class ExecutionShrinker {
  /** In steps, so that the result does not depend on the clock. */
  private static final long MOST_WORK = 3_000_000;

  private final LibraryCheck libraryCheck;
  private final String headline;
  private final BooleanSupplier timeUp;
  private Execution best;
  private long work;

  ExecutionShrinker(LibraryCheck libraryCheck, Execution failed, BooleanSupplier timeUp) {
    this.timeUp = timeUp;
    this.libraryCheck = libraryCheck;
    best = failed;
    headline = failed.violation().headline();
  }

  Execution shorten() {
    for (int before = Integer.MAX_VALUE; best.steps.size() < before; ) {
      before = best.steps.size();
      leaveOut(libraryAction -> libraryAction.kind == LibraryAction.Kind.CRASH);
      leaveOut(libraryAction -> libraryAction.kind == LibraryAction.Kind.COPY);
      for (int node = 0; node < libraryCheck.library.nodes(); node++) {
        int silent = node;
        leaveOut(libraryAction -> libraryAction.node == silent);
      }
      leaveOutStretches();
    }
    // A copy whose original never arrives would suggest that the bug needs a duplicate.
    for (int at = 0; at < best.steps.size(); at++) {
      ExecutionStep step = best.steps.get(at);
      if (step.move().kind == LibraryAction.Kind.COPY) {
        var steps = new ArrayList<>(best.steps);
        steps.set(at, new ExecutionStep(step.move().twin, step.choices(), null));
        attempt(steps, best.steps.size());
      }
    }
    return best;
  }

  private void leaveOut(Predicate<LibraryAction> unwanted) {
    attempt(best.steps.stream().filter(step -> !unwanted.test(step.move())).toList());
  }

  /** Short stretches are tried at every place, since a request and its answer go only together. */
  private void leaveOutStretches() {
    for (int length = best.steps.size() / 2; length >= 1; length = length * 2 / 3) {
      for (int end = best.steps.size(); end >= length && work < MOST_WORK; ) {
        List<ExecutionStep> steps = best.steps;
        boolean shorter =
            attempt(
                ImmutableLists.concat(
                    steps.subList(0, end - length), steps.subList(end, steps.size())));
        end = Math.min(end - (shorter ? length : Math.max(1, length / 2)), best.steps.size());
      }
    }
  }

  private boolean attempt(List<ExecutionStep> steps) {
    return attempt(steps, best.steps.size() - 1);
  }

  private boolean attempt(List<ExecutionStep> steps, int most) {
    if (timeUp.getAsBoolean()) {
      return false;
    }
    work += steps.size();
    var execution = new Execution(libraryCheck, false);
    for (int node = 0; node < libraryCheck.library.nodes(); node++) {
      execution.possibleAt(node).forEach(boot -> execution.take(boot, choicesOf(boot)));
    }
    for (ExecutionStep step : steps) {
      LibraryAction libraryAction = standIn(step.move(), execution);
      // What a node must do first may have been left out, or may be new.
      while (libraryAction == null && isHeldUp(step.move(), execution)) {
        execution.take(execution.urgentAt(step.move().node), List.of());
        libraryAction = standIn(step.move(), execution);
      }
      if (libraryAction != null) {
        execution.take(libraryAction, step.choices());
      }
    }
    boolean better =
        LibraryCheck.headlineOf(execution).equals(headline) && execution.steps.size() <= most;
    best = better ? execution : best;
    return better;
  }

  private List<Integer> choicesOf(LibraryAction boot) {
    return boot.node < best.steps.size() ? best.steps.get(boot.node).choices() : List.of();
  }

  private boolean isHeldUp(LibraryAction wanted, Execution execution) {
    LibraryAction urgent = execution.urgentAt(wanted.node);
    return urgent != null
        && execution.steps.size() < best.steps.size()
        && execution.possibleAt(wanted.node).contains(urgent);
  }

  /**
   * The move that reads the same; failing that the latest of its kind, whose numbers may differ.
   */
  private LibraryAction standIn(LibraryAction wanted, Execution execution) {
    LibraryAction.Likeness likeness = wanted.likeness();
    List<LibraryAction> alike =
        execution.possibleAt(wanted.node).stream()
            .filter(
                libraryAction ->
                    libraryAction.kind == wanted.kind && libraryAction.from == wanted.from)
            .filter(
                libraryAction ->
                    libraryAction.kind == LibraryAction.Kind.TIMER
                        || libraryAction.likeness().equals(likeness))
            .toList();
    if (alike.size() > 1) {
      for (LibraryAction libraryAction : alike) {
        if (execution.textOf(libraryAction).equals(best.textOf(wanted))) {
          return libraryAction;
        }
      }
    }
    return alike.isEmpty() ? null : alike.getLast();
  }
}
