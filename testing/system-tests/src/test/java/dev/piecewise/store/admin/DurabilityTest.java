package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.faults.Snapshot;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes and real disks, under load: nothing acknowledged is ever lost. */
class DurabilityTest {
  private static final int SHARDS = 6;
  private static final String OFTEN = "40";
  private static final String NEVER = "1000000";

  enum Damage {
    ERASED,
    OLDER_COPY
  }

  @TempDir Path dir;
  @TempDir Path attic;

  @ParameterizedTest(name = "saving every {0} commands")
  @ValueSource(strings = {OFTEN, NEVER})
  void everythingAcknowledgedSurvivesTheKillingOfEveryNode(String saveEvery) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS, "--save-every", saveEvery);
        var load = new Background(cluster)) {
      for (int round = 0; round < 2; round++) {
        load.awaitCommits();
        cluster.killAll();
        cluster.run("up").succeeds();
      }
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /**
   * Nodes 0 and 1 acknowledge what node 2 has not seen. Then node 1 loses it, and node 0 falls
   * silent. Plain Raft would now let 1 and 2 elect a leader that has never heard of those writes.
   */
  @ParameterizedTest
  @EnumSource
  void aDamagedNodeDoesNotCountUntilItHasCaughtUp(Damage damage) throws Exception {
    try (var cluster =
            TestCluster.start(dir, 3, SHARDS, "--save-every", NEVER, "--demote-after=0");
        var load = new Background(cluster)) {
      load.awaitCommits();
      keepCopy(cluster, 1);
      cluster.awaitHealthy();
      cluster.pause(2);
      load.awaitCommits();
      cluster.pause(0);
      damage(cluster, 1, damage);
      cluster.resume(2);

      for (int node : List.of(1, 2)) {
        try (var client = cluster.connect(node)) {
          assertThat(client.call("GET", "acct:00000000000")).matches(Reply::asksAgain);
        }
      }
      Status meanwhile = cluster.status();
      assertThat(meanwhile.nodes().get(1).state()).isEqualTo(Life.RECOVERING);
      assertThat(meanwhile.count(Health.UNAVAILABLE)).isEqualTo(SHARDS);

      cluster.resume(0);
      cluster.awaitHealthy();
      cluster.kill(0);
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /** At the end no original folder is left, so all that the audit reads has come by catching up. */
  @ParameterizedTest
  @EnumSource
  void eachNodeInTurnIsDamagedAndCatchesUpFromASnapshot(Damage damage) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, SHARDS, "--save-every", OFTEN);
        var load = new Background(cluster)) {
      load.awaitCommits();
      for (int node = 0; node < 3; node++) {
        keepCopy(cluster, node);
      }
      Scenes.writeUntilLogsAreCut(cluster, load::awaitCommits);
      for (int node = 0; node < 3; node++) {
        cluster.awaitHealthy();
        for (int stretch = 0; stretch < 3; stretch++) {
          load.awaitCommits();
        }
        damage(cluster, node, damage);
        cluster.awaitHealthy();
        assertThat(cluster.marks("table copied", node))
            .as("snapshots taken by %d", node)
            .isPositive();
      }
      load.awaitCommits();
      load.stopAndAudit();
    }
  }

  /** Copies the folder of a paused node, as a snapshot of its machine would. */
  private void keepCopy(TestCluster cluster, int node) throws IOException {
    cluster.pause(node);
    copy(cluster.data(node), attic.resolve("copy-" + node));
    cluster.resume(node);
  }

  private void damage(TestCluster cluster, int node, Damage damage) throws IOException {
    cluster.kill(node);
    if (damage == Damage.OLDER_COPY) {
      Snapshot.putBack(attic.resolve("copy-" + node), cluster.data(node));
    } else {
      Folders.erase(cluster.data(node));
    }
    cluster.start(node);
  }

  static void copy(Path from, Path to) throws IOException {
    try (var paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
