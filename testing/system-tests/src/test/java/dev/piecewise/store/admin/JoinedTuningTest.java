package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JoinedTuningTest {
  @TempDir Path dir;

  @Test
  void aFoundersFolderIsRefusedBeforeAnyNodeHasJoined() throws Exception {
    int port = Ports.freeFor(2);
    var other = Ports.member(1, port, false);
    try (var cluster = TestCluster.start(dir, 1, 1)) {
      Verb.run(
              "node",
              "--join=127.0.0.1:" + cluster.port(0),
              "--as=" + other.client() + "," + other.peer(),
              "--data=" + cluster.data(0),
              "--secret-file=" + new ClusterFolder(dir).secretFile().path())
          .isRefused("is another node's folder");

      assertThat(cluster.status().nodes()).hasSize(1);
    }
  }

  @Test
  void aNodeThatJoinsDoesNotTakeOverItsContactsLeaveToFlush() throws Exception {
    int port = Ports.freeFor(2);
    var founder = Ports.member(0, port, false);
    var config = new ClusterConfig("books", 1, List.of(founder), null);
    try (var nodes = new SeparateNodes(dir, config)) {
      nodes.found(0);
      nodes.start(0, "--allow-flush");
      nodes.awaitLog(0, "serves clients");
      nodes.describe(config.withNodes(List.of(founder, Ports.member(1, port, true).asJoined())));
      nodes.join(1, 0, "--no-shards");
      nodes.awaitLog(1, "serves clients");

      assertThat(nodes.call(1, "FLUSHALL")).isInstanceOf(Reply.Failure.class);
      assertThat(nodes.call(0, "FLUSHALL")).isEqualTo(new Reply.Status("OK"));
    }
  }
}
