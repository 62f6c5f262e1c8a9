package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import dev.piecewise.store.node.Connectivity;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedPeerTest {
  @TempDir Path dir;

  /** Nobody has a reason to dial a node that only coordinates, so it must know where to dial. */
  @Test
  void aNodeThatHasJoinedRemembersAPeersNewAddressAcrossARestart() throws Exception {
    int port = Ports.freeFor(3);
    Member first = Ports.member(0, port, false);
    Member second = Ports.member(1, port, false);
    Member joiner = Ports.member(2, port, true);
    var moved =
        new Member(second.client(), new Address("127.0.3.2", second.peer().port()), false)
            .withHttp(second.http());
    var config = new ClusterConfig("books", 2, List.of(first, second, joiner), null);
    try (var nodes = new SeparateNodes(dir, config)) {
      for (int node : List.of(0, 1)) {
        nodes.found(node);
        nodes.start(node);
      }
      nodes.awaitLog(0, "serves clients");
      nodes.join(2, 0);
      nodes.awaitAllUp();

      nodes.kill(1);
      nodes.describe(config.withNodes(List.of(first, moved, joiner)));
      nodes.start(1);
      nodes.await(
          "node 2 knows the new address, and node 1 leads again",
          () ->
              ClusterSnapshot.configAt(joiner.client(), Connectivity.PLAIN).node(1).equals(moved)
                  && nodes.status().shards().stream()
                      .anyMatch(it -> Objects.equals(it.leader(), 1)));
      assertThat(nodes.call(2, "MSET", "a", "1", "b", "1")).isEqualTo(new Reply.Status("OK"));

      nodes.kill(2);
      nodes.join(2, 0);
      nodes.awaitAllUp();
      assertThat(nodes.call(2, "MSET", "a", "2", "b", "2")).isEqualTo(new Reply.Status("OK"));
    }
  }

  @Test
  void aLocalClusterResumesOnAnotherPort() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.killAll();

      cluster.run("up", "--port", Ports.freeFor(3)).succeeds();

      assertThat(cluster.run("status").out()).contains("1 healthy");
    }
  }

  /** The topology has the old address of a node that joined, until the directory serves again. */
  @Test
  void allNodesTakeNewAddressesOnAnOperatorsWord() throws Exception {
    int port = Ports.freeFor(4);
    var before = List.of(Ports.member(0, port, false), Ports.member(1, port, false).asJoined());
    var after = List.of(Ports.member(2, port, false), Ports.member(3, port, false).asJoined());
    var config = new ClusterConfig("books", 1, before.subList(0, 1), null);
    try (var nodes = new SeparateNodes(dir, config);
        var next = new SeparateWitnesses(dir.resolve("next"), SeparateWitnesses.freeAddresses(1))) {
      nodes.found(0);
      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      nodes.describe(config.withNodes(before));
      nodes.join(1, 0);
      nodes.await(
          "both nodes hold the directory", () -> nodes.status().directoryReplicas().size() == 2);
      nodes.awaitAllUp();
      assertThat(nodes.call(0, "SET", "a", "1")).isEqualTo(new Reply.Status("OK"));
      nodes.killAll();

      nodes.describe(config.withNodes(after));
      nodes.start(0);
      nodes.start(1);
      nodes.await(
          "both nodes answer",
          () -> ClusterSnapshot.of(config.withNodes(after)).reports().size() == 2);
      Verb.run(
              "recover",
              "--connect",
              after.getFirst().client(),
              "--accept-data-loss",
              "--witness",
              next.startOnce().list(),
              "--timeout",
              "90s")
          .succeeds();

      nodes.awaitAllUp();
      assertThat(nodes.call(1, "GET", "a")).isEqualTo(new Reply.Bulk("1"));
    }
  }
}
