package dev.piecewise.store.admin;

import static dev.piecewise.store.admin.Logins.say;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.cli.Verb;
import dev.piecewise.store.client.Client;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start or a restore lets in nobody who was kept out before it. */
@Timeout(300)
class FailClosedTest {
  @TempDir Path dir;

  @Test
  void aNodeThatMissedTheFirstUsersLetsNobodyIn() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1)) {
      cluster.kill(2);
      new Logins(cluster).acl("SETUSER default off").succeeds();
      cluster.killNodes();
      cluster.pauseWitness(0);
      cluster.start(2);
      try (Client stranger = cluster.connect(2)) {
        assertThat(stranger.call("SLOWLOG", "GET").toString()).contains("REFUSED");
        assertThat(stranger.call("GET", "k").toString()).contains("REFUSED");
        cluster.resumeWitness(0);
        cluster.start(0);
        cluster.start(1);
        assertThat(say(stranger, "GET k")).contains("NOAUTH");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--secure", "--insecure"})
  void theRestoreOfAClosedClusterNeedsLogins(String flag) throws Exception {
    Path backup = dir.resolve("backup");
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1, flag)) {
      var logins = new Logins(cluster);
      logins.asOperator(0, "SET k balance");
      if (flag.equals("--insecure")) {
        logins.acl("SETUSER default off").succeeds();
      }
      cluster.run("backup", "--to", backup).succeeds();
    }
    Verb restore = Verb.run("restore", "--from", backup, "--dir", dir.resolve("r"), "--nodes", 1);
    try (var restored = TestCluster.resume(dir.resolve("r"));
        Client stranger = restored.connect(0)) {
      assertThat(say(stranger, "GET k")).contains("NOAUTH");
      assertThat(new Logins(restored).asOperator(0, "GET k")).contains("balance");
    }
    assertThat(restore.succeeds().out()).contains("no users");

    Object[] found =
        "node --found --cluster=new --shards=1 --member=127.0.0.1:1,127.0.0.1:2 --witnesses=127.0.0.1:3"
            .split(" ", -1);
    Path data = dir.resolve("data");
    Verb.run(found, "--id=0", "--data", data, "--restore", backup).isRefused("--secure");
    Verb.run(found, "--id=0", "--data", data, "--restore", backup, "--secure").succeeds();
  }

  @Test
  void aReplacedSecretIsGoneButNotByAMistakeWhileNodesRun() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1)) {
      Path drawn = dir.resolve("c/secret");
      Files.copy(SecretFile.inEnvironment().orElseThrow().path(), drawn);
      Path next = Files.writeString(dir.resolve("next"), "the next secret");
      Verb mistake = cluster.run("up", "--secret-file", next);
      assertThat(drawn).exists();
      cluster.run("down").succeeds();
      cluster.run("up").succeeds();
      assertThat(drawn).exists();
      cluster.run("down").succeeds();
      cluster.run("up", "--secret-file", next).succeeds();
      assertThat(drawn).doesNotExist();
      mistake.isRefused("another secret");
    }
  }

  @Test
  void aWrongSecretIsRefusedThoughThereIsNothingToDo() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1)) {
      Path wrong = Files.writeString(dir.resolve("wrong"), "secret");
      for (String verb : List.of("resume", "upgrade")) {
        cluster.run(verb, "--secret-file", wrong).isRefused("another secret");
        cluster.run(verb).succeeds();
      }
    }
  }

  @Test
  void noNodeIsStartedWithAnotherSecretThanItsPeers() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1, "--coordinators=1")) {
      Path wrong = Files.writeString(dir.resolve("wrong"), "secret");
      cluster.kill(1);
      cluster.run("start", 1, "--secret-file", wrong).isRefused("another secret");
      assertThat(cluster.runs(1)).isFalse();
      cluster.run("start", 1).succeeds();
    }
  }

  @Test
  void aStrangerIsToldNoCountOfKeysOnceLoginsAreNeeded() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1)) {
      var logins = new Logins(cluster);
      String count = "(?s).*\"keys\" ?: ?1.*";
      logins.asOperator(0, "SET loans:1 x");
      cluster.await("the key is counted", _ -> metricsOf(cluster).contains("piecewise_keys 1"));

      logins.acl("SETUSER default off").succeeds();
      try (Client stranger = cluster.connect(0)) {
        assertThat(say(stranger, "PIECEWISE NODE")).contains("replicas").doesNotMatch(count);
      }
      assertThat(logins.asOperator(0, "PIECEWISE NODE")).matches(count);
      assertThat(metricsOf(cluster))
          .contains("piecewise_replicas")
          .doesNotContain("piecewise_keys");
    }
  }

  private static String metricsOf(TestCluster cluster) {
    try (var page = URI.create("http://" + cluster.http(0) + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void infoCountsKeysOnlyForThoseWhoMayRunDbsize() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1, "--secure")) {
      var logins = new Logins(cluster);
      logins.asOperator(0, "SET loans:1 x");
      logins.acl("SETUSER cards on >pw ~cards:* +@all").succeeds();
      while (!logins.asOperator(0, "INFO").contains("keys=1")) {
        Thread.sleep(100);
      }
      try (Client cards = logins.logIn(0, "cards", "pw")) {
        assertThat(say(cards, "INFO")).contains("redis_version").doesNotContain("keys=");
        assertThat(say(cards, "MULTI") + say(cards, "INFO") + say(cards, "EXEC"))
            .contains("redis_version")
            .doesNotContain("keys=");
      }
    }
  }
}
