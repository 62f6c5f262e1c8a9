package dev.piecewise.checker.search;

import dev.piecewise.checker.Condition;
import dev.piecewise.checker.Search;
import dev.piecewise.checker.world.StepHistory;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Many random runs, on all threads. Runs are dealt out in campaigns, each with a seed of its own,
 * so the runs that are made do not depend on the number of threads.
 */
final class RandomSearch {
  private static final int LEAST_CAMPAIGNS = 32;
  private static final int LONGEST_CAMPAIGN = 4096;

  final Search.Deep search;
  final List<StepHistory> starts;
  final Condition goal;

  /** The share of its runs that begin by drawing their settings. */
  double drawnShare;

  private final CheckSession checkSession;
  private final int wanted;
  private final Queue<StepHistory> found = new ConcurrentLinkedQueue<>();

  /**
   * A search from some starts.
   *
   * @param goal null, or a condition that ends a run, and the search once {@code wanted} runs met
   *     it
   */
  RandomSearch(
      CheckSession checkSession,
      Search.Deep search,
      List<StepHistory> starts,
      Condition goal,
      int wanted) {
    this.checkSession = checkSession;
    this.search = search;
    this.starts = starts;
    this.goal = goal;
    this.wanted = wanted;
  }

  /** The runs that met the goal. */
  List<StepHistory> found() {
    return found.stream().limit(wanted).toList();
  }

  /** Makes the runs that were declared. */
  void run() {
    run(search.runs(), Math.clamp(search.runs() / LEAST_CAMPAIGNS, 1, LONGEST_CAMPAIGN));
  }

  /** Makes some runs, in campaigns of a given length. */
  void run(long runs, long each) {
    // Mixed first by itself, or seed 2's second search would be seed 3's first.
    long seed =
        StepFeatures.mix(StepFeatures.mix(0, checkSession.options.seed()), checkSession.searches++);
    var nextCampaign = new AtomicLong();
    checkSession.workerPool.together(
        checkSession.options.threads(),
        _ -> {
          for (long number;
              !isOver() && (number = nextCampaign.getAndIncrement()) * each < runs; ) {
            new RunBatch(this, checkSession, new SplittableRandom(StepFeatures.mix(seed, number)))
                .run(number * each, Math.min(runs, (number + 1) * each));
          }
        });
  }

  boolean isOver() {
    checkSession.resourceLimits.takeTurn();
    return checkSession.workerPool.isStopped()
        || checkSession.resourceLimits.isTimeUp()
        || (goal != null && found.size() >= wanted);
  }

  void reached(StepHistory stepHistory) {
    found.add(stepHistory);
  }
}
