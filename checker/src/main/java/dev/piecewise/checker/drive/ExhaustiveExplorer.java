package dev.piecewise.checker.drive;

import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.SearchInconclusive;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes every run within the bounds, depth first. States cannot be compared, so each order of the
 * same steps is a run of its own, and only very small systems come to an end.
 */
final class ExhaustiveExplorer {
  private static final int MOST_STEPS = 2_000;

  /** A point at which the run could go several ways. */
  private record Fork(int way, int ways) {}

  private final LibraryCheck libraryCheck;
  private final ResourceLimits resourceLimits;
  private final RunStatistics runStatistics;
  private final List<Fork> path = new ArrayList<>();
  private int depth;

  ExhaustiveExplorer(
      LibraryCheck libraryCheck, ResourceLimits resourceLimits, RunStatistics runStatistics) {
    this.libraryCheck = libraryCheck;
    this.resourceLimits = resourceLimits;
    this.runStatistics = runStatistics;
  }

  void run() {
    long number = 0;
    do {
      resourceLimits.takeTurn();
      resourceLimits.requireTime();
      runStatistics.count(number, execute(RunStatistics.isAudited(number)));
      number++;
    } while (runStatistics.failure() == null && turnBack());
  }

  private Execution execute(boolean written) {
    var execution = new Execution(libraryCheck, written);
    depth = 0;
    for (List<LibraryAction> moves = execution.possible();
        !moves.isEmpty();
        moves = execution.possible()) {
      if (execution.steps.size() == MOST_STEPS) {
        throw new SearchInconclusive("a run does not end within " + MOST_STEPS + " steps");
      }
      LibraryAction libraryAction = moves.get(choose(moves.size()));
      execution.take(libraryAction, ways -> choose(ways));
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
      throw LibraryCheck.unrepeatable("The same steps led to other possible steps.\n");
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
