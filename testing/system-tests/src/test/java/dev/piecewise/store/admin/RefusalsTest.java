package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Verb;
import dev.piecewise.store.node.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node that cannot start says why in one sentence, and exits with 2. {@link FoundingTest} has the
 * folders that are in use or another's.
 */
@Timeout(60)
class RefusalsTest {
  private final int port = Ports.freeFor(1);
  private final String client = "127.0.0.1:" + port;
  private final String peer = "127.0.1.1:" + (port + 500);

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          --sharts=4                | Unknown option: '--sharts=4'
          --threads=many            | 'many' is not an int
          --threads=-1              | cannot be negative
          --retention=0             | above zero
          --save-every=0            | above zero
          --id=1                    | only once
          --member=nonsense         | is not CLIENT,PEER
          --member=a:1,b:99999      | is not a valid HOST:PORT
          --config=cluster.json     | mutually exclusive
          """)
  void aWrongFlag(String flag, String reason) {
    isRefused(node(client, peer, dir, flag), reason);
    assertThat(dir).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                             | is not valid
          null                                           | holds nothing
          {"name": "a"                                   | is not valid
          {"name": "a", "shards": 1, "nodes": []}        | a node that holds shards
          {"name": "a", "shards": 1, "nodes": [null]}    | cannot be null
          {"name": "a", "shards": 1, "nodes": [{}]}      | a client and a peer address
          {"name": "a\\nb", "shards": 1, "nodes": []}    | on one line
          {"name": "a", "shards": 1, "nodes": [{"client": "a:1", "peer": "a:2", "port": 3}]} | no field "port"
          """)
  void aWrongFile(String text, String reason) throws IOException {
    Path file = Files.writeString(dir.resolve("cluster.json"), text);
    isRefused(Verb.run("node", "--config", file, "--id", 0, "--data", dir), reason);
  }

  @Test
  void aPortInUse() throws IOException {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      isRefused(node(client, peer, dir), "clients on " + client + ": the address is in use");
    }
    try (var _ = new ServerSocket(port + 500, 1, InetAddress.ofLiteral("127.0.1.1"))) {
      isRefused(node(client, peer, dir), "peers on " + peer + ": the address is in use");
    }
  }

  @Test
  void anAddressOfAnotherMachine() {
    isRefused(node("192.0.2.1:7400", peer, dir), "192.0.2.1:7400: it is not an address of this");
    isRefused(node(client, "192.0.2.1:7900", dir), "192.0.2.1:7900: it is not an address of this");
    isRefused(node(client, "[nowhere]:7900", dir), "7900: the host is unknown");
  }

  @Test
  void aFolderThatIsAFileOrSomeoneElses() throws IOException {
    isRefused(node(client, peer, Files.createFile(dir.resolve("file"))), "file is not a folder");

    Path diary = Files.createFile(Files.createDirectory(dir.resolve("log")).resolve("diary.log"));
    isRefused(node(client, peer, dir), "holds data but no readable file named owner");
    assertThat(diary).exists();
  }

  @Test
  void aNodeThatIsDescribedAsRemovedEndsWithSuccess() throws IOException {
    var members =
        List.of(Ports.member(0, port, false), Ports.member(1, port, false).asJoined().asRemoved());
    Path file = dir.resolve("cluster.json");
    Folders.writeConfig(file, new ClusterConfig("books", 1, members, null));
    var secret = new SecretFile(dir.resolve("secret"));
    secret.draw();

    Verb verb =
        Verb.run(
            "node",
            "--config",
            file,
            "--id=1",
            "--data",
            dir.resolve("data"),
            "--secret-file",
            secret.path());

    assertThat(verb.succeeds().out()).contains("has been removed");
  }

  private static Verb node(String client, String peer, Path data, String... more) {
    String member = "--member=" + client + "," + peer;
    return Verb.run(
        "node", "--cluster=books", "--shards=2", member, "--id=0", "--data", data, more);
  }

  private static void isRefused(Verb verb, String reason) {
    verb.isRefused(reason);
    assertThat(verb.err().strip())
        .endsWith(".")
        .doesNotContain("Exception", "java.", "dev.piecewise");
  }
}
