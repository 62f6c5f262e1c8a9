package dev.piecewise.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.audit.wire.Reply;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.ClusterConfig.Member;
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
    var moved = new Member(second.client(), new Address("127.0.3.2", second.peer().port()), false);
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
              Survey.configAt(joiner.client()).node(1).equals(moved)
                  && nodes.status().shards().stream()
                      .anyMatch(it -> Objects.equals(it.leader(), 1)));
      assertThat(nodes.call(2, "MSET", "a", "1", "b", "1")).isEqualTo(new Reply.Status("OK"));

      nodes.kill(2);
      nodes.join(2, 0);
      nodes.awaitAllUp();
      assertThat(nodes.call(2, "MSET", "a", "2", "b", "2")).isEqualTo(new Reply.Status("OK"));
    }
  }
}
