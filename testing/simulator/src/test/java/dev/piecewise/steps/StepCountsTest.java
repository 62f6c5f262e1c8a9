package dev.piecewise.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.piecewise.simulator.Meter;
import dev.piecewise.simulator.SimulatedDisk;
import dev.piecewise.simulator.store.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ceilings are about a tenth above what a commit costs. Lower them when it gets cheaper. */
class StepCountsTest {
  @TempDir Path folder;

  @Test
  void aCommitStaysWithinItsBudget() throws IOException {
    var scenario = MeasuredCluster.usualScenario();
    scenario.nodes = 3;
    scenario.shards = 32;
    scenario.rate = 5_000;
    scenario.accounts = 50_000;
    try (var cluster = new MeasuredCluster(scenario, folder)) {
      Ledger ledger = cluster.ledger;
      cluster.run(4_000, false);
      long before = ledger.commits;
      cluster.run(10_000, true);
      double commits = (double) (ledger.commits - before);
      Meter meter = cluster.meter;
      ToDoubleFunction<String> count = name -> meter.counts.named(name).count / commits;
      Meter.Kind sent = meter.encoding.total();
      long logged = meter.disks.named(SimulatedDisk.LOG_WRITE).bytes;

      ledger.audit();
      assertThat(ledger.errors).isZero();
      assertSoftly(
          softly -> {
            softly.assertThat(count.applyAsDouble("steps")).as("steps").isBetween(1.0, 60.0);
            softly.assertThat(count.applyAsDouble("log rows")).as("log rows").isBetween(1.0, 8.5);
            softly.assertThat(count.applyAsDouble("table rows")).as("rows").isBetween(1.0, 41.0);
            softly.assertThat(sent.count / commits).as("messages").isBetween(1.0, 17.0);
            softly.assertThat(sent.bytes / commits).as("bytes sent").isBetween(1.0, 4700.0);
            softly.assertThat(logged / commits).as("bytes logged").isBetween(1.0, 4800.0);
            softly.assertThat(ledger.waits.getValueAtPercentile(50)).as("p50").isLessThan(7_000);
          });
    }
  }
}
