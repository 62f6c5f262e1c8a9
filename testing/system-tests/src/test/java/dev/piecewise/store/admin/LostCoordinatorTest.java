package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.client.RetryingClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A coordinator that is lost in mid-commit, and never returns, leaves no key locked. */
class LostCoordinatorTest {
  private static final int DOOMED = 3;
  private static final int GROUPS = 20;
  private static final int KEYS_IN_GROUP = 6;
  private static final int ROUNDS = 10;
  private static final Reply COMMITTED = new Reply.Status("COMMITTED");

  enum Fate {
    KILLED,
    PAUSED
  }

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource
  void itsTransactionsAreFinishedByTheShards(Fate fate) throws Exception {
    // Slow syncs stretch each commit, so that the fault is sure to fall inside some.
    try (var cluster =
            TestCluster.start(dir, 3, 8, "--coordinators", "1", "--sync-delay", "10000");
        var load = new Background(cluster);
        var doomed = cluster.connect(DOOMED);
        var survivors =
            new RetryingClient(
                cluster.forClients().nodes().subList(0, DOOMED), 0, TestCluster.PATIENCE)) {
      load.awaitCommits();
      beginWrites(doomed);
      switch (fate) {
        case KILLED -> cluster.kill(DOOMED);
        case PAUSED -> cluster.pause(DOOMED);
      }

      for (int group = 0; group < GROUPS; group++) {
        var read = new ArrayList<>(List.of("MGET"));
        read.addAll(keys(group));
        List<Reply> values = ((Reply.Sequence) survivors.call(read)).items();
        assertThat(values).as("all of a transaction or none").containsOnly(values.getFirst());
        assertThat(values).as("the first round was acknowledged").doesNotContain(new Reply.Nil());
        assertThat(survivors.call(write(group, "survivor"))).isEqualTo(COMMITTED);
      }
      assertThat(
              cluster.marks("resolved to commit", 0, 1, 2)
                  + cluster.marks("resolved to abort", 0, 1, 2))
          .as("attempts that the shards had to finish")
          .isPositive();
      load.awaitCommits();
      load.stopAndAudit();
      cluster.await("nothing is in doubt", status -> status.inDoubt() == 0);
    }
  }

  /** Returns with one round of writes acknowledged, and the others under way. */
  private static void beginWrites(Client coordinator) throws IOException {
    for (int round = 0; round < ROUNDS; round++) {
      for (int group = 0; group < GROUPS; group++) {
        coordinator.send(write(group, "round-" + round));
      }
      for (int group = 0; round == 0 && group < GROUPS; group++) {
        assertThat(coordinator.receive()).isEqualTo(COMMITTED);
      }
    }
    coordinator.receive();
  }

  private static List<String> keys(int group) {
    return IntStream.range(0, KEYS_IN_GROUP).mapToObj(key -> key + ":of:" + group).toList();
  }

  private static List<String> write(int group, String value) {
    var command = new ArrayList<>(List.of("TXN", value + ":" + group));
    keys(group).forEach(key -> command.addAll(List.of("SET", key, value)));
    return command;
  }
}
