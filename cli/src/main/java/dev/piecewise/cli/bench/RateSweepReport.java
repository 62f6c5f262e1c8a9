package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.ledger.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The result of {@code bench} at several rates, one after the other, with one audit. */
public record RateSweepReport(
    BenchReport.Setting setting, boolean auditPassed, List<Step> steps, Verdict audit)
    implements Report {
  /** The warm-up of each step but the first, at most. */
  private static final Duration RAMP = Duration.ofSeconds(5);

  /** With a median beyond this the cluster is behind for good, and higher rates say nothing new. */
  private static final double HOPELESS_MS = 1_000;

  private static final String HEADING =
      "offered in-time   late    p50    p99  p99.9 hottest CPU-us  bytes resends elected  busy"
          + " stolen within limits";

  public record Step(
      int offeredPerSecond,
      double committedPerSecond,
      boolean withinLimits,
      LoadStatistics figures,
      Costs costs) {
    public Step(int offeredPerSecond, LoadStatistics figures, Costs costs) {
      this(offeredPerSecond, figures.committedPerSecond(), figures.withinLimits(), figures, costs);
    }

    private String line() {
      LoadStatistics.Spread all = figures.all();
      return "%7d %7.0f %6.0f %6.1f %6.1f %6.0f %7.0f %6.0f %6.0f %7d %7d %4.0f%% %6.1f %s"
          .formatted(
              offeredPerSecond,
              committedPerSecond,
              figures.committedLate() / figures.seconds(),
              all.p50Ms(),
              all.p99Ms(),
              all.p999Ms(),
              figures.worstOfHottest().p99Ms(),
              costs.cpuMicrosPerCommit(),
              costs.writtenBytesPerCommit(),
              figures.resends(),
              costs.leaderChanges(),
              100 * costs.host().busiestThread(),
              costs.host().stolenCores(),
              figures.missedLimit().map(limit -> "NO: " + limit).orElse("yes"));
    }
  }

  /** Offers one step's load to whatever is being measured. */
  public interface Meter {
    Step measure(Traffic traffic) throws IOException, InterruptedException;
  }

  static RateSweepReport climb(Run run, Traffic first, List<Integer> rates)
      throws IOException, InterruptedException {
    Meter meter =
        traffic -> {
          run.progress()
              .accept("Offering %,.0f transfers/s...".formatted(traffic.transfersPerSecond()));
          Run.Measured measured = run.measure(traffic);
          var step =
              new Step((int) traffic.transfersPerSecond(), measured.figures(), measured.costs());
          run.progress().accept("%s%n%s".formatted(HEADING, step.line()));
          return step;
        };
    List<Step> steps = climb(meter, first, rates);
    return run.audited(audit -> new RateSweepReport(run.setting(), audit.passed(), steps, audit));
  }

  public static List<Step> climb(Meter meter, Traffic first, List<Integer> rates)
      throws IOException, InterruptedException {
    var steps = new ArrayList<Step>();
    for (int rate : rates) {
      Duration warmUp =
          steps.isEmpty() || first.warmUp().compareTo(RAMP) < 0 ? first.warmUp() : RAMP;
      int lanes = Run.lanesFor(rate, first.habits());
      steps.add(
          meter.measure(
              new Traffic(
                  rate, warmUp, first.measured(), lanes, first.connections(), first.habits())));
      if (steps.getLast().figures.all().p50Ms() > HOPELESS_MS) {
        break;
      }
    }
    return steps;
  }

  @Override
  public void printTimeline(PrintWriter out) {
    steps.forEach(step -> Sparkline.print(step.figures, out));
  }

  @Override
  public void printFigures(PrintWriter out) {
    setting.print(out);
    for (Step step : steps) {
      out.printf("%nOffered %,d transfers/s:%n", step.offeredPerSecond);
      BenchReport.printWaits(step.figures, Map.of(), out);
      step.costs.print(out);
    }
  }

  @Override
  public void printSummary(PrintWriter out) {
    printSteps(steps, out);
    BenchReport.printAudit(audit, out);
  }

  static void printSteps(List<Step> steps, PrintWriter out) {
    out.println(HEADING);
    steps.forEach(step -> out.println(step.line()));
    out.printf(
        "%,.0f committed transfers/s at most within the limits.%n",
        steps.stream()
            .filter(Step::withinLimits)
            .mapToDouble(Step::committedPerSecond)
            .max()
            .orElse(0));
  }
}
