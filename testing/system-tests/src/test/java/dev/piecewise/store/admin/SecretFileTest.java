package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.Verb;
import dev.piecewise.runtime.net.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFileTest {
  private static final List<String> GUESSABLE =
      List.of(
          "\n",
          "\r\n",
          "\uFEFF\r\n",
          " ".repeat(40),
          "\0".repeat(32),
          "changeme\n",
          "ab".repeat(16));

  @TempDir Path dir;

  /** B2065. */
  @Test
  void nothingIsFoundedOrStartedWithASecretThatAnybodyCanGuess() throws IOException {
    Path data = dir.resolve("data");
    Object[] node =
        "node --found --cluster=c --shards=1 --member=127.0.0.1:1,127.0.0.1:2 --witnesses=127.0.0.1:3 --id=0"
            .split(" ", -1);
    for (String text : GUESSABLE) {
      Object[] secret = {"--secret-file", Files.writeString(dir.resolve("secret"), text)};

      Verb.run(node, "--data", data, secret).isRefused("can be guessed");
      Verb.run("witness", "run", "--listen=127.0.0.1:3", "--data", data, secret)
          .isRefused("can be guessed");
      Verb.run("up", "--dir", dir.resolve("cluster"), secret).isRefused("can be guessed");
      assertThat(data).doesNotExist();
    }
  }

  @Test
  void norDoesSuchASecretReplaceADrawnOne() throws IOException {
    Path cluster = Files.createDirectory(dir.resolve("cluster"));
    new SecretFile(cluster.resolve("secret")).draw();

    Verb.run("up", "--dir", cluster, "--secret-file", Files.writeString(dir.resolve("blank"), "\n"))
        .isRefused("can be guessed");

    assertThat(cluster.resolve("secret")).isNotEmptyFile();
  }

  /** Operators' tokens are made from the file's very bytes. */
  @Test
  void aLineEndStaysPartOfTheSecret() throws IOException {
    byte[] bytes = "what only this test knows\r\n".getBytes(UTF_8);
    var file = new SecretFile(Files.write(dir.resolve("secret"), bytes));

    assertThat(file.readToServe().sign(bytes)).isEqualTo(new ClusterSecret(bytes).sign(bytes));
  }
}
