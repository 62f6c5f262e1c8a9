package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import dev.piecewise.store.client.Client;
import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Verbs whose standard output is a full disk. */
@Timeout(300)
class FailedOutputTest {
  @TempDir Path dir;

  @Test
  void noVerbSucceedsWithoutItsOutput() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 1, 1);
        Client client = cluster.connect(0)) {
      String where = "--dir=" + dir.resolve("c");
      Logins.say(client, "SET a 1");
      String cursor =
          cluster.run("backup", "--json", "--to", dir.resolve("b")).json().get("cursor").asText();
      Logins.say(client, "SET a 2");
      assertFails("acl", "list", where);
      assertFails("feed", where, "--after=" + cursor);
      assertFails("export", "--from=" + dir.resolve("b"));
      assertFails("status", "--json", where);
      assertFails("--version");
    }
  }

  @Test
  void recoverGivesUpNothingThatItCannotReport() throws Exception {
    try (var cluster = TestCluster.start(dir, 3, 1)) {
      cluster.kill(0);
      cluster.kill(1);
      assertFails("recover", "--dir=" + dir, "--lost=0,1", "--accept-data-loss");
      assertThat(cluster.run("recover", "--lost=0,1", "--accept-data-loss").succeeds().out())
          .contains("Shard 0 restarts");
    }
  }

  private static void assertFails(String... words) throws Exception {
    Process verb = VerbProcess.of(words).redirectOutput(new File("/dev/full")).start();
    String said = new String(verb.getErrorStream().readAllBytes(), UTF_8);
    assertThat(verb.waitFor()).as(words[0] + ": " + said).isEqualTo(Exit.FAILED);
    assertThat(said).containsAnyOf("cannot write", "incomplete");
  }
}
