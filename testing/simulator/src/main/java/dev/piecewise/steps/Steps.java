package dev.piecewise.steps;

import com.sun.management.OperatingSystemMXBean;
import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.simulator.Meter;
import dev.piecewise.simulator.store.Ledger;
import dev.piecewise.simulator.store.Scenario;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code steps} verb. */
@Command(
    name = "piecewise steps",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Measures what a transfer costs inside the machines, the codec and the stores, on one"
            + " thread in virtual time. Counts repeat exactly. Compare times with --against.")
public final class Steps implements Callable<Integer> {
  @Mixin Scenario scenario = MeasuredCluster.usualScenario();

  @Option(names = "--warm-up", description = "Transfers before any is measured.")
  private int warmUp = 60_000;

  @Option(names = "--timed", description = "Transfers that are timed as a whole.")
  private int timed = 60_000;

  @Option(names = "--metered", description = "Transfers whose steps are then timed one by one.")
  private int metered = 20_000;

  @Option(names = "--detail", description = "List every kind of step and message.")
  private boolean detail;

  @Option(names = "--pipeline", description = "Time so many SETs on one connection instead.")
  private int pipeline;

  @Option(
      names = "--against",
      paramLabel = "FOLDER",
      description = "A copy of another build's testing/simulator/target, to take turns with.")
  private List<Path> against = new ArrayList<>();

  @Spec private CommandSpec spec;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Steps()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    try {
      scenario.validate();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage());
    }
    if (timed < 1) {
      throw new ParameterException(spec.commandLine(), "It takes a timed transfer.");
    }
    Path folder = Files.createTempDirectory("piecewise-steps");
    try {
      if (!against.isEmpty()) {
        against.add(Path.of(System.getProperty("piecewise.root"), "testing/simulator/target"));
        List<String> arguments = spec.commandLine().getParseResult().originalArgs();
        Duel.compare(against, warmUp, timed, arguments.toArray(String[]::new), folder);
        return 0;
      }
      try (var cluster = new MeasuredCluster(scenario, folder)) {
        Ledger ledger = cluster.ledger;
        if (pipeline > 0) {
          System.out.printf(
              "%.0f writes a virtual second%n", pipeline * 1e6 / ledger.pipelineMicros(pipeline));
        } else {
          measure(cluster);
        }
        ledger.audit();
        System.out.printf(
            "%d commits, %d declines, %d errors. The audit passed.%n",
            ledger.commits, ledger.declines, ledger.errors);
        return 0;
      }
    } finally {
      DurableFiles.erase(folder);
    }
  }

  private void measure(MeasuredCluster cluster) {
    Ledger ledger = cluster.ledger;
    cluster.run(warmUp / 5, true);
    cluster.run(warmUp * 4 / 5, false);
    ledger.resetWaits();
    long commits = ledger.commits;
    long others = otherThreadsNanos();
    List<MeasuredCluster.Cost> costs = cluster.run(timed, false);
    double othersMicros = (otherThreadsNanos() - others) / 1e3 / (ledger.commits - commits);
    commits = ledger.commits;
    cluster.meter.reset();
    cluster.run(metered, true);
    cluster.meter.print(spec.commandLine().getOut(), (double) (ledger.commits - commits), detail);
    costs.sort(Comparator.comparingDouble(MeasuredCluster.Cost::nanos));
    MeasuredCluster.Cost median = costs.get(costs.size() / 2);
    System.out.printf(
        "%nA commit: %.1f µs (best window %.1f), %.1f KB allocated, %.1f µs on other threads%n",
        median.nanos() / 1e3,
        costs.getFirst().nanos() / 1e3,
        median.allocatedBytes() / 1e3,
        othersMicros);
    System.out.printf(
        "Virtual ms: p50 %.1f, p99 %.1f, p99.9 %.1f; p99 of the hottest %.1f, of MGETs %.1f%n",
        millis(ledger.waits, 50),
        millis(ledger.waits, 99),
        millis(ledger.waits, 99.9),
        millis(ledger.hotWaits, 99),
        millis(ledger.snapshotWaits, 99));
  }

  private static long otherThreadsNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        - Meter.THREADS.getCurrentThreadCpuTime();
  }

  private static double millis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
