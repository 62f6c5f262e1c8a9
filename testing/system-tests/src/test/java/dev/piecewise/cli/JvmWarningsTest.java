package dev.piecewise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.bugs.Bugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmWarningsTest {
  @Test
  void aWarningOfTheJvmStaysOutOfTheJson(@TempDir Path dir) throws Exception {
    String launcher = Bugs.root().resolve("piecewise").toString();
    var command = new ProcessBuilder(launcher, "status", "--json", "--dir", dir.toString());
    command.environment().put("PIECEWISE_JAVA_OPTIONS", "-XX:NewSize=64m -XX:MaxNewSize=32m");
    Process process = command.start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);

    assertThat(new Verb(process.waitFor(), out, err).json().get("exit_code").asInt()).isEqualTo(2);
    assertThat(err).contains("[warning]", "NewSize");
  }
}
