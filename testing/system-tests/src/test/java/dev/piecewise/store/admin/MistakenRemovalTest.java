package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Only the topology says that a node has been removed: no exit code does, and no description. */
@Timeout(300)
class MistakenRemovalTest {
  @TempDir Path dir;

  @Test
  void aNodeThatIsTerminatedDuringUpStaysAMember() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.kill(0);
      cluster.pause(2);
      var up = CompletableFuture.supplyAsync(() -> cluster.run("up"));
      while (cluster.log(0).split("Node 0 serves clients", -1).length < 3) {
        Thread.sleep(50);
      }
      cluster.await("node 0 answers", it -> it.nodes().getFirst().state() != Status.Life.DOWN);
      cluster.terminate(0);
      cluster.resume(2);

      Verb ended = up.get();
      assertThat(described().ids()).containsExactly(0, 1, 2);
      assertThat(ended.exitCode()).isEqualTo(Exit.FAILED);
      assertThat(ended.err()).contains("node 0 stopped during the start");
      cluster.run("up").succeeds();
      cluster.awaitHealthy();
    }
  }

  @Test
  void nodesThatOnlyTheDescriptionCallsRemovedAreNotGivenUp() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      var nodes = new ArrayList<>(described().nodes());
      for (int id = 0; id < 2; id++) {
        cluster.kill(id);
        nodes.set(id, nodes.get(id).asRemoved());
      }
      Folders.writeConfig(new ClusterFolder(dir).configFile(), described().withNodes(nodes));
      cluster.kill(2);
      cluster.start(2);

      Status status = cluster.await("it lists all members", it -> it.nodes().size() == 3);
      assertThat(status.ownerOf(0).diagnosis().causes())
          .containsKey(ReplicaCondition.DOWN)
          .doesNotContainKey(ReplicaCondition.REMOVED);
      cluster.run("recover", "--accept-data-loss").isRefused("nodes [0, 1] do not answer");
      cluster.start(0);
      cluster.start(1);
      cluster.awaitHealthy();
      assertThat(described().ids()).containsExactly(0, 1, 2);
    }
  }

  private ClusterConfig described() {
    return new ClusterFolder(dir).config().orElseThrow();
  }
}
