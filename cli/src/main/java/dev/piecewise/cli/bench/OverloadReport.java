package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.LoadStatistics.Second;
import dev.piecewise.audit.ledger.LoadStatistics.Spread;
import dev.piecewise.audit.ledger.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;

/**
 * The result of {@code bench --overload}.
 *
 * @param shareKept the rate committed during the surge, as a share of the peak
 * @param secondsToRecover from the end of the surge until {@link #CALM_SECONDS} in a row are as
 *     good as those before it; infinite if that never came
 */
record OverloadReport(
    BenchReport.Setting setting,
    OverloadBenchmark.Clients clients,
    double peakPerSecond,
    double offeredPerSecond,
    double shareKept,
    double secondsToRecover,
    boolean auditPassed,
    Spread refusals,
    List<OverloadBenchmark.Step> steps,
    List<Second> timeline,
    Costs costs,
    Verdict audit)
    implements Report {
  private static final int CALM_SECONDS = 3;

  static OverloadReport of(
      BenchReport.Setting setting,
      OverloadBenchmark.Clients clients,
      List<OverloadBenchmark.Step> steps,
      OverloadBenchmark.Step peak,
      Run.Measured surge,
      Verdict audit) {
    List<Second> timeline = surge.figures().timeline();
    int end = timeline.size() - OverloadBenchmark.SECONDS_AFTER;
    List<Second> during = timeline.subList(OverloadBenchmark.SECONDS_BEFORE, end);
    return new OverloadReport(
        setting,
        clients,
        peak.committedPerSecond(),
        OverloadBenchmark.TIMES_CAPACITY * peak.answeredPerSecond(),
        during.stream().mapToLong(Second::committed).average().orElse(0)
            / peak.committedPerSecond(),
        secondsToRecover(
            timeline.subList(0, OverloadBenchmark.SECONDS_BEFORE),
            timeline.subList(end, timeline.size())),
        audit.passed(),
        surge.figures().refusals(),
        steps,
        timeline,
        surge.costs(),
        audit);
  }

  /** A calm second loses nothing, and keeps the limit on waits unless it was missed before too. */
  static double secondsToRecover(List<Second> before, List<Second> after) {
    double usualMs =
        before.stream().mapToDouble(Second::p99Ms).sorted().toArray()[before.size() / 2];
    double limitMs = Math.max(LoadStatistics.P99_LIMIT_MS, usualMs);
    for (int first = 0; first + CALM_SECONDS <= after.size(); first++) {
      if (after.subList(first, first + CALM_SECONDS).stream()
          .allMatch(it -> it.lost() == 0 && it.refusals() == 0 && it.p99Ms() <= limitMs)) {
        return first;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  @Override
  public void printFigures(PrintWriter out) {
    setting.print(out);
    out.printf(
        "%n%6s %10s %10s %10s %9s %9s%n", "second", "committed", "refusals", "lost", "p50", "p99");
    for (int index = 0; index < timeline.size(); index++) {
      Second it = timeline.get(index);
      boolean surging =
          index >= OverloadBenchmark.SECONDS_BEFORE
              && index < timeline.size() - OverloadBenchmark.SECONDS_AFTER;
      out.printf(
          "%6d %,10d %,10d %,10d %9.1f %9.1f%s%n",
          index,
          it.committed(),
          it.refusals(),
          it.lost(),
          it.p50Ms(),
          it.p99Ms(),
          surging ? "  surge" : "");
    }
    out.println();
    costs.print(out);
  }

  @Override
  public void printSummary(PrintWriter out) {
    out.printf(
        "The peak was %,.0f committed transfers/s. Offered %,.0f/s by %s clients, it kept %.0f%% of"
            + " that.%nRefusals took %.0f ms (p99 %.0f ms). %s%n",
        peakPerSecond,
        offeredPerSecond,
        clients.name().toLowerCase(Locale.ROOT),
        100 * shareKept,
        refusals.p50Ms(),
        refusals.p99Ms(),
        Double.isFinite(secondsToRecover)
            ? "It was back to normal within %.0f s.".formatted(secondsToRecover)
            : "It did NOT return to normal.");
    BenchReport.printAudit(audit, out);
  }
}
