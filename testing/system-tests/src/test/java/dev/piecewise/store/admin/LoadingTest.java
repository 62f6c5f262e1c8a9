package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.ClusterIdentity;
import dev.piecewise.store.node.CommandFiles;
import dev.piecewise.store.node.StoreNode;
import dev.piecewise.store.node.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters that are founded with their keys. */
class LoadingTest {
  @TempDir Path dir;

  /** No log ever held these keys, and at the end no node has the table that it was loaded with. */
  @Test
  void loadedKeysOutliveEveryDisk() throws Exception {
    var keys = new TreeMap<String, String>();
    var inline = new StringBuilder();
    for (int key = 0; key < 500; key++) {
      keys.put("key" + key, "value" + key);
      inline.append("SET key%d value%d\n".formatted(key, key));
    }
    keys.put("large", "x".repeat(50_000));
    String piped = "*3\r\n$3\r\nSET\r\n$5\r\nlarge\r\n$50000\r\n" + keys.get("large") + "\r\n";
    String[] flags = {"--load", file("a", inline.toString()), file("b", piped)};

    try (var cluster = TestCluster.start(dir.resolve("cluster"), 3, 4, flags)) {
      expect(keys, cluster);
      for (int node = 0; node < 3; node++) {
        cluster.kill(node);
        Folders.erase(node == 1 ? cluster.data(node) : cluster.data(node).resolve("table"));
        cluster.start(node);
        cluster.awaitHealthy();
      }
      expect(keys, cluster);
      cluster.run("up", (Object) flags).succeeds();
      cluster.run("up", "--load-ledger", 10).isRefused("only a new cluster is loaded");
    }
  }

  @Test
  void badFilesFoundNothing() throws IOException {
    up("SET a 1\nSET b 2\nSET a 3\n").isRefused("is given twice");
    up("SET a 1\nDEL a\n").isRefused("command 2 of");
    up("SET a 1\n*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$40\r\nshort").isRefused("ends within a command");
    up("").isRefused("holds no command");
    up("SELECT 0\nSET a 1\n").isRefused("is SELECT");
    up("SET name O'Brien\n").isRefused("double quotes");
    up("SET a 1\rSET b 2\r").isRefused("LF or CRLF");
    assertThat(dir.resolve("cluster/cluster.json")).doesNotExist();
  }

  @Test
  void aFileMayHaveAByteOrderMarkAndLackItsLastLineEnd() throws IOException {
    var keys = new CommandFiles(List.of(Path.of(file("keys", "\uFEFFSET a 1\r\nSET b \"2 3\""))));
    var read = new ArrayList<String>();
    keys.read(0, (key, value) -> read.add(key.utf8() + "=" + value.utf8()));
    assertThat(read).containsExactly("a=1", "b=2 3");
  }

  /** B520. */
  @Test
  void aUrlIsNotTakenForAPath() {
    Verb.run("backup", "--dir", dir, "--to", "s3://bucket/monday").isRefused("is a URL");
    Verb.run("up", "--dir", "file:///cluster").isRefused("is a URL");
  }

  @Test
  void aSecondLoadLeavesTheFirstAlone() throws IOException {
    var keys = new CommandFiles(List.of(Path.of(file("keys", "SET a 1\n"))));
    String name = BulkLoader.nameFor("books", keys);
    var config = new ClusterConfig(name, 1, List.of(Ports.member(0, 7400, false)), null);
    Path data = dir.resolve("data");
    Path scratch = data.resolve(BulkLoader.SCRATCH);

    try (BulkLoader first = BulkLoader.pack(config, List.of(0), keys, scratch)) {
      assertThatThrownBy(() -> BulkLoader.pack(config, List.of(0), keys, scratch))
          .hasMessageContaining("in use by another load");

      StoreNode.found(config, 0, data, Optional.of(first));
    }
  }

  /** The digest would use the pipe up, and leave no keys to load. */
  @Test
  void aPipeFoundsNothing() throws Exception {
    Path pipe = dir.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    String feed = "echo SET a 1 > \"$0\"; while :; do : > \"$0\"; done";
    Process writer = new ProcessBuilder("sh", "-c", feed, pipe.toString()).start();
    try {
      String name =
          BulkLoader.nameFor(
              "books", new CommandFiles(List.of(Path.of(file("same", "SET a 1\n")))));
      found(name, "--load", pipe.toString()).isRefused("is not a regular file");
    } finally {
      writer.destroyForcibly().waitFor();
    }
    assertThat(dir.resolve("node")).doesNotExist();
  }

  @Test
  void aFileThatChangesAfterItsDigestFoundsNothing() throws IOException {
    var keys = new CommandFiles(List.of(Path.of(file("keys", "SET a 1\n"))));
    var member = NodeCommand.member("127.0.0.1:1,127.0.0.1:2", false);
    var config =
        new ClusterConfig(
            BulkLoader.nameFor("books", keys),
            2,
            List.of(member),
            null,
            ClusterIdentity.draw(Tuning.DEFAULT));
    var folder = new ClusterFolder(Files.createDirectory(dir.resolve("cluster")));
    for (String changed : List.of("SET a 2\n", "", "SET a 1\nSET b 2\n")) {
      file("keys", changed);
      assertThatThrownBy(() -> folder.found(config, Optional.of(keys)))
          .hasMessageContaining("changed while it was being loaded");
      assertThat(folder.config()).isEmpty();
    }
  }

  @Test
  void foundersThatAreLoadedApartMustAgreeOnTheKeys() {
    String name = "books+keys-000000000000000a";
    found("books", "--load-ledger", "10").isRefused("must be named " + name);
    found(name, "--load-ledger", "11").isRefused("must be named");
    found(name).isRefused("founded with keys");
    found(name, "--load-ledger", "10").succeeds();
    found(name, "--load-ledger", "10").isRefused("not empty");
  }

  private static void expect(Map<String, String> keys, TestCluster cluster) throws IOException {
    try (Client client = cluster.connect(0)) {
      for (var key : keys.entrySet()) {
        assertThat(client.call("GET", key.getKey())).isEqualTo(new Reply.Bulk(key.getValue()));
      }
      assertThat(client.call("DBSIZE")).isEqualTo(new Reply.Numeral(keys.size()));
    }
  }

  private Verb up(String commands) throws IOException {
    String file = file("keys", commands);
    return Verb.run(
        "up", "--dir", dir.resolve("cluster"), "--port", Ports.freeFor(3), "--load", file);
  }

  private Verb found(String name, String... flags) {
    Object[] cluster = {"--cluster", name, "--shards", 2, "--member", "127.0.0.1:1,127.0.0.1:2"};
    return Verb.run(
        "node",
        "--found",
        "--witnesses=127.0.0.1:3",
        "--id",
        0,
        "--data",
        dir.resolve("node"),
        cluster,
        flags);
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }
}
