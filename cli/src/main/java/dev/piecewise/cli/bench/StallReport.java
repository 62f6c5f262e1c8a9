package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.FaultImpact;
import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.Tick;
import dev.piecewise.audit.ledger.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The result of {@code bench --fault}. */
record StallReport(
    BenchReport.Setting setting,
    double committedPerSecond,
    boolean auditPassed,
    List<Stall> stalls,
    LoadStatistics figures,
    List<Tick> ticks,
    Verdict audit)
    implements Report {
  private static final double RECOVERY_LIMIT_MS = 2_000;

  /**
   * What one fault cost. Its times are in seconds since the warm-up: see {@link
   * FailoverBenchmark.Episode}.
   *
   * @param stallMs the longest wait from the fault until the next, the victim's return included
   * @param beforeReturnMs the same until the victim was let back, or the change was done
   * @param stays whether the p99, once it had recovered, was within its limit in every second
   */
  record Stall(
      BenchFault fault,
      int node,
      int shard,
      double at,
      double backAt,
      double settledAt,
      double until,
      double stallMs,
      double beforeReturnMs,
      double recoveredMs,
      boolean stays,
      int laterSeconds,
      int laterSecondsOverLimit,
      long needlessLeaderChanges) {
    static Stall of(FailoverBenchmark.Episode episode, List<Tick> ticks) {
      FaultImpact after = FaultImpact.of(ticks.subList(episode.struck(), episode.until()));
      double pausedMs =
          episode.blow() == BenchFault.PAUSE_ALL
              ? 1e3 * secondsOf(episode.back() - episode.struck())
              : 0;
      return new Stall(
          episode.blow(),
          episode.node(),
          episode.shard(),
          secondsOf(episode.struck()),
          secondsOf(episode.back()),
          secondsOf(episode.settled()),
          secondsOf(episode.until()),
          Math.max(0, after.stallMs() - pausedMs),
          Tick.longestMs(ticks.subList(episode.struck(), episode.back())),
          Math.max(0, after.recoveredMs() - pausedMs),
          Double.isFinite(after.recoveredMs()) && after.laterSecondsOverLimit() == 0,
          after.laterSeconds(),
          after.laterSecondsOverLimit(),
          episode.needlessLeaderChanges());
    }

    private static double secondsOf(int ticks) {
      return (double) ticks / Tick.PER_SECOND;
    }
  }

  StallReport(
      BenchReport.Setting setting,
      List<FailoverBenchmark.Episode> episodes,
      LoadStatistics figures,
      Verdict audit) {
    this(
        setting,
        figures.committedPerSecond(),
        audit.passed(),
        episodes.stream().map(episode -> Stall.of(episode, figures.ticks())).toList(),
        figures,
        figures.ticks(),
        audit);
  }

  @Override
  public void printTimeline(PrintWriter out) {
    Sparkline.print(figures, out);
    stalls.forEach(
        it ->
            out.printf(
                "%s at %.1f s, node %d: back at %.1f, settled at %.1f.%n",
                it.fault, it.at, it.node, it.backAt, it.settledAt));
  }

  @Override
  public void printFigures(PrintWriter out) {
    setting.print(out);
    printStalls(out);
  }

  @Override
  public void printSummary(PrintWriter out) {
    printStalls(out);
    BenchReport.printAudit(audit, out);
  }

  private void printStalls(PrintWriter out) {
    out.printf(
        "%,.0f transfers/s committed in time for %.0f s; p50 %.1f ms, p99 %.1f ms; %,d"
            + " unanswered.%n",
        committedPerSecond,
        figures.seconds(),
        figures.all().p50Ms(),
        figures.all().p99Ms(),
        figures.unanswered());
    for (BenchFault benchFault : stalls.stream().map(Stall::fault).distinct().toList()) {
      print(benchFault, stalls.stream().filter(stall -> stall.fault == benchFault).toList(), out);
    }
  }

  private static void print(BenchFault benchFault, List<Stall> stalls, PrintWriter out) {
    double worst = stalls.stream().mapToDouble(Stall::stallMs).max().orElseThrow();
    boolean within =
        worst <= benchFault.limitMs
            && stalls.stream().allMatch(it -> it.stays && it.recoveredMs <= RECOVERY_LIMIT_MS);
    out.printf(
        "%s: stall %.0f ms (limit %d), %s.%n each %s%n before return %s%n p99 back in %s%n"
            + " then over in %d of %d s; needless leader changes %d%n",
        benchFault,
        worst,
        benchFault.limitMs,
        within ? "all held" : "NOT all held",
        row(stalls, Stall::stallMs),
        row(stalls, Stall::beforeReturnMs),
        row(stalls, Stall::recoveredMs),
        stalls.stream().mapToInt(Stall::laterSecondsOverLimit).sum(),
        stalls.stream().mapToInt(Stall::laterSeconds).sum(),
        stalls.stream().mapToLong(Stall::needlessLeaderChanges).sum());
  }

  private static String row(List<Stall> stalls, ToDoubleFunction<Stall> millis) {
    return stalls.stream()
        .map(stall -> "%.0f".formatted(millis.applyAsDouble(stall)))
        .collect(Collectors.joining(" "));
  }
}
