package dev.piecewise.checker.drive;

import dev.piecewise.checker.Options;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.step.ResourceLimits;
import dev.piecewise.checker.step.WorkerPool;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Makes random runs. Each depends only on the seed and its number, and not on the threads. */
final class RandomExplorer {
  /** A rare goal must not hang on the luck of one seed, so the search goes on for a while. */
  private static final int MORE_ROUNDS_FOR_GOALS = 8;

  private final LibraryCheck libraryCheck;
  private final Search.Deep search;
  private final Options options;
  private final ResourceLimits resourceLimits;
  private final RunStatistics runStatistics;

  RandomExplorer(
      LibraryCheck libraryCheck,
      Search.Deep search,
      Options options,
      ResourceLimits resourceLimits,
      RunStatistics runStatistics) {
    this.libraryCheck = libraryCheck;
    this.search = search;
    this.options = options;
    this.resourceLimits = resourceLimits;
    this.runStatistics = runStatistics;
  }

  void run(WorkerPool workerPool) {
    if (resourceLimits.isTimed()) {
      run(workerPool, 0, Long.MAX_VALUE);
      return;
    }
    int round = 0;
    do {
      run(workerPool, round * search.runs(), (round + 1) * search.runs());
    } while (round++ < MORE_ROUNDS_FOR_GOALS
        && runStatistics.failure() == null
        && !libraryCheck.coverage.missing().isEmpty());
  }

  private void run(WorkerPool workerPool, long first, long end) {
    var next = new AtomicLong(first);
    workerPool.together(
        options.threads(),
        _ -> {
          // Runs that were begun are finished, so the failure with the lowest number is found.
          while (runStatistics.failure() == null
              && !workerPool.isStopped()
              && !resourceLimits.isTimeUp()) {
            resourceLimits.takeTurn();
            long number = next.getAndIncrement();
            if (number >= end) {
              return;
            }
            runStatistics.count(number, execute(number));
          }
        });
  }

  private Execution execute(long number) {
    var random = new SplittableRandom(new SplittableRandom(options.seed()).nextLong() + number);
    var execution = new Execution(libraryCheck, RunStatistics.isAudited(number));
    Search.Strategy strategy = search.strategies().get((int) (number % search.strategies().size()));
    FaultScheduler faultScheduler =
        strategy == Search.Strategy.UNIFORM
            ? null
            : new FaultScheduler(libraryCheck, search.stepsEach(), random);
    while (execution.steps.size() < search.stepsEach()) {
      LibraryAction libraryAction =
          faultScheduler == null
              ? FaultScheduler.anyOf(execution.possible(), random)
              : faultScheduler.pick(execution);
      if (libraryAction == null) {
        break;
      }
      execution.take(libraryAction, random::nextInt);
    }
    return execution;
  }
}
