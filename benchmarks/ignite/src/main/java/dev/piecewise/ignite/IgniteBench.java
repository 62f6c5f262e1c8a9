package dev.piecewise.ignite;

import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.ledger.Verdict;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.bench.BenchReport;
import dev.piecewise.cli.bench.Costs;
import dev.piecewise.cli.bench.HostUsage;
import dev.piecewise.cli.bench.RateSweepReport;
import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Folders;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.frontend.monitor.ResourceUsage;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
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
  @Option(names = "--connections", description = "A quarter of those to each door.")
  private int connections = 16;

  @Option(names = "--under", paramLabel = "DIR", description = "Where its folder is made.")
  private Path parent = Folders.home();

  @Option(names = "--json", description = "Prints one JSON document.")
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
    RateSweepReport report;
    try (var members = new Members(parent)) {
      progress("Starting Ignite...");
      members.start(settings, spec.commandLine().getParseResult().originalArgs());
      progress("Primed at %,d transfers/s, in closed loop.".formatted(members.primedPerSecond()));
      // The ledger opens and audits with a few threads for each address that it is given.
      var addresses =
          Collections.nCopies(4, settings.doorAddresses()).stream().flatMap(List::stream).toList();
      var cluster = new Cluster(addresses, slot -> slot * SHARDS / Cluster.SLOTS);
      var ledger = new Ledger(cluster, accounts, zipf, seed, Duration.ofHours(1));
      progress("Opening %,d accounts...".formatted(accounts));
      ledger.openAccounts();
      var first = new Traffic(rates.getFirst(), warmUp, time, 1, connections);
      var steps = RateSweepReport.climb(traffic -> measure(ledger, members, traffic), first, rates);
      progress("Auditing...");
      Verdict audit = ledger.audit();
      var setting =
          new BenchReport.Setting(
              settings.processes(),
              settings.partitions,
              accounts,
              zipf,
              seed,
              rates.getFirst(),
              List.of());
      report = new RateSweepReport(setting, audit.passed(), steps, audit);
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.write(report));
    } else {
      report.printFigures(out);
      report.printSummary(out);
    }
    return report.auditPassed() ? Exit.HELD : Exit.FAILED;
  }

  private RateSweepReport.Step measure(Ledger ledger, Members members, Traffic traffic)
      throws IOException, InterruptedException {
    progress("Offering %,.0f transfers/s...".formatted(traffic.transfersPerSecond()));
    try (Load load = ledger.offer(traffic)) {
      load.awaitWarmUp();
      List<ResourceUsage> before = members.usage();
      ResourceUsage loadBefore = ResourceUsage.of(ProcessHandle.current());
      LoadStatistics loadStatistics = load.await();
      List<ResourceUsage> after = members.usage();
      ResourceUsage loadAfter = ResourceUsage.of(ProcessHandle.current());
      double commits = (double) loadStatistics.committed();
      var costs =
          new Costs(
              1e3
                  * (sum(after, ResourceUsage::cpuMillis) - sum(before, ResourceUsage::cpuMillis))
                  / commits,
              1e3 * (loadAfter.cpuMillis() - loadBefore.cpuMillis()) / commits,
              (sum(after, ResourceUsage::writtenBytes) - sum(before, ResourceUsage::writtenBytes))
                  / commits,
              sum(after, ResourceUsage::residentBytes),
              after.stream().mapToLong(ResourceUsage::peakResidentBytes).max().orElseThrow(),
              0,
              0,
              Map.of(),
              HostUsage.UNKNOWN);
      return new RateSweepReport.Step((int) traffic.transfersPerSecond(), loadStatistics, costs);
    }
  }

  private static long sum(List<ResourceUsage> processes, ToLongFunction<ResourceUsage> counter) {
    return processes.stream().mapToLong(counter).sum();
  }

  private void progress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
