package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The verb {@code remove}, on real processes. */
@Execution(ExecutionMode.CONCURRENT)
class RemovalTest {
  @TempDir Path dir;

  @Test
  void aLiveNodeStopsAndANewOneTakesItsAddresses() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 2, "--no-balance")) {
      cluster.run("remove", 0).isRefused("drain it first");
      cluster.run("remove", 9).isRefused("there is no node 9");
      cluster.run("drain", 0).succeeds();
      cluster.run("remove", 0).succeeds();
      cluster.await("its process ends", _ -> local().process(0).isEmpty());
      assertThat(local().folder().log(0)).content().contains("Node 0 has been removed");
      assertThat(ids(cluster.status())).containsExactly(1, 2, 3);

      long epoch = local().survey().atlas().epoch();
      cluster.run("remove", 0).succeeds();
      cluster.run("drain", 0, "--undo").isRefused("node 0 has been removed");
      cluster.run("move", 0, "--to", "0,1,2").isRefused("node 0 has been removed");
      cluster.run("start", 0).isRefused("node 0 has been removed");
      assertThat(local().survey().atlas().epoch()).isEqualTo(epoch);

      Process successor = join(cluster.port(1), local().config().node(0));
      try {
        cluster.await(
            "it is up under a new id",
            status ->
                ids(status).equals(List.of(1, 2, 3, 4))
                    && status.nodes().getLast().state() == Status.Life.UP);
        cluster.run("move", 0, "--to", "4,1,2").succeeds();
        cluster.awaitHealthy();
        try (var client = cluster.connect(0)) {
          assertThat(client.call("SET", "b", "1")).isEqualTo(new Reply.Status("OK"));
        }
      } finally {
        successor.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void nodesThatWereRemovedWhileDeadDoNotComeBack() throws Exception {
    try (var cluster = TestCluster.start(dir, 4, 2, "--no-balance", "--coordinators=1")) {
      cluster.kill(3);
      cluster.kill(4);
      cluster.run("drain", 3).succeeds();
      cluster.run("remove", 3).succeeds();
      // This way the cluster's folder does not hear of it, so up starts the node once more.
      Verb.run("remove", 4, "--connect", "127.0.0.1:" + cluster.port(0)).succeeds();

      cluster.run("down").succeeds();
      cluster.run("up").succeeds();
      assertThat(local().process(3)).isEmpty();
      cluster.await("the other stops by itself", _ -> local().process(4).isEmpty());
      assertThat(local().folder().log(4)).content().contains("Node 4 has been removed");
      cluster.awaitHealthy();
      assertThat(ids(cluster.status())).containsExactly(0, 1, 2);
    }
  }

  private LocalCluster local() {
    return LocalCluster.in(new ClusterFolder(dir));
  }

  private static List<Integer> ids(Status status) {
    return status.nodes().stream().map(Status.Node::id).toList();
  }

  private Process join(int contact, ClusterConfig.Member addresses) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:ActiveProcessorCount=2",
            "-Xmx512m",
            "-cp",
            System.getProperty("java.class.path"),
            Piecewise.class.getName(),
            "node",
            "--join=127.0.0.1:" + contact,
            "--as=" + addresses.client() + "," + addresses.peer(),
            "--data=" + dir.resolve("successor"),
            "--until-end-of-input")
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("successor.log").toFile())
        .start();
  }
}
