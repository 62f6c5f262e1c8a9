package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.RetryPolicy;
import dev.piecewise.audit.ledger.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds a cluster's peak, offers it three times that, and sees it return to normal. */
final class OverloadBenchmark {
  static final int TIMES_CAPACITY = 3;

  /** Of capacity, before and after. */
  static final double NORMAL_SHARE = 0.5;

  static final int SECONDS_BEFORE = 5;
  static final int SECONDS_AFTER = 15;

  private static final double STEP = 1.25;
  private static final Duration STEP_TIME = Duration.ofSeconds(4);
  private static final Duration STEP_RAMP = Duration.ofSeconds(1);

  /** The search ends once so many steps in a row have turned work away and gained nothing. */
  private static final int FRUITLESS_STEPS = 2;

  /** Who is offering the excess. */
  enum Clients {
    /** They take a refusal for an answer. */
    YIELDING,
    /** They send it again 5 ms later, for 15 s, as the benchmark's do. */
    STUBBORN
  }

  /** One rate that was tried. Declines are answers too, so they count towards capacity. */
  record Step(double offeredPerSecond, double committedPerSecond, double answeredPerSecond) {}

  private final Run run;
  private final Traffic start;

  /** The search begins at the rate of {@code start}, and the surge takes its measured time. */
  OverloadBenchmark(Run run, Traffic start) {
    this.run = run;
    this.start = start;
  }

  OverloadReport offer(Clients clients) throws IOException, InterruptedException {
    List<Step> steps = climb();
    Step peak = steps.stream().max(Comparator.comparing(Step::committedPerSecond)).orElseThrow();
    int seconds = Math.toIntExact(start.measured().toSeconds());
    RetryPolicy retryPolicy =
        start
            .habits()
            .insisting(clients == Clients.STUBBORN)
            .swelling(
                at ->
                    at >= SECONDS_BEFORE && at < SECONDS_BEFORE + seconds
                        ? 1
                        : NORMAL_SHARE / TIMES_CAPACITY);
    double rate = TIMES_CAPACITY * peak.answeredPerSecond();
    run.progress().accept("Offering %,.0f transfers/s for %d s...".formatted(rate, seconds));
    Duration time = Duration.ofSeconds(SECONDS_BEFORE + seconds + SECONDS_AFTER);
    Run.Measured surge = run.measure(traffic(rate, STEP_RAMP, time, retryPolicy));
    return run.audited(
        audit -> OverloadReport.of(run.setting(), clients, steps, peak, surge, audit));
  }

  private List<Step> climb() throws IOException, InterruptedException {
    var steps = new ArrayList<Step>();
    double best = 0;
    double rate = start.transfersPerSecond();
    for (int fruitless = 0; fruitless < FRUITLESS_STEPS; rate *= STEP) {
      Duration ramp = steps.isEmpty() ? start.warmUp() : STEP_RAMP;
      LoadStatistics loadStatistics =
          run.measure(traffic(rate, ramp, STEP_TIME, start.habits().insisting(false))).figures();
      // By when they were acknowledged: a backlog that drains after the step is no part of its
      // rate.
      double committed =
          loadStatistics.timeline().stream()
              .mapToLong(LoadStatistics.Second::committed)
              .average()
              .orElse(0);
      double answersPerCommit =
          1 + (double) loadStatistics.declined() / Math.max(1, loadStatistics.committed());
      var step = new Step(rate, committed, committed * answersPerCommit);
      steps.add(step);
      run.progress().accept("Offered %,.0f/s: %,.0f/s committed.".formatted(rate, committed));
      boolean fellShort = step.answeredPerSecond() < rate / Math.sqrt(STEP);
      fruitless = fellShort && committed <= 1.05 * best ? fruitless + 1 : 0;
      best = Math.max(best, committed);
    }
    return steps;
  }

  private Traffic traffic(double rate, Duration warmUp, Duration time, RetryPolicy retryPolicy) {
    return new Traffic(
        rate, warmUp, time, Run.lanesFor(rate, retryPolicy), start.connections(), retryPolicy);
  }
}
