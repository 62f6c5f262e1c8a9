package dev.piecewise.checker.drive;

import dev.piecewise.checker.module.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Shortens a failing run by leaving steps out, for as long as the same promise still breaks. */
final class Trimmer {
  /** In steps, so that the result does not depend on the clock. */
  private static final long MOST_WORK = 3_000_000;

  private final Subject subject;
  private final String headline;
  private Execution best;
  private long work;

  Trimmer(Subject subject, Execution failed) {
    this.subject = subject;
    best = failed;
    headline = failed.violation().headline();
  }

  Execution shorten() {
    for (int before = Integer.MAX_VALUE; best.steps.size() < before; ) {
      before = best.steps.size();
      leaveOut(move -> move.kind == Move.Kind.CRASH);
      leaveOut(move -> move.kind == Move.Kind.COPY);
      for (int node = 0; node < subject.library.nodes(); node++) {
        int silent = node;
        leaveOut(move -> move.node == silent);
      }
      leaveOutStretches();
    }
    // A copy whose original never arrives would suggest that the bug needs a duplicate.
    for (int at = 0; at < best.steps.size(); at++) {
      Taken step = best.steps.get(at);
      if (step.move().kind == Move.Kind.COPY) {
        var steps = new ArrayList<>(best.steps);
        steps.set(at, new Taken(step.move().twin, step.choices(), null));
        attempt(steps, best.steps.size());
      }
    }
    return best;
  }

  private void leaveOut(Predicate<Move> unwanted) {
    attempt(best.steps.stream().filter(step -> !unwanted.test(step.move())).toList());
  }

  /** Short stretches are tried at every place, since a request and its answer go only together. */
  private void leaveOutStretches() {
    for (int length = best.steps.size() / 2; length >= 1; length = length * 2 / 3) {
      for (int end = best.steps.size(); end >= length && work < MOST_WORK; ) {
        List<Taken> steps = best.steps;
        boolean shorter =
            attempt(Lists.concat(steps.subList(0, end - length), steps.subList(end, steps.size())));
        end = Math.min(end - (shorter ? length : Math.max(1, length / 2)), best.steps.size());
      }
    }
  }

  private boolean attempt(List<Taken> steps) {
    return attempt(steps, best.steps.size() - 1);
  }

  private boolean attempt(List<Taken> steps, int most) {
    work += steps.size();
    var execution = new Execution(subject, false);
    for (int node = 0; node < subject.library.nodes(); node++) {
      execution.possibleAt(node).forEach(boot -> execution.take(boot, choicesOf(boot)));
    }
    for (Taken step : steps) {
      Move move = standIn(step.move(), execution);
      // What a node must do first may have been left out, or may be new.
      while (move == null && isHeldUp(step.move(), execution)) {
        execution.take(execution.urgentAt(step.move().node), List.of());
        move = standIn(step.move(), execution);
      }
      if (move != null) {
        execution.take(move, step.choices());
      }
    }
    boolean better =
        Subject.headlineOf(execution).equals(headline) && execution.steps.size() <= most;
    best = better ? execution : best;
    return better;
  }

  private List<Integer> choicesOf(Move boot) {
    return boot.node < best.steps.size() ? best.steps.get(boot.node).choices() : List.of();
  }

  private boolean isHeldUp(Move wanted, Execution execution) {
    Move urgent = execution.urgentAt(wanted.node);
    return urgent != null
        && execution.steps.size() < best.steps.size()
        && execution.possibleAt(wanted.node).contains(urgent);
  }

  /**
   * The move that reads the same; failing that the latest of its kind, whose numbers may differ.
   */
  private Move standIn(Move wanted, Execution execution) {
    Move.Likeness likeness = wanted.likeness();
    List<Move> alike =
        execution.possibleAt(wanted.node).stream()
            .filter(move -> move.kind == wanted.kind && move.from == wanted.from)
            .filter(move -> move.kind == Move.Kind.TIMER || move.likeness().equals(likeness))
            .toList();
    if (alike.size() > 1) {
      for (Move move : alike) {
        if (execution.textOf(move).equals(best.textOf(wanted))) {
          return move;
        }
      }
    }
    return alike.isEmpty() ? null : alike.getLast();
  }
}
