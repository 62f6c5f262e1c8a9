package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** B255. */
@Timeout(120)
class CursorKeyTest {
  @TempDir Path dir;

  @Test
  void aCursorStaysTheSameWhenTheSecretIsReplaced() throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("c"), 3, 1, "--secure")) {

      var logins = new Logins(cluster);
      logins.acl("SETUSER cards on >pw ~cards:* +@all").succeeds();
      say(logins, "MSET cards:a x cards:b x cards:c x cards:d x");

      String page = say(logins, "SCAN 0 COUNT 1");
      assertThat(cluster.run("acl", "users").out().lines()).containsExactly("cards", "default");

      cluster.run("down").succeeds();
      Path next = Files.createTempFile(dir, "secret", "");
      Files.writeString(next, "another secret, which is as long as the first");
      cluster.run("up", "--secret-file", next).succeeds();

      assertThat(say(logins, "SCAN 0 COUNT 1")).isEqualTo(page);
    }
  }

  private static String say(Logins logins, String command) throws IOException {
    try (var client = logins.logIn(0, "cards", "pw")) {
      return Logins.say(client, command);
    }
  }
}
