package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.codec.Json;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.frontend.acl.AclReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class AclVerbTest {
  @TempDir Path dir;

  @Test
  void aCommentNamesNoUser() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl("SETUSER cards on >pw", "SETUSER loans on >pw").succeeds();
      logins.acl("DELUSER loans   # merged into cards").succeeds();
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");
      logins.acl("DELUSER loans #merged into cards").isRefused("comment");
      logins.acl("SETUSER cards >next # off").succeeds();
      assertThat(logins.admits(0, "cards", "next")).isTrue();
    }
  }

  /** This is what the JVM makes of a letter beyond ASCII under {@code LC_ALL=C}. */
  @Test
  void aNameThatTheLocaleHasGarbledIsRefused() {
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure")) {
      cluster.run("acl", "SETUSER", "cr\uFFFD\uFFFDdit", "off").isRefused("LC_ALL");
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("default");
    }
  }

  @Test
  void aListWithAnOpenDefaultUserIsSetWhereClientsMustLogIn() throws Exception {
    String saved;
    try (var open = TestCluster.start(dir.resolve("open"), 1, 1)) {
      new Logins(open)
          .acl("SETUSER loans on >pw", "SETUSER default resetkeys %R~rates:*")
          .succeeds();
      saved = open.run("acl", "list").succeeds().out();
    }
    try (var cluster = TestCluster.start(dir.resolve("secure"), 1, 1, "--secure");
        Client stranger = cluster.connect(0)) {
      var logins = new Logins(cluster);
      Verb acl = logins.acl(saved).succeeds();
      assertThat(acl.err()).contains("default user is set, but off");
      assertThat(logins.admits(0, "loans", "pw")).isTrue();
      assertThat(Logins.say(stranger, "GET rates:1")).contains("NOAUTH");
      assertThat(cluster.run("acl", "list").out())
          .isEqualTo(saved.replace("default on", "default off"));
    }
  }

  @Test
  void whateverItListsCanBeSetAgain() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure")) {
      var logins = new Logins(cluster);
      for (int step = 0; step < 4; step++) {
        logins.acl("SETUSER shops on >pw" + patterns(300 * step, 300)).succeeds();
      }
      logins.acl("SETUSER bytes on >pw ~\u00ff:* ~\u00c3\u00a9:*".getBytes(ISO_8859_1)).succeeds();
      logins.asOperator(0, "ACL SETUSER # on ~\ufeff*");
      // The last bytes that the limit allows.
      for (int length = 512, count = 0; length > 4; count++) {
        String pattern = ("~" + count + "x".repeat(length)).substring(0, length);
        length /= logins.asOperator(0, "ACL SETUSER shops " + pattern).contains("KiB") ? 2 : 1;
      }
      String saved = cluster.run("acl", "list").succeeds().out();
      logins.asOperator(0, "ACL DELUSER shops bytes #");
      logins.acl(saved).succeeds();
      assertThat(cluster.run("acl", "list").out()).isEqualTo(saved).contains("\\xff", "~\u00e9:*");
      logins.acl("SETUSER shops off").succeeds();
    }
  }

  @Test
  void aResendHasTheOutcomeOfItsChangeAndUndoesNoLaterOne() throws Exception {
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure");
        Client operator = cluster.connectAsOperator(0)) {
      var logins = new Logins(cluster);
      logins.acl("SETUSER cards on >old").succeeds();
      String fence = step(operator, "CHECK SETUSER cards >new <old").lines().getFirst();
      for (int copy = 0; copy < 2; copy++) {
        assertThat(step(operator, "APPLY 1 " + fence + " SETUSER cards >new <old").lines())
            .containsExactly("OK");
      }
      assertThat(logins.acl("DELUSER loans").succeeds().out().lines()).containsExactly("0");
      assertThat(step(operator, "APPLY 2 " + fence + " SETUSER loans on").state())
          .isEqualTo(AclReport.State.OVERTAKEN);
      assertThat(step(operator, "APPLY 3 " + fence + " SETUSER fx on").lines())
          .containsExactly("OK");
      assertThat(cluster.run("acl", "users").out().lines())
          .containsExactly("cards", "default", "fx");
    }
  }

  private static AclReport step(Client operator, String words) throws IOException {
    AclReport report;
    do {
      var reply = (Reply.Bulk) operator.call(("PIECEWISE ACL " + words).split(" ", -1));
      report = Json.readReply(reply.text(), AclReport.class);
    } while (report.state() == AclReport.State.PENDING);
    return report;
  }

  private static String patterns(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(shop -> " ~shop" + shop + ":*")
        .collect(Collectors.joining());
  }

  @Test
  void aUserIsRevokedThoughItsConnectionsFillEveryNode() throws Exception {
    var leaked = new ArrayList<Client>();
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl("SETUSER loans on >pw ~* +@all").succeeds();
      do {
        leaked.add(cluster.connect(0));
      } while (leaked.getLast().call("AUTH", "loans", "pw").toString().contains("OK"));
      logins.acl("DELUSER loans").succeeds();
      assertThat(cluster.run("acl", "users").succeeds().out().lines()).containsExactly("default");
    } finally {
      for (Client client : leaked) {
        client.close();
      }
    }
  }
}
