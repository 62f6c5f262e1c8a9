package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a start learns its founding, where nodes have joined or left since its description. */
class ChangedMembersTest {
  private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
  private static final int JOINER = 3;

  private final int port = Ports.freeFor(4);
  private final List<ClusterConfig.Member> members =
      IntStream.rangeClosed(0, JOINER)
          .mapToObj(
              id ->
                  id == JOINER
                      ? Ports.member(id, port, false).asJoined()
                      : Ports.member(id, port, false))
          .toList();
  private final ClusterConfig founded =
      new ClusterConfig("books", 1, members.subList(0, JOINER), null);

  @TempDir Path dir;

  /** B507. Its description is as old as its joining, and no other node runs. */
  @Test
  void aNodeThatJoinedGetsItsLeaseOnANewMachineFromTheWitnessAlone() throws Exception {
    try (var nodes = new SeparateNodes(dir, founded)) {
      replaceTheLastFounder(nodes);
      nodes.killAll();
      nodes.replaceMachines();

      nodes.join(JOINER, 0);
      nodes.awaitLog(JOINER, "serves clients");

      nodes.await(
          "it has its lease",
          () -> {
            var report = ClusterSnapshot.of(founded.withNodes(members)).reports().get(JOINER);
            return report != null && report.disk().hasLease();
          });
    }
  }

  /** B344. Of the nodes that it describes, none runs. */
  @Test
  void aFounderOnANewMachineWaitsForNoDescribedNode() throws Exception {
    try (var nodes = new SeparateNodes(dir, founded)) {
      replaceTheLastFounder(nodes);
      List.of(0, 1).forEach(nodes::kill);
      nodes.replaceMachines();
      nodes.describe(founded);

      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
    }
  }

  /** B344. */
  @Test
  void anEmptyFolderWaitsForNoNodeThatWasRemoved() throws Exception {
    try (var nodes = new SeparateNodes(dir, founded)) {
      replaceTheLastFounder(nodes);
      nodes.kill(0);
      Folders.erase(nodes.data(0));
      nodes.describe(founded);

      nodes.start(0);
      nodes.awaitLog(0, "serves clients");
      assertThat(nodes.call(0, "GET", "k")).isEqualTo(new Reply.Bulk("saved"));
    }
  }

  private void replaceTheLastFounder(SeparateNodes nodes) throws Exception {
    FOUNDERS.forEach(nodes::found);
    nodes.restartAll();
    nodes.awaitAllUp();
    assertThat(nodes.call(0, "SET", "k", "saved")).isEqualTo(new Reply.Status("OK"));
    nodes.describe(founded.withNodes(members));
    nodes.join(JOINER, 0);
    nodes.awaitLog(JOINER, "serves clients");
    nodes.awaitAllUp();
    nodes.run(0, "drain", 2).succeeds();
    nodes.run(0, "remove", 2).succeeds();
    nodes.kill(2);
    nodes.awaitAllUp();
  }
}
