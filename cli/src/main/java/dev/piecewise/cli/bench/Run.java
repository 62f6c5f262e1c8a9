package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Generators;
import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.LoadStatistics;
import dev.piecewise.audit.ledger.RetryPolicy;
import dev.piecewise.audit.ledger.SideLoad;
import dev.piecewise.audit.ledger.SideWorkload;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.audit.ledger.Verdict;
import dev.piecewise.store.admin.ClusterSnapshot;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.NodeReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A ledger that is ready for load.
 *
 * @param progress takes a line for whoever is watching
 * @param beforeAudit takes the report as soon as its figures are known
 */
record Run(
    ClusterConfig config,
    boolean isLocal,
    Ledger ledger,
    Generators generators,
    Set<SideWorkload> sidelines,
    BenchReport.Setting setting,
    Consumer<String> progress,
    Consumer<Report> beforeAudit) {
  private static final int REQUESTS_PER_SECOND_FOR_A_LANE = 20_000;

  /** How long a node may take to report its costs. */
  private static final Duration OVERLOADED_NODE = Duration.ofSeconds(15);

  record Measured(
      LoadStatistics figures, SortedMap<String, LoadStatistics.Spread> others, Costs costs) {}

  static int lanesFor(double transfersPerSecond, RetryPolicy retryPolicy) {
    return (int)
        Math.ceil(
            transfersPerSecond
                * (1 + retryPolicy.readsPerTransfer())
                / REQUESTS_PER_SECOND_FOR_A_LANE);
  }

  Measured measure(Traffic traffic) throws IOException, InterruptedException {
    try (Load load = ledger.offer(traffic)) {
      SideLoad beside = ledger.offerBeside(traffic, sidelines);
      load.awaitWarmUp();
      Duration cpuBefore = ownCpu();
      if (generators.index() > 0) {
        // One survey of the nodes is enough.
        LoadStatistics figures = load.await();
        cpuOfAllSince(cpuBefore);
        return new Measured(figures, beside.await(), Costs.UNKNOWN);
      }
      ClusterSnapshot before = ClusterSnapshot.of(config, OVERLOADED_NODE);
      List<Long> pids =
          isLocal ? before.reports().values().stream().map(NodeReport::pid).toList() : List.of();
      var hostBefore = HostUsage.Sample.of(pids);
      LoadStatistics loadStatistics = load.await();
      long commits = loadStatistics.committed();
      var host = HostUsage.between(hostBefore, HostUsage.Sample.of(pids), commits);
      Duration cpu = cpuOfAllSince(cpuBefore);
      ClusterSnapshot after = ClusterSnapshot.of(config, OVERLOADED_NODE);
      return new Measured(
          loadStatistics, beside.await(), Costs.between(before, after, cpu, commits, host));
    }
  }

  StallReport undergo(FailoverBenchmark failoverBenchmark, Traffic traffic)
      throws IOException, InterruptedException {
    try (Load load = ledger.offer(traffic.lasting(Duration.ofDays(1)))) {
      load.awaitWarmUp();
      List<FailoverBenchmark.Episode> episodes = failoverBenchmark.run(load);
      LoadStatistics loadStatistics = load.stop();
      return audited(audit -> new StallReport(setting, episodes, loadStatistics, audit));
    }
  }

  /** An audit that cannot finish has failed, but the figures of the run are still worth having. */
  <R extends Report> R audited(Function<Verdict, R> report) throws InterruptedException {
    beforeAudit.accept(report.apply(failed("it has not run")));
    progress.accept("Auditing...");
    try {
      return report.apply(ledger.audit());
    } catch (IOException failure) {
      return report.apply(failed("it could not finish: " + failure.getMessage()));
    }
  }

  private static Verdict failed(String reason) {
    return new Verdict(0, 0, 0, 0, 0, 0, 0, 1, List.of(reason));
  }

  private Duration cpuOfAllSince(Duration ownBefore) throws IOException {
    return generators.gather(ownCpu().minus(ownBefore).toMillis(), Long.class).stream()
        .map(Duration::ofMillis)
        .reduce(Duration.ZERO, Duration::plus);
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
