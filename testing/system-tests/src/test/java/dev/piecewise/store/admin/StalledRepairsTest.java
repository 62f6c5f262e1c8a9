package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.admin.Status.Health;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repairs that cannot end, on real processes. */
class StalledRepairsTest {
  private static final int DEAD = 4;
  private static final int RESTARTED = 3;

  @TempDir Path dir;

  /**
   * A shard with a dead replica and a restarted one has no quorum, but the directory cannot tell.
   */
  @Test
  void shardsWithAQuorumAreRepairedThoughMoreThanEightOthersHaveNone() {
    try (var cluster = TestCluster.start(dir, 5, 40, "--no-balance", "--repair-after=12")) {
      List<Integer> stuck =
          cluster.status().shards().stream()
              .filter(shard -> shard.replicas().containsAll(List.of(DEAD, RESTARTED)))
              .map(Status.Shard::id)
              .toList();
      assertThat(stuck).hasSizeGreaterThan(8).hasSizeLessThan((int) cluster.status().heldBy(DEAD));

      cluster.kill(DEAD);
      cluster.kill(RESTARTED);
      cluster.start(RESTARTED);
      Status repaired =
          cluster.await(
              "all other shards are repaired",
              status ->
                  status.shards().stream()
                      .allMatch(
                          shard -> stuck.contains(shard.id()) || shard.state() == Health.HEALTHY));
      assertThat(repaired.count(Health.UNAVAILABLE)).isEqualTo(stuck.size());

      cluster.start(DEAD);
      cluster.awaitHealthy();
    }
  }
}
