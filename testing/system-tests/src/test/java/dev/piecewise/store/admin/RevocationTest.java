package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.piecewise.audit.faults.Firewall;
import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A revoked user stays revoked through faults. */
@Timeout(300)
class RevocationTest {
  private static final String GRANT = "SETUSER loans on >pw ~loans:* +@all";

  @TempDir Path dir;

  @Test
  void aGrantThatWaitedAtAPausedNodeDoesNotUndoALaterDeletion() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--secure");
        Client operator = cluster.connectAsOperator(2)) {
      var logins = new Logins(cluster);
      cluster.pause(2);
      var late = new FutureTask<>(() -> operator.call(("ACL " + GRANT).split(" ", -1)));
      Thread.ofVirtual().start(late);
      // As long as a client waits before it turns to another node.
      Thread.sleep(5_000);
      assertThat(logins.asOperator(0, "ACL " + GRANT)).contains("OK");
      assertThat(logins.asOperator(0, "ACL DELUSER loans")).startsWith("Numeral");
      cluster.resume(2);
      assertThat(late.get().toString()).contains("REFUSED");
      cluster.awaitHealthy();
      assertThat(cluster.run("acl", "users").succeeds().out()).doesNotContain("loans");
    }
  }

  @Test
  void aGrantThatWaitedInAPipelineDoesNotUndoALaterDeletion() throws Exception {
    assumeTrue(Firewall.isAvailable());
    try (var cluster = TestCluster.start(dir, 3, 1, "--secure");
        Client operator = cluster.connectAsOperator(2)) {
      var logins = new Logins(cluster);
      List<List<String>> pipeline =
          Stream.concat(
                  IntStream.range(0, 30).mapToObj(it -> "SETUSER team" + it), Stream.of(GRANT))
              .map(it -> List.of(("ACL " + it).split(" ", -1)))
              .toList();
      Firewall firewall = cluster.firewall();
      try {
        firewall.cutOff(2);
        for (List<String> command : pipeline) {
          operator.send(command);
        }
        // Longer than a client must wait before it turns to another node.
        Thread.sleep(5_000);
        assertThat(logins.asOperator(0, "ACL " + GRANT)).contains("OK");
        assertThat(logins.asOperator(0, "ACL DELUSER loans")).startsWith("Numeral");
      } finally {
        firewall.heal();
      }
      for (int earlier = 1; earlier < pipeline.size(); earlier++) {
        operator.receive();
      }
      assertThat(operator.receive().toString()).contains("REFUSED");
      assertThat(cluster.run("acl", "users").succeeds().out()).doesNotContain("loans");
    }
  }

  @Test
  void recoverTakesNoUsersFromTheWitnessOfACopy() throws Exception {
    Path original = dir.resolve("c");
    try (var cluster = TestCluster.start(original, 1, 1, "--secure");
        var spare =
            new SeparateWitnesses(dir.resolve("spare"), SeparateWitnesses.freeAddresses(1))) {
      spare.useFlags("--secret-file=" + new ClusterFolder(original).secretFile().path());
      Object[] recover = {"--accept-data-loss", "--witness", spare.startOnce().list()};
      var logins = new Logins(cluster);
      logins.acl(GRANT).succeeds();
      cluster.run("down").succeeds();
      Files.move(original, dir.resolve("kept"));
      DurabilityTest.copy(dir.resolve("kept"), original);
      cluster.start(0);
      cluster.run("recover", recover).succeeds();
      logins.acl("SETUSER drill on", "SETUSER drill >pw", "SETUSER drill ~* +@all").succeeds();
      cluster.killAll();
      Files.move(original, dir.resolve("drill"));
      Files.move(dir.resolve("kept"), original);
      cluster.start(0);
      cluster.awaitHealthy();
      logins.acl("DELUSER loans", "SETUSER cards on >pw").succeeds();

      cluster.run("recover", recover).isRefused("needs empty witnesses");

      assertThat(logins.admits(0, "loans", "pw")).isFalse();
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");
    }
  }

  @Test
  void aNodeThatIsCutOffNeitherListsNorJudgesUsers() throws Exception {
    assumeTrue(Firewall.isAvailable());
    try (var cluster = TestCluster.start(dir, 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl(GRANT, "SETUSER fx on >pw").succeeds();
      Firewall firewall = cluster.firewall();
      try {
        firewall.cutOff(0);
        logins.asOperator(1, "ACL DELUSER loans");
        logins.asOperator(1, "ACL SETUSER fx >leaked");
        assertThat(cluster.run("acl", "list").succeeds().out()).doesNotContain("loans");
        logins.acl("SETUSER fx <leaked").succeeds();
        cluster.await("the password is gone", _ -> !logins.admits(1, "fx", "leaked"));
        try (Client operator = cluster.connectAsOperator(0)) {
          assertThat(operator.call("ACL", "LIST").toString()).contains("REFUSED");
        }
      } finally {
        firewall.heal();
      }
    }
  }

  /** Among so many members, a node that asks one at random hardly ever asks the right one. */
  @Test
  void aChangeReachesANodeThroughItsOnlyPeer() throws Exception {
    assumeTrue(Firewall.isAvailable());
    try (var cluster = TestCluster.start(dir, 1, 1, "--secure", "--coordinators=2")) {

      var logins = new Logins(cluster);
      for (int absent = 1; absent <= 200; absent++) {
        String host = "127.0.9." + absent;
        logins.asOperator(
            0, "PIECEWISE CHANGE %d JOIN %s:1 %s:2 false".formatted(absent, host, host));
      }
      var firewall =
          new Firewall(
              Stream.of(0, 2)
                  .map(node -> Ports.member(node, cluster.port(0), false).peer().resolve())
                  .toList());
      try {
        firewall.cutOff(0);
        for (boolean isOn : List.of(true, false, true, false)) {
          logins.asOperator(1, "ACL " + (isOn ? GRANT : "DELUSER loans"));
          cluster.await("node 2 follows", _ -> logins.admits(2, "loans", "pw") == isOn);
        }
      } finally {
        firewall.heal();
      }
    }
  }

  /** B263. */
  @Test
  void aLateGrantDoesNotUndoADeletion() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl("SETUSER cards on >pw").succeeds();
      String fence = "";
      while (fence.isEmpty()) {
        fence = logins.asOperator(2, "PIECEWISE ACL CHECK " + GRANT).replaceAll("[^-\\d]", "");
      }
      logins.acl("DELUSER loans").succeeds();

      assertThat(apply(logins, "1 " + fence + " " + GRANT)).containsIgnoringCase("overtaken");
      assertThat(apply(logins, "2 " + fence + " SETUSER fx")).containsIgnoringCase("done");
      assertThat(cluster.run("acl", "users").out().lines())
          .containsExactly("cards", "default", "fx");
    }
  }

  private static String apply(Logins logins, String words) throws Exception {
    String report;
    do {
      report = logins.asOperator(2, "PIECEWISE ACL APPLY " + words);
    } while (report.matches("(?is).*pending.*"));
    return report;
  }

  @Test
  void recoverKeepsADeletionThatOnlyTheWitnessHas() throws Exception {
    assumeTrue(Firewall.isAvailable());
    try (var cluster = TestCluster.start(dir, 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl(GRANT).succeeds();
      logins.logIn(2, "loans", "pw").close();
      Firewall firewall = cluster.firewall();
      try {
        firewall.cutOff(2);
        logins.acl("DELUSER loans", "SETUSER cards on >pw").succeeds();
        cluster.kill(0);
        cluster.kill(1);
        cluster.run("recover", "--lost=0,1", "--accept-data-loss").succeeds();
      } finally {
        firewall.heal();
      }
      assertThat(logins.admits(2, "loans", "pw")).isFalse();
      assertThat(logins.admits(2, "cards", "pw")).isTrue();
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");
    }
  }

  @Test
  void aPasswordIsReplacedInTheLeaseThatOutlastsTheWitness() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl("SETUSER cards on >old").succeeds();
      for (int node : List.of(0, 1, 2)) {
        logins.logIn(node, "cards", "old").close();
      }
      cluster.killWitness(0);

      Verb acl = logins.acl("SETUSER cards >new <old");

      cluster.await(
          "every node has replaced the password",
          _ ->
              IntStream.range(0, 3)
                  .allMatch(
                      node ->
                          logins.admits(node, "cards", "new")
                              && !logins.admits(node, "cards", "old")));
      assertThat(acl.exitCode()).isEqualTo(Exit.INCONCLUSIVE);
      assertThat(acl.err()).contains("in force", "witness");
    }
  }

  @Test
  void usersAreRevokedInTheLeaseThatOutlastsTheWitness() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.acl(GRANT, "SETUSER cards on >old").succeeds();
      for (int node : List.of(0, 1, 2)) {
        logins.logIn(node, "loans", "pw").close();
      }
      cluster.killWitness(0);
      Verb acl = logins.acl("DELUSER loans");
      cluster.await(
          "every node has revoked the user",
          _ -> IntStream.range(0, 3).noneMatch(node -> logins.admits(node, "loans", "pw")));
      assertThat(acl.exitCode()).isEqualTo(Exit.INCONCLUSIVE);
      assertThat(acl.err()).contains("in force", "witness");

      // The witness, which this node alone goes by, still has the user.
      List.of(2, 1, 0).forEach(cluster::terminate);

      cluster.start(2);
      assertThat(logins.admits(2, "loans", "pw")).isFalse();
      cluster.start(0);
      cluster.start(1);
      cluster.awaitHealthy();
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");
    }
  }
}
