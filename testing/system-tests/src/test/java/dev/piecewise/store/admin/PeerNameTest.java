package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterConfig.Member;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerNameTest {
  @TempDir Path dir;

  /** The holder cannot resolve the coordinator, so only the coordinator's dial can connect them. */
  @Test
  void aNodeIsFoundAgainWhenItsNameMovesToAnotherMachine() throws Exception {
    int port = Ports.freeFor(2);
    Member first = Ports.member(0, port, false);
    Member second = Ports.member(1, port, true);
    var members =
        List.of(
            new Member(first.client(), new Address("holder.test", first.peer().port()), false),
            new Member(second.client(), new Address("other.test", second.peer().port()), true));
    // Names are not known to be on loopback, so one witness would not do.
    var config =
        new ClusterConfig("books", 1, members, null)
            .withWitnesses(SeparateWitnesses.freeAddresses(3));
    try (var nodes = new SeparateNodes(dir, config)) {
      Files.writeString(nodes.hosts(0), "127.0.1.1 holder.test\n");
      Files.writeString(nodes.hosts(1), "127.0.1.1 holder.test\n127.0.1.2 other.test\n");
      for (int node : List.of(0, 1)) {
        nodes.found(node);
        nodes.start(node);
      }
      nodes.awaitAllUp();
      assertThat(nodes.call(1, "SET", "key", "kept")).isEqualTo(new Reply.Status("OK"));

      nodes.kill(0);
      Files.writeString(nodes.hosts(0), "127.0.3.1 holder.test\n");
      Files.writeString(nodes.hosts(1), "127.0.3.1 holder.test\n127.0.1.2 other.test\n");
      nodes.start(0);

      assertThat(nodes.call(1, "GET", "key")).isEqualTo(new Reply.Bulk("kept"));
    }
  }
}
