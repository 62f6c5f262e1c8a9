package dev.piecewise.ignite;

import dev.piecewise.audit.ledger.Figures;
import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.wire.Cluster;
import dev.piecewise.cli.Exit;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.bench.BenchReport;
import dev.piecewise.cli.bench.Costs;
import dev.piecewise.cli.cluster.Folders;
import dev.piecewise.store.server.node.Json;
import dev.piecewise.store.server.node.Usage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bench}, on Ignite. */
@Command(
    name = "piecewise bench-ignite",
    sortOptions = false,
    showDefaultValues = true,
    mixinStandardHelpOptions = true,
    description =
        "Starts Apache Ignite, runs the ledger workload on it at each rate, audits, and cleans up.")
public final class IgniteBench implements Callable<Integer> {
  /** Only so that the pairs of accounts are drawn as for {@code bench}. */
  private static final int SHARDS = 256;

  private static final int TRANSFERS_PER_SECOND_FOR_A_LANE = 8_000;

  /** A run of rates ends at the first whose median wait is this long. */
  private static final double SWAMPED_MS = 1_000;

  @Spec private CommandSpec spec;

  @Option(names = "--rate", split = ",", description = "Transfers offered each second, in turn.")
  private List<Integer> rates = List.of(1_000);

  @Option(names = "--time", description = "How long to measure each.", defaultValue = "60s")
  private Duration time;

  @Option(names = "--warm-up", description = "Rising load before the first.", defaultValue = "45s")
  private Duration warmUp;

  @Option(names = "--accounts", description = "Accounts, all of them stored.")
  private int accounts = 1_000_000;

  @Option(names = "--zipf", description = "The skew; 0 is uniform.")
  private double zipf = Ledger.ZIPF;

  @Option(names = "--seed", description = "Default: a fresh one.")
  private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

  // Replies come in order, so with few connections a cold transfer would wait behind a hot one.
  @Option(names = "--connections", description = "From each load thread to each door.")
  private int connections = 32;

  @Option(names = "--under", paramLabel = "DIR", description = "Where its folder is made.")
  private Path parent = Folders.home();

  @Option(names = "--json", description = "Prints a JSON document for each rate.")
  private boolean json;

  @Mixin private Settings settings;

  public static void main(String[] arguments) {
    System.exit(commandLine(new IgniteBench()).execute(arguments));
  }

  /** Of two values for a flag the last counts, so that a script's own can be overridden. */
  private static CommandLine commandLine(IgniteBench bench) {
    return Piecewise.commandLine(bench).setOverwrittenOptionsAllowed(true);
  }

  static Settings settings(String[] arguments) {
    var bench = new IgniteBench();
    commandLine(bench).parseArgs(arguments);
    return bench.settings;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var reports = new ArrayList<BenchReport>();
    try (var members = new Members(parent)) {
      progress("Starting Ignite...");
      members.start(settings, spec.commandLine().getParseResult().originalArgs());
      var cluster = new Cluster(settings.doorAddresses(), slot -> slot * SHARDS / Cluster.SLOTS);
      var ledger = new Ledger(cluster, accounts, zipf, seed);
      progress("Opening %,d accounts...".formatted(accounts));
      ledger.openAccounts();
      for (int rate : rates) {
        progress("Offering %,d transfers/s...".formatted(rate));
        reports.add(
            measure(ledger, members, rate, reports.isEmpty() ? warmUp : Duration.ofSeconds(2)));
        if (reports.getLast().figures().all().p50Ms() > SWAMPED_MS) {
          break;
        }
      }
    }
    print(reports, spec.commandLine().getOut());
    return reports.stream().allMatch(BenchReport::auditPassed) ? Exit.HELD : Exit.FAILED;
  }

  private BenchReport measure(Ledger ledger, Members members, int rate, Duration rising)
      throws IOException, InterruptedException {
    int lanes = Math.ceilDiv(rate, TRANSFERS_PER_SECOND_FOR_A_LANE);
    try (Load load = ledger.offer(new Traffic(rate, rising, time, lanes, connections))) {
      load.awaitWarmUp();
      List<Usage> before = members.usage();
      Figures figures = load.await();
      Costs costs = costs(before, members.usage(), figures.committed());
      var setting =
          new BenchReport.Setting(
              settings.processes(), settings.partitions, accounts, zipf, seed, rate, List.of());
      var audit = ledger.audit();
      return new BenchReport(
          setting,
          figures.committedPerSecond(),
          figures.withinLimits(),
          audit.passed(),
          figures,
          new TreeMap<>(),
          costs,
          audit);
    }
  }

  private static Costs costs(List<Usage> before, List<Usage> after, long commits) {
    return new Costs(
        1e3 * (sum(after, Usage::cpuMillis) - sum(before, Usage::cpuMillis)) / commits,
        (double) (sum(after, Usage::writtenBytes) - sum(before, Usage::writtenBytes)) / commits,
        sum(after, Usage::residentBytes),
        after.stream().mapToLong(Usage::peakResidentBytes).max().orElseThrow(),
        0,
        0);
  }

  private static long sum(List<Usage> processes, ToLongFunction<Usage> counter) {
    return processes.stream().mapToLong(counter).sum();
  }

  private void print(List<BenchReport> reports, PrintWriter out) {
    if (json) {
      reports.forEach(report -> out.println(Json.write(report)));
      return;
    }
    reports.forEach(report -> report.print(out));
    out.printf("%noffered committed     p50     p99  hottest   p99.9  CPU us  limits  audit%n");
    for (BenchReport report : reports) {
      Figures figures = report.figures();
      out.printf(
          "%7.0f %9.0f %7.1f %7.1f %8.1f %7.1f %7.0f  %-6s  %s%n",
          report.setting().offeredPerSecond(),
          report.committedPerSecond(),
          figures.all().p50Ms(),
          figures.all().p99Ms(),
          figures.worstOfHottest().p99Ms(),
          figures.all().p999Ms(),
          report.costs().cpuMicrosPerCommit(),
          report.withinLimits() ? "within" : "missed",
          report.auditPassed() ? "passed" : "FAILED");
    }
  }

  private void progress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
