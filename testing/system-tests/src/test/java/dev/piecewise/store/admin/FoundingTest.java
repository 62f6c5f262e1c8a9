package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.admin.Status.Health;
import dev.piecewise.store.admin.Status.Life;
import dev.piecewise.store.client.Reply;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster is founded once, on purpose, and a folder serves only the node that it belongs to. */
class FoundingTest {
  private static final String WITNESS = "--witnesses=127.0.72.1:7950";

  @TempDir Path dir;

  private Verb node(String name, int shards, int id, Path data, String... more) {
    int port = Ports.freeFor(2);
    String[] members = {
      "--member=127.0.0.1:%d,127.0.1.1:%d".formatted(port, port + 500),
      "--member=127.0.0.1:%d,127.0.1.2:%d".formatted(port + 1, port + 500)
    };
    return Verb.run(
        "node", "--cluster", name, "--shards", shards, members, "--id", id, "--data", data, more);
  }

  @Test
  void emptyFoldersNeverFoundACluster() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      cluster.killAll();
      for (int node = 0; node < 3; node++) {
        Folders.erase(cluster.data(node));
        cluster.start(node);
      }

      try (var client = cluster.connect(0)) {
        assertThat(client.call("GET", "anything")).matches(Reply::asksAgain);
      }
      Status status =
          cluster.await(
              "all answer", it -> it.nodes().stream().noneMatch(node -> node.state() == Life.DOWN));
      assertThat(status.count(Health.UNAVAILABLE)).isEqualTo(2);
      assertThat(status.nodes()).map(Status.Node::state).containsOnly(Life.RECOVERING);
    }
  }

  @Test
  void anInterruptedFoundingIsBegunAgain() throws Exception {
    Files.writeString(
        dir.resolve("founding.json"),
        """
        {"name": "abandoned", "shards": 9, "nodes": [{"client": "a:1", "peer": "a:2"},
                                                     {"client": "b:1", "peer": "b:2"}]}
        """);
    node("abandoned", 9, 0, dir.resolve("node-0"), "--found", WITNESS).succeeds();
    Files.writeString(Files.createDirectory(dir.resolve("node-1")).resolve("half-made"), "");
    Verb.run("start", "--dir", dir, 0).isRefused("no cluster in");

    try (var cluster = TestCluster.start(dir, 3, 2)) {
      assertThat(cluster.status().shards()).hasSize(2);
    }
  }

  @Test
  void foldersThatMayHaveServedAreNeverFoundedAgain() {
    Path data = dir.resolve("node-0");
    node("books", 2, 0, data, "--found", WITNESS).succeeds();

    node("books", 2, 0, data, "--found", WITNESS).isRefused("not empty");
    Verb.run("up", "--dir", dir, "--port", Ports.freeFor(3)).isRefused("no cluster.json");
    assertThat(data).isNotEmptyDirectory();
  }

  @Test
  void aFoundingNeedsItsWitnessesNamed() {
    Path data = dir.resolve("node-0");

    node("books", 2, 0, data, "--found").isRefused("PIECEWISE_WITNESSES");
    node("books", 2, 0, data, "--found", "--witnesses=a:1,b:1").isRefused("three witnesses");

    assertThat(data).doesNotExist();
  }

  @Test
  void aFolderIsRefusedToAnotherClusterLayoutOrNode() {
    node("books", 2, 0, dir, "--found", WITNESS).succeeds();

    node("music", 2, 0, dir).isRefused("books");
    node("books", 3, 0, dir).isRefused("2-shards");
    node("books", 2, 1, dir).isRefused("node 0");
  }

  @Test
  void aFolderInUseOrOfAnotherNodeStopsTheStart() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 2)) {
      Verb.run(
              "node", "--config", dir.resolve("cluster.json"), "--id", 0, "--data", cluster.data(0))
          .isRefused("in use");

      cluster.kill(1);
      Folders.erase(cluster.data(1));
      node("books", 2, 1, cluster.data(1), "--found", WITNESS).succeeds();
      cluster.run("start", 1).isRefused("books");
    }
  }

  @Test
  void aPortInUseStopsTheStartBeforeAnythingIsFounded() throws Exception {
    int port = Ports.freeFor(3);
    try (var _ = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      Verb.run("up", "--dir", dir, "--port", port)
          .isRefused("127.0.0.1:" + (port + 1) + " is in use");
    }

    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }
}
