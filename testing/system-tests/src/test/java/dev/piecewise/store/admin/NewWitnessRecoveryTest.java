package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code recover --witness}. */
@Timeout(300)
class NewWitnessRecoveryTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  @TempDir Path dir;

  @Test
  void aCopyAtTheOriginalsAddressesDoesNotTakeItsWitness() throws Exception {
    Path folder = dir.resolve("c");
    try (var cluster = TestCluster.start(folder, 1, 1)) {
      var logins = new Logins(cluster);
      cluster.run("witness", dir.resolve("share")).succeeds();
      logins.asOperator(0, "SET k balance");
      cluster.terminate(0);
      Files.move(folder, dir.resolve("original"));
      DurabilityTest.copy(dir.resolve("original"), folder);
      cluster.start(0);

      cluster
          .run("recover", "--accept-data-loss", "--witness", dir.resolve("spare"))
          .isRefused("would stop the original");

      cluster.terminate(0);
      Files.move(folder, dir.resolve("copy"));
      Files.move(dir.resolve("original"), folder);
      cluster.start(0);
      cluster.awaitHealthy();
      assertThat(logins.asOperator(0, "GET k")).contains("balance");
    }
  }

  @Test
  void survivorsThatMayHaveBeenReplacedAreNamedAndNotWaitedFor() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1)) {
      Files.move(cluster.witness(), dir.resolve("lost"));
      NODES.forEach(cluster::pause);
      // Longer than a lease.
      Thread.sleep(5_000);
      NODES.forEach(cluster::resume);
      var local = LocalCluster.in(new ClusterFolder(dir.resolve("c")));
      cluster.await(
          "all are in doubt",
          _ ->
              local.survey().reports().values().stream()
                      .filter(it -> it.disk().lease().inDoubt())
                      .count()
                  == NODES.size());

      Object[] flags = {"--accept-data-loss", "--witness", dir.resolve("next"), "--timeout=60s"};
      cluster.run("recover", flags).isRefused("run resume");
    }
  }

  /** B241. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void survivorsThatRestartBeforeTheirTopologyNamesItKeepTheirLogs(boolean isFormerLost)
      throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1)) {
      var logins = new Logins(cluster);
      logins.asOperator(0, "SET k balance");
      cluster.awaitHealthy();
      if (isFormerLost) {
        Files.move(cluster.witness(), dir.resolve("lost"));
      }
      Object[] flags = {"--accept-data-loss", "--witness", dir.resolve("next")};
      // Beginning a generation takes longer than this, so the run stops there.
      cluster.await(
          "a generation has begun",
          _ -> cluster.run("recover", flags, "--timeout=1s").out().contains("Generation"));
      cluster.killAll();
      NODES.forEach(cluster::start);

      cluster.await("the shard leads", it -> it.shards().getFirst().leader() != null);
      assertThat(cluster.run("recover", flags).succeeds().out()).doesNotContain("may be lost");
      assertThat(logins.asOperator(0, "GET k")).contains("balance");
    }
  }
}
