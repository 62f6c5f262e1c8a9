package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.LoadStatistics.Spread;
import dev.piecewise.audit.ledger.Tick;
import dev.piecewise.audit.ledger.Verdict;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The result of {@code bench}. It counts only if {@code auditPassed}.
 *
 * @param others the waits of each kind of request that ran beside the ledger
 */
public record BenchReport(
    Setting setting,
    double committedPerSecond,
    boolean withinLimits,
    boolean auditPassed,
    LoadStatistics figures,
    SortedMap<String, Spread> others,
    Costs costs,
    List<Tick> ticks,
    Verdict audit)
    implements Report {
  /** What was run. */
  public record Setting(
      int nodes,
      int shards,
      long accounts,
      double zipf,
      long seed,
      double offeredPerSecond,
      List<String> traffic) {
    void print(PrintWriter out) {
      out.printf(
          "%nThe ledger on %d shards in %d processes: %,d accounts, Zipf %s, seed %d.%n",
          shards, nodes, accounts, zipf, seed);
      if (!traffic.isEmpty()) {
        out.printf("Other traffic: %s.%n", String.join(", ", traffic));
      }
    }
  }

  BenchReport(Setting setting, Run.Measured measured, boolean withTicks, Verdict audit) {
    this(
        setting,
        measured.figures().committedPerSecond(),
        measured.figures().withinLimits(),
        audit.passed(),
        measured.figures(),
        measured.others(),
        measured.costs(),
        withTicks ? measured.figures().ticks() : List.of(),
        audit);
  }

  @Override
  public void printTimeline(PrintWriter out) {
    Sparkline.print(figures, out);
  }

  @Override
  public void printFigures(PrintWriter out) {
    setting.print(out);
    out.printf(
        "Offered %,.0f transfers/s for %.0f s: %,d committed, %,d of them late, and %,d declined."
            + " Requests unanswered: %,d. Resends: %,d.%n%n",
        setting.offeredPerSecond,
        figures.seconds(),
        figures.committed(),
        figures.committedLate(),
        figures.declined(),
        figures.unanswered(),
        figures.resends());
    printWaits(figures, others, out);
    costs.print(out);
  }

  @Override
  public void printSummary(PrintWriter out) {
    var step = new RateSweepReport.Step((int) setting.offeredPerSecond, figures, costs);
    RateSweepReport.printSteps(List.of(step), out);
    printAudit(audit, out);
  }

  static void printWaits(LoadStatistics figures, Map<String, Spread> others, PrintWriter out) {
    out.printf(
        "%-22s %12s %9s %9s %9s %9s%n", "Waits, in ms", "count", "p50", "p99", "p99.9", "longest");
    printRow(out, "all requests", figures.all());
    printRow(out, "transfers", figures.transfers());
    printRow(out, "reads", figures.reads());
    printRow(out, "ten hottest accounts", figures.hottest());
    printRow(out, "the worst of those", figures.worstOfHottest());
    others.forEach((kind, waits) -> printRow(out, kind, waits));
    out.printf(
        "p99 is within its limit in %d of %d ten-second windows.%n%n",
        figures.windowsWithinLimit(), figures.windows().size());
  }

  private static void printRow(PrintWriter out, String label, Spread waits) {
    out.printf(
        "  %-20s %,12d %9.1f %9.1f %9.1f %9.1f%n",
        label, waits.count(), waits.p50Ms(), waits.p99Ms(), waits.p999Ms(), waits.longestMs());
  }

  static void printAudit(Verdict audit, PrintWriter out) {
    if (audit.passed()) {
      out.printf(
          "The audit passed: %,d balances are exact, and %,d of %,d transfers have journal"
              + " entries, just those that committed. %,d untouched accounts are as they were.%n",
          audit.accounts(), audit.committed(), audit.transfers(), audit.untouched());
    } else {
      out.printf("The audit FAILED, with %,d violations:%n", audit.violations());
      audit.examples().forEach(example -> out.println("  " + example));
    }
  }
}
