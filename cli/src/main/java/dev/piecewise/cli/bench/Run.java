package dev.piecewise.cli.bench;

import dev.piecewise.audit.ledger.Figures;
import dev.piecewise.audit.ledger.Habits;
import dev.piecewise.audit.ledger.Ledger;
import dev.piecewise.audit.ledger.Load;
import dev.piecewise.audit.ledger.SideLoad;
import dev.piecewise.audit.ledger.Sideline;
import dev.piecewise.audit.ledger.Traffic;
import dev.piecewise.cli.cluster.Survey;
import dev.piecewise.store.server.node.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * A ledger that is ready for load.
 *
 * @param progress takes a line for whoever is watching
 */
record Run(
    ClusterConfig config,
    Ledger ledger,
    Set<Sideline> sidelines,
    BenchReport.Setting setting,
    Consumer<String> progress) {
  private static final int REQUESTS_PER_SECOND_FOR_A_LANE = 20_000;

  /** How long a node may take to report its costs. */
  private static final Duration OVERLOADED_NODE = Duration.ofSeconds(15);

  record Measured(Figures figures, SortedMap<String, Figures.Spread> others, Costs costs) {}

  static int lanesFor(double transfersPerSecond, Habits habits) {
    return (int)
        Math.ceil(
            transfersPerSecond * (1 + habits.readsPerTransfer()) / REQUESTS_PER_SECOND_FOR_A_LANE);
  }

  Measured measure(Traffic traffic) throws IOException, InterruptedException {
    try (Load load = ledger.offer(traffic)) {
      SideLoad beside = ledger.offerBeside(traffic, sidelines);
      load.awaitWarmUp();
      Survey before = Survey.of(config, OVERLOADED_NODE);
      Duration cpuBefore = ownCpu();
      Figures figures = load.await();
      Duration cpu = ownCpu().minus(cpuBefore);
      Survey after = Survey.of(config, OVERLOADED_NODE);
      return new Measured(
          figures, beside.await(), Costs.between(before, after, cpu, figures.committed()));
    }
  }

  StallReport undergo(Drill drill, Traffic traffic) throws IOException, InterruptedException {
    try (Load load = ledger.offer(traffic.lasting(Duration.ofDays(1)))) {
      load.awaitWarmUp();
      List<Drill.Episode> episodes = drill.run(load);
      Figures figures = load.stop();
      progress.accept("Auditing...");
      return new StallReport(setting, episodes, figures, ledger.audit());
    }
  }

  private static Duration ownCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
