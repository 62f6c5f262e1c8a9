package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.cli.audit.InProcessSubcommands;
import dev.piecewise.runtime.net.ClusterIdQuery;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.PeerSockets;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterConfig.Member;
import dev.piecewise.store.node.CommandFiles;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.OperatorToken;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Where a cluster's secret comes from, and what can be done without it. */
@Timeout(300)
class SecretTest {
  @TempDir Path home;

  @Test
  void theTokenIsTheDocumentedOne() {
    assertThat(new OperatorToken(new ClusterSecret("key".getBytes(UTF_8))).text())
        .isEqualTo("69f1813e9d1ab1bf63b46c9b3be7e87764a66afe49839528aa25c46e8ed3c42a");
  }

  @Test
  void aNodeNeedsASecret() throws Exception {
    Object[] node = {
      "node", "--cluster=c", "--shards=1", "--member=a:1,a:2", "--id=0", "--data=" + home, "--found"
    };
    withoutEnvironment(node).isRefused("/dev/urandom");
    Verb.run(node, "--secret-file", home.resolve("missing")).isRefused("cannot read");
    Verb.run(node, "--secret-file", "/dev/null").isRefused("is empty");
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void upDrawsASecretThatGuardsItsCluster() throws Exception {
    Path dir = Files.createDirectory(home.resolve("cluster"));
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    var folder = new ClusterFolder(dir, Optional.empty());
    try {
      withoutEnvironment("up", "--dir", dir, "--nodes=1", "--shards=1", "--port", Ports.freeFor(1))
          .succeeds();
      LocalCluster cluster = LocalCluster.in(folder);
      Member node = cluster.config().node(0);
      Path file = folder.secretFile().path();
      for (Path path : List.of(dir, file, folder.data(0), folder.log(0), folder.configFile())) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("the permissions of %s", path)
            .endsWith("------");
      }

      refusesStrangers(node);
      withoutEnvironment("split", 0, "--connect", node.client()).isRefused("--secret-file");
      Verb.run("split", 0, "--dir", dir).isRefused("has another secret");
      assertThat(
              withoutEnvironment("status", "--connect", node.client(), "--json")
                  .json()
                  .get("shards"))
          .hasSize(1);

      withoutEnvironment("split", 0, "--dir", dir).succeeds();
      Verb.run("split", 0, "--connect", node.client(), "--secret-file", file).succeeds();
      ClusterSecret clusterSecret = folder.secretFile().read();
      try (var operator =
          Operators.logIn(node.client(), Connectivity.PLAIN, clusterSecret, TestCluster.PATIENCE)) {
        String far = "h".repeat(256) + ":1";
        assertThat(operator.call("PIECEWISE", "CHANGE", "1", "JOIN", far, far + "0", "true"))
            .isEqualTo(new Reply.Failure("ERR a host's name has at most 255 bytes"));
      }
      keepsTheTokenFromARelay(node, clusterSecret);
      String arguments = cluster.process(0).orElseThrow().info().commandLine().orElseThrow();
      assertThat(arguments + Files.readString(folder.log(0)))
          .doesNotContain(Files.readString(file), new OperatorToken(clusterSecret).text());
    } finally {
      Verb.run("down", "--dir", dir);
    }
  }

  @Test
  void anEmptyFolderIsClosedToOthersBeforeKeysAreLoadedIntoIt() throws Exception {
    Path data = Files.createDirectory(home.resolve("data"));
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path keys = Files.writeString(home.resolve("keys"), "SET k v\n");
    String name = BulkLoader.nameFor("c", new CommandFiles(List.of(keys)));
    Object[] cluster = {"--cluster", name, "--shards=1", "--member=127.0.0.1:1,127.0.0.1:2"};

    Verb.run(
            "node",
            cluster,
            "--id=0",
            "--data",
            data,
            "--found",
            "--witnesses=127.0.0.1:3",
            "--load",
            keys)
        .succeeds();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
        .isEqualTo("rwx------");
  }

  /** The relay passes on what the verb says first, and then answers as if all were well. */
  private static void keepsTheTokenFromARelay(Member node, ClusterSecret clusterSecret)
      throws Exception {
    try (var relay = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        var onward = new Client(node.client().resolve(), TestCluster.PATIENCE)) {
      var place = new Address("127.0.0.1", relay.getLocalPort());
      var verb =
          new FutureTask<>(
              () ->
                  Operators.logIn(place, Connectivity.PLAIN, clusterSecret, TestCluster.PATIENCE));
      Thread.startVirtualThread(verb);
      try (Socket victim = relay.accept()) {
        var heard = new BufferedReader(new InputStreamReader(victim.getInputStream(), UTF_8));
        List<String> words =
            heard.lines().filter(line -> !line.matches("[*$].*")).limit(3).toList();
        assertThat(words).doesNotContain(new OperatorToken(clusterSecret).text());
        assertThat(onward.call(words).toString()).contains("WRONGPASS");
        victim.getOutputStream().write("+OK\r\n".getBytes(UTF_8));
        assertThat(heard.readLine()).isNull();
      }
      assertThatThrownBy(verb::get).hasMessageContaining("did not prove itself");
    }
  }

  private static void refusesStrangers(Member node) throws IOException {
    var stranger = new InetSocketAddress("127.0.9.66", 0);
    assertThat(
            ClusterIdQuery.ask(
                ClusterSecret.draw(), PeerSockets.at(stranger), 0, node.peer().resolve()))
        .isEmpty();
    try (var client = new Client(node.client().resolve(), TestCluster.PATIENCE)) {
      assertThat(PlacementTest.insist(client, "SET", "k", "v")).isEqualTo(new Reply.Status("OK"));
      client.call("AUTH", "operator", new OperatorToken(ClusterSecret.draw()).text());
      for (String order : List.of("CHANGE 1 LOST 0", "recover LOST 0", "RECONCILE x")) {
        assertThat(client.call(("PIECEWISE " + order).split(" ", -1)).toString())
            .contains("NOPERM");
      }
    }
  }

  /** Runs a verb in a process that lacks the secret that all other tests share. */
  private static Verb withoutEnvironment(Object... arguments) throws Exception {
    var command = new ArrayList<>(new InProcessSubcommands().launcher());
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command);
    builder.environment().remove(SecretFile.VARIABLE);
    Process process = builder.start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Verb(process.waitFor(), out, err);
  }
}
