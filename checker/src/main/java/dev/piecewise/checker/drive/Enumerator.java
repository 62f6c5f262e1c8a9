package dev.piecewise.checker.drive;

import dev.piecewise.checker.step.Allowance;
import dev.piecewise.checker.step.GaveUp;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes every run within the bounds, depth first. States cannot be compared, so each order of the
 * same steps is a run of its own, and only very small systems come to an end.
 */
final class Enumerator {
  private static final int MOST_STEPS = 2_000;

  /** A point at which the run could go several ways. */
  private record Fork(int way, int ways) {}

  private final Subject subject;
  private final Allowance allowance;
  private final Tally tally;
  private final List<Fork> path = new ArrayList<>();
  private int depth;

  Enumerator(Subject subject, Allowance allowance, Tally tally) {
    this.subject = subject;
    this.allowance = allowance;
    this.tally = tally;
  }

  void run() {
    long number = 0;
    do {
      allowance.takeTurn();
      allowance.requireTime();
      tally.count(number, execute(Tally.isAudited(number)));
      number++;
    } while (tally.failure() == null && turnBack());
  }

  private Execution execute(boolean written) {
    var execution = new Execution(subject, written);
    depth = 0;
    for (List<Move> moves = execution.possible(); !moves.isEmpty(); moves = execution.possible()) {
      if (execution.steps.size() == MOST_STEPS) {
        throw new GaveUp("a run does not end within " + MOST_STEPS + " steps");
      }
      Move move = moves.get(choose(moves.size()));
      execution.take(move, ways -> choose(ways));
    }
    requireRepeated(depth >= path.size() || execution.violation() != null);
    return execution;
  }

  private int choose(int ways) {
    if (depth == path.size()) {
      path.add(new Fork(0, ways));
    }
    Fork fork = path.get(depth++);
    requireRepeated(fork.ways == ways);
    return Math.min(fork.way, ways - 1);
  }

  /** If the same beginning leads to other forks, some runs would silently be left out. */
  private void requireRepeated(boolean same) {
    if (!same) {
      throw Subject.unrepeatable("The same steps led to other possible steps.\n");
    }
  }

  private boolean turnBack() {
    while (!path.isEmpty()) {
      Fork last = path.removeLast();
      if (last.way + 1 < last.ways) {
        path.add(new Fork(last.way + 1, last.ways));
        return true;
      }
    }
    return false;
  }
}
