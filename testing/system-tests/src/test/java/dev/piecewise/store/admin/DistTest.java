package dev.piecewise.store.admin;

import static dev.piecewise.cli.Requests.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Piecewise;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Dialler;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.version.Release;
import dev.piecewise.store.node.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class DistTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);

  /** Where the numbers of their processes begin. */
  private static final int WITNESSES = 100;

  private static final String SECURE =
      " --secure --tls-cert-file node.crt --tls-key-file node.key --tls-ca-cert-file ca.crt";
  private static final String USER = "SETUSER cards on >pw ~cards:* +@read +@write\n";
  private static final String TRANSFER = "TXN cards:t1 ADD cards:alice -30 ADD cards:bob 30";

  private final int port = Ports.freeFor(6);
  private boolean transferred;

  @TempDir Path dir;

  /** Follows "Deploying" in docs/operating.md. */
  @Test
  void aClusterRunsFromTheArchiveOnAHardenedMachine() throws Exception {
    try (var installed = new Installation()) {
      assertThat(installed.run("--version").succeeds().out()).contains(Release.NAME);
      assertListsEveryLibrary(installed.home());
      assertThat(installed.home().resolve("docs/operating.md")).isNotEmptyFile();
      everyLinkLeadsSomewhere(installed.home());
      assertThat(installed.home().resolve("systemd/piecewise.service")).isNotEmptyFile();
      assertWritesOnlyToItsStateDirectory(
          installed.home().resolve("systemd/piecewise-witness.service"));

      prepare(installed);
      installed.write("hosts", hostsOf(2));
      startWitnesses(installed, "first");
      found(installed, "");
      installed.start(
          0,
          flagsOf(0) + " --listen 127.0.0.1:%d,node0.test:%d".formatted(port + 1, port + 500),
          "");
      installed.start(1, flagsOf(1), "-Dio.netty.transport.noNative=true");
      installed.start(2, flagsOf(2), "");
      installed.awaitLog(2, "until node2.test names this machine");
      installed.write("hosts", hostsOf(3));
      installed.awaitLog(0, "with epoll");
      installed.awaitLog(1, "with NIO");
      installed.awaitLog(2, "serves clients");

      installed.run("acl" + via(1), USER).succeeds();
      try (Client client = logIn(Ports.member(1, port, false).client())) {
        assertThat(insist(client, TRANSFER.split(" ", -1)))
            .isEqualTo(new Reply.Status("COMMITTED"));
        assertThat(secondsUntilAnIdleClientIsProbed(port + 1)).isLessThanOrEqualTo(30);
      }
      assertThat(installed.run("status" + via(1)).succeeds().out())
          .contains("node0.test:" + port, "on release " + Release.NAME);
    }
  }

  /** Follows the guide's other procedures, but for "Upgrading". */
  @Test
  @Tag("long")
  void itOutlivesALostZoneAndALostMajorityAndIsRestored() throws Exception {
    try (var installed = new Installation()) {
      prepare(installed);
      installed.write("hosts", hostsOf(6));
      startWitnesses(installed, "first");
      found(installed, "");
      startAll(installed);
      installed.run("acl" + via(0), USER).succeeds();
      assertTransferredOnce(0);

      installed.kill(2);
      awaitStatus(installed, "3 degraded");
      assertTransferredOnce(1);
      join(installed, 3);
      installed.run("drain 2" + via(0)).succeeds();
      installed.run("remove 2" + via(0)).succeeds();
      awaitStatus(installed, "3 healthy");
      assertTransferredOnce(3);
      installed.run("backup --to monday" + via(0)).succeeds();
      String users = installed.run("acl list" + via(0)).succeeds().out();

      installed.kill(1);
      installed.kill(3);
      awaitStatus(installed, "3 unavailable");
      installed.run("recover --lost 1,3 --accept-data-loss" + via(0)).succeeds();
      join(installed, 4);
      join(installed, 5);
      awaitStatus(installed, "3 healthy");
      assertTransferredOnce(5);

      List.of(0, 4, 5).forEach(installed::kill);
      for (int node : NODES) {
        Folders.erase(installed.volume().resolve("node-" + node + "/data"));
      }
      installed.write("books.json", description().replace("books", "books-2"));
      NODES.forEach(witness -> installed.kill(WITNESSES + witness));
      startWitnesses(installed, "second");
      found(installed, "--restore monday");
      startAll(installed);
      installed.run("acl" + via(0), users).succeeds();
      assertTransferredOnce(2);
    }
  }

  /** B518. The unit makes every other folder read-only. */
  private static void assertWritesOnlyToItsStateDirectory(Path unit) {
    assertThat(unit)
        .content()
        .contains(
            "witness run --data /var/lib/piecewise-witness ",
            "\nStateDirectory=piecewise-witness\n");
  }

  private void prepare(Installation installed) throws IOException {
    var authority = Authority.in(dir);
    for (String file : List.of("ca.crt", "node.crt", "node.key")) {
      installed.write(file, Files.readString(authority.file(file)));
    }
    installed.write("secret", "what only this test knows");
    installed.write("books.json", "\uFEFF" + description().replace("\n", "\r\n"));
  }

  private void startWitnesses(Installation installed, String name) throws Exception {
    for (int witness : NODES) {
      String flags =
          "--data %s-witness-%d --listen 127.0.72.%d:%d"
              .formatted(name, witness, witness + 1, port);
      installed.startWitness(WITNESSES + witness, flags + SECURE.replace(" --secure", ""));
    }
    for (int witness : NODES) {
      installed.awaitLog(WITNESSES + witness, "is empty");
    }
  }

  private static void found(Installation installed, String flags) throws Exception {
    for (int node : NODES) {
      installed.run("node " + flagsOf(node) + " --found " + flags).succeeds();
    }
  }

  private void startAll(Installation installed) throws Exception {
    for (int node : NODES) {
      installed.start(node, flagsOf(node), "");
    }
    awaitStatus(installed, "3 healthy");
  }

  private void join(Installation installed, int node) throws Exception {
    String flags =
        "--join node0.test:%1$d --as node%3$d.test:%1$d,node%3$d.test:%2$d --zone z%3$d --data"
            + " node-%3$d/data";
    installed.start(node, flags.formatted(port, port + 500, node) + SECURE, "");
    installed.awaitLog(node, "Node " + node + " serves clients");
  }

  private void awaitStatus(Installation installed, String text) throws Exception {
    Instant deadline = Instant.now().plus(TestCluster.PATIENCE.multipliedBy(2));
    Verb status = installed.run("status" + via(0));
    while (!status.out().contains(text)) {
      assertThat(Instant.now()).as("%s", status).isBefore(deadline);
      status = installed.run("status" + via(0));
    }
  }

  /** It sends the same transfer each time. */
  private void assertTransferredOnce(int node) throws Exception {
    try (Client client = logIn(new Address("127.0.1." + (node + 1), port))) {
      assertThat(insist(client, "GET", "cards:bob"))
          .isEqualTo(transferred ? new Reply.Bulk("30") : new Reply.Nil());
      assertThat(insist(client, TRANSFER.split(" ", -1))).isEqualTo(new Reply.Status("COMMITTED"));
      assertThat(insist(client, "GET", "cards:bob")).isEqualTo(new Reply.Bulk("30"));
      transferred = true;
    }
  }

  private Client logIn(Address node) throws Exception {
    Socket plain = Dialler.PLAIN.dial(node.resolve(), TestCluster.PATIENCE);
    var client = new Client(Tls.trusting(dir.resolve("ca.crt")).secure(plain, Tls.Role.DIALLER));
    while (client.call("AUTH", "cards", "pw") instanceof Reply.Failure) {
      Thread.sleep(50);
    }
    return client;
  }

  private String via(int node) {
    return " --connect node" + node + ".test:" + port;
  }

  private static String hostsOf(int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(node -> "127.0.1.%d node%d.test\n".formatted(node + 1, node))
        .collect(Collectors.joining());
  }

  @Test
  void theArchiveHasEverySubcommandOfTheProduct() {
    assertThat(CommandLines.of(new OperatorMain()).getSubcommands().keySet())
        .containsAll(
            Piecewise.commandLine().getSubcommands().values().stream()
                .filter(verb -> verb.getCommand().getClass().getName().contains(".store.admin."))
                .map(verb -> verb.getCommandName())
                .toList());
  }

  @Test
  void aNodeWaitsForItsVolume(@TempDir Path root) throws Exception {
    Path volume = Files.createDirectory(root.resolve("volume"));
    Path mounts = Files.createDirectories(root.resolve("proc/self")).resolve("mounts");
    String line = "/dev/vdb " + volume.toString().replace(" ", "\\040") + " ext4 defaults 0 0\n";
    Files.writeString(Files.createDirectory(root.resolve("etc")).resolve("fstab"), line);
    Files.writeString(mounts, "/dev/vda / ext4 rw 0 0\n");
    Provisioning.awaitVolume(root.resolve("elsewhere"), root);

    var start =
        new FutureTask<>(
            () -> {
              Provisioning.awaitVolume(volume.resolve("data"), root);
              return Files.readString(mounts);
            });
    Thread waiter = Thread.ofPlatform().start(start);
    while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(10);
    }
    assertThat(start).isNotDone();
    Files.writeString(mounts, line, StandardOpenOption.APPEND);
    assertThat(start.get()).contains(line);
  }

  private static String flagsOf(int node) {
    return "--config books.json --id %d --data node-%d/data".formatted(node, node) + SECURE;
  }

  private String description() {
    return NODES.stream()
        .map(
            node ->
                "{\"client\": \"node%1$d.test:%2$d\", \"peer\": \"node%1$d.test:%3$d\", \"zone\": \"z%1$d\"}"
                    .formatted(node, port, port + 500))
        .collect(
            Collectors.joining(
                ",\n",
                "{\"name\": \"books\", \"shards\": 3, \"nodes\": [\n",
                "],\n\"witnesses\": [\"127.0.72.1:%1$d\", \"127.0.72.2:%1$d\", \"127.0.72.3:%1$d\"]}\n"
                    .formatted(port)));
  }

  private static void assertListsEveryLibrary(Path home) throws IOException {
    String list = Files.readString(home.resolve("DEPENDENCIES.md"));
    try (Stream<Path> files = Files.list(home.resolve("lib"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .filteredOn(name -> name.endsWith(".jar") && !name.startsWith("piecewise-"))
          .map(name -> name.replaceFirst("(-linux-\\w+)?\\.jar$", ""))
          .contains("rocksdbjni")
          .allMatch(name -> list.contains(":" + name + " | "));
    }
  }

  /** Reads the keepalive timer, which is of kind 2 and counts hundredths, of the node's socket. */
  private static long secondsUntilAnIdleClientIsProbed(int port) throws Exception {
    var timer = Pattern.compile(":%04X \\S+ 01 \\S+ 02:(\\p{XDigit}+)".formatted(port));
    for (int looks = 0; looks < 100; looks++, Thread.sleep(100)) {
      for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
        Matcher socket = timer.matcher(Files.exists(table) ? Files.readString(table) : "");
        if (socket.find()) {
          return Long.parseLong(socket.group(1), 16) / 100;
        }
      }
    }
    throw new AssertionError("the node's socket has no keepalive timer");
  }

  /** B522. */
  private static void everyLinkLeadsSomewhere(Path home) throws IOException {
    var link = Pattern.compile("]\\(([^)#:]+)(?:#[^)]*)?\\)");
    try (Stream<Path> files = Files.walk(home)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        link.matcher(Files.readString(page))
            .results()
            .forEach(it -> assertThat(page.resolveSibling(it.group(1))).as("in %s", page).exists());
      }
    }
    assertThat(home.resolve("docs/operating.md")).content().contains("](running.md");
  }
}
