package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.cluster.Ports;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A script that asks for JSON gets it, however the verb ends. */
class JsonErrorsTest {
  @TempDir Path dir;

  @Test
  void withJsonAnErrorIsOneDocumentToo() throws Exception {
    String nobody = "127.0.0.1:" + Ports.freeFor(1);
    for (Verb verb :
        List.of(
            Verb.run("status", "--json", "--connect", nobody),
            Verb.run("recover", "--json", "--connect", nobody),
            Verb.run("conform", "--json", "--dir", dir),
            Verb.run("check", "--json", "no.such.check"),
            Verb.run("split", "--json", "--nonsense"))) {
      assertThat(verb.json().path("exit_code").asInt()).isPositive().isEqualTo(verb.exitCode());
      assertThat(verb.err()).isEqualTo("piecewise: " + verb.json().get("error").asText() + "\n");
    }
  }
}
