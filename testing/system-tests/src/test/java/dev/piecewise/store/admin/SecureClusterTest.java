package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.client.PiecewiseClient;
import dev.piecewise.client.Transaction;
import dev.piecewise.runtime.net.ClusterIdQuery;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.PeerSockets;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Cluster;
import dev.piecewise.store.client.Dialler;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.node.OperatorToken;
import io.lettuce.core.SslOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** TLS and users on real processes. {@code ClientAccessTest} has the rights of each command. */
@Timeout(600)
class SecureClusterTest {
  private static final String PASSWORD = "correct-horse";

  @TempDir Path dir;
  private Authority authority;
  private TestCluster cluster;

  @Test
  void nobodyGetsInWithoutEachCredentialAndTeamsStayApart() throws Exception {
    authority = Authority.in(dir.resolve("tls"));
    try (var started =
        TestCluster.start(
            dir.resolve("c"),
            3,
            3,
            "--secure",
            authority.trustFlag(),
            "--tls-cert-file=" + authority.file("node.crt"),
            "--tls-key-file=" + authority.file("node.key"))) {
      cluster = started;
      clientsNeedTlsAndAPassword();
      peersNeedACertificateAndTheSecret();
      usersReachEveryNode();
      theJavaClientWorks();
      subcommandsWork();
      theLedgerStaysRightThroughARestart();
      usersOutliveALostDiskAndDeletionReachesAStoppedNode();
      aNewCertificateNeedsNoRestart();
      for (int node = 0; node < 3; node++) {
        assertThat(cluster.log(node))
            .doesNotContain(PASSWORD, "PRIVATE", new OperatorToken(cluster.secret()).text());
      }
    }
  }

  private void clientsNeedTlsAndAPassword() throws Exception {
    try (Client plain = cluster.connect(0);
        Client stranger = connect(0)) {
      assertThat(say(plain, "PING")).contains("needs TLS");
      assertThat(say(stranger, "GET a")).contains("NOAUTH");
      assertThat(say(stranger, "AUTH default x")).contains("WRONGPASS");
    }
  }

  private void peersNeedACertificateAndTheSecret() throws Exception {
    var other = Authority.in(dir.resolve("other"));
    Files.writeString(
        other.file("ca.crt"),
        Files.readString(authority.file("ca.crt")),
        StandardOpenOption.APPEND);
    Tls member = authority.tls("node.crt", "node.key");
    while (!isAnsweredAsAPeer(member, cluster.secret())) {
      Thread.sleep(100);
    }
    assertThat(isAnsweredAsAPeer(member, ClusterSecret.draw())).isFalse();
    assertThat(isAnsweredAsAPeer(null, cluster.secret())).isFalse();
    assertThat(isAnsweredAsAPeer(Tls.trusting(authority.file("ca.crt")), cluster.secret()))
        .isFalse();
    assertThat(isAnsweredAsAPeer(other.tls("node.crt", "node.key"), cluster.secret())).isFalse();
  }

  private boolean isAnsweredAsAPeer(Tls tls, ClusterSecret secret) {
    InetSocketAddress peer = Ports.member(0, cluster.port(0), false).peer().resolve();
    return ClusterIdQuery.ask(
            secret, new PeerSockets(peer, peer, Optional.ofNullable(tls)), 0, peer)
        .isPresent();
  }

  private void usersReachEveryNode() throws Exception {
    try (Client operator = cluster.connectAsOperator(0)) {
      say(operator, "CONFIG SET slowlog-log-slower-than 0");
      for (String team : List.of("cards", "loans")) {
        assertThat(
                say(
                    operator,
                    "ACL SETUSER %1$s on >%2$s ~%1$s:* +@read +@write".formatted(team, PASSWORD)))
            .contains("OK");
      }
      assertThat(say(operator, "ACL SETUSER default on nopass")).contains("--insecure");
      assertThat(say(operator, "ACL SETUSER cards +@raed")).contains("Unknown command");
      assertThat(say(operator, "ACL SETUSER cards " + PASSWORD))
          .contains("Syntax")
          .doesNotContain(PASSWORD);
      assertThat(say(operator, "ACL LIST"))
          .contains("user default off", "~cards:* -@all +@read +@write")
          .doesNotContain(PASSWORD);
      assertThat(say(operator, "SLOWLOG GET")).contains("acl").doesNotContain(PASSWORD);
    }
    try (Client cards = logIn(1, "cards");
        Client loans = logIn(2, "loans")) {
      assertThat(say(cards, "TXN cards:t ADD cards:a -5 ADD cards:b 5")).contains("COMMITTED");
      assertThat(say(loans, "MSET loans:a 1 loans:b " + "x".repeat(1 << 20))).contains("OK");
      assertThat(say(loans, "GET loans:b")).hasSizeGreaterThan(1 << 20);
      assertThat(say(loans, "TXN loans:t ADD cards:a -5 ADD loans:a 5")).contains("NOPERM");
      assertThat(say(loans, "TXN.STATUS cards:t")).contains("NOPERM");
      assertThat(say(loans, "MULTI") + say(loans, "DEL cards:a") + say(loans, "EXEC"))
          .contains("EXECABORT");
      assertThat(say(loans, "ACL WHOAMI")).contains("loans");
      assertThat(scan(cards))
          .containsExactlyInAnyOrder(new Reply.Bulk("cards:a"), new Reply.Bulk("cards:b"));
    }
  }

  private void theJavaClientWorks() throws Exception {
    var tls = SslOptions.builder().trustManager(authority.file("ca.crt").toFile()).build();
    String node = "127.0.0.1:" + cluster.port(1);
    assertThatThrownBy(() -> PiecewiseClient.to(node).tls(tls).user("loans", "x").connect())
        .hasMessageContaining("WRONGPASS");
    try (var loans = PiecewiseClient.to(node).tls(tls).user("loans", PASSWORD).connect();
        Client cards = logIn(2, "cards");
        Client operator = cluster.connectAsOperator(0)) {
      loans
          .commit(Transaction.create("loans:").set("loans:{a}1", "").set("loans:{a}2", ""))
          .orThrow();
      assertThat(loans.keys("loans:{a}", 9)).containsExactly("loans:{a}1", "loans:{a}2");
      assertThatThrownBy(() -> loans.get("cards:a")).hasMessageContaining("NOPERM");
      assertThat(say(cards, "SCAN 0 MATCH loans:{a}* COUNT 1"))
          .isEqualTo(say(cards, "SCAN 0 MATCH loans:{b}* COUNT 1"));
      assertThat(say(cards, "KEYS *") + say(cards, "RENAME loans:{a}1 cards:c"))
          .contains("cards:a", "NOPERM")
          .doesNotContain("loans");
      // It logs in to the nodes that it has only heard of, too.
      while (!say(operator, "CLIENT LIST").contains("user=loans")) {
        assertThat(loans.get("loans:{a}1")).contains("");
      }
      loans
          .commit(Transaction.create("loans:").delete("loans:{a}1").delete("loans:{a}2"))
          .orThrow();
    }
  }

  private void subcommandsWork() throws Exception {
    String node = "--connect=127.0.0.1:" + cluster.port(1);
    Verb.run("status", node).isRefused("needs --tls-ca-cert-file");
    Verb.run("status", node, Authority.in(dir.resolve("third")).trustFlag()).isRefused("vouches");
    assertThat(Verb.run("locate", "a", node, authority.trustFlag()).succeeds().out())
        .contains("15495");
    cluster.run("hotkeys").succeeds();
    Path wrong = Files.writeString(dir.resolve("wrong"), "secret");
    Verb.run("hotkeys", node, authority.trustFlag(), "--secret-file", wrong)
        .isRefused("its secret");
    cluster.run("backup", "--to", dir.resolve("backup")).succeeds();
    cluster.run("acl", "setuser", "cards", ">another").isRefused("standard input");
    cluster.run("acl", "setuser", "cards", "-@dangerous", "-del").succeeds();
    assertThat(cluster.run("acl", "list").out()).contains("+@write -@dangerous -del");
  }

  private void theLedgerStaysRightThroughARestart() throws Exception {
    cluster.run("acl", "setuser", "books", "on", "nopass", "~*", "+@read", "+@write").succeeds();
    Cluster open = cluster.forClients();
    var dialler = new Dialler(open.dialler().tls(), Optional.of(List.of("AUTH", "books", "any")));
    try (var load =
        new Background(
            new Cluster(open.nodes(), dialler, open::shardOf),
            cluster.retention(),
            cluster::describe)) {
      load.awaitCommits();
      cluster.terminate(1);
      cluster.start(1);
      load.awaitCommits();
      load.stopAndAudit();
    }
    cluster.awaitHealthy();
  }

  private void usersOutliveALostDiskAndDeletionReachesAStoppedNode() throws Exception {
    cluster.kill(2);
    try (Client operator = cluster.connectAsOperator(0);
        Client loans = logIn(0, "loans")) {
      assertThat(say(operator, "ACL DELUSER loans nobody")).startsWith("Numeral");
      assertThat(say(loans, "GET loans:a")).contains("NOAUTH");
    }
    for (boolean erases : List.of(false, true)) {
      if (erases) {
        cluster.kill(2);
        Folders.erase(cluster.data(2));
      }
      cluster.start(2);
      try (Client client = connect(2)) {
        assertThat(say(client, "AUTH loans " + PASSWORD)).contains("WRONGPASS");
        assertThat(say(client, "AUTH cards " + PASSWORD)).contains("OK");
        assertThat(say(client, "GET cards:a")).contains("-5");
      }
      cluster.awaitHealthy();
    }
  }

  private void aNewCertificateNeedsNoRestart() throws Exception {
    authority.issue("node", "rsa:2048");
    cluster.await("it is read", _ -> cluster.log(0).contains("changed TLS files"));
    try (var socket = (SSLSocket) dial(0)) {
      assertThat(socket.getSession().getPeerCertificates()[0].getPublicKey().getAlgorithm())
          .isEqualTo("RSA");
    }
  }

  private static Set<Reply> scan(Client client) throws IOException {
    var keys = new HashSet<Reply>();
    String cursor = "0";
    do {
      var page = (Reply.Sequence) PlacementTest.insist(client, "SCAN", cursor, "COUNT", "1");
      cursor = ((Reply.Bulk) page.items().getFirst()).text();
      keys.addAll(((Reply.Sequence) page.items().getLast()).items());
    } while (!cursor.equals("0"));
    return keys;
  }

  /** A new user reaches the other nodes a moment after the answer. */
  private Client logIn(int node, String user) throws Exception {
    Client client = connect(node);
    while (!say(client, "AUTH " + user + " " + PASSWORD).contains("OK")) {
      Thread.sleep(20);
    }
    return client;
  }

  private Client connect(int node) throws IOException {
    return new Client(dial(node));
  }

  private Socket dial(int node) throws IOException {
    Socket plain =
        Dialler.PLAIN.dial(
            Ports.member(node, cluster.port(0), false).client().resolve(), TestCluster.PATIENCE);
    return Tls.trusting(authority.file("ca.crt")).secure(plain, Tls.Role.DIALLER);
  }

  private static String say(Client client, String command) throws IOException {
    return PlacementTest.insist(client, command.split(" ", -1)).toString();
  }
}
