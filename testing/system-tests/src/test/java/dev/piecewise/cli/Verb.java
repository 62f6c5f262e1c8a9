package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.store.admin.Exit;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/** What came of running a verb in this JVM, as the launcher would have. */
public record Verb(int exitCode, String out, String err) {
  /** An argument that is an array stands for its elements. */
  public static Verb run(Object... arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Piecewise.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(words(arguments).toArray(String[]::new));
    return new Verb(exitCode, out.toString(), err.toString());
  }

  private static Stream<String> words(Object argument) {
    return argument instanceof Object[] many
        ? Arrays.stream(many).flatMap(Verb::words)
        : Stream.of(argument.toString());
  }

  public Verb succeeds() {
    assertThat(exitCode).as(out + err).isEqualTo(Exit.HELD);
    return this;
  }

  /** Demands exit code 2, and one sentence that says this. */
  public void isRefused(String reason) {
    assertThat(exitCode).as(out + err).isEqualTo(Exit.BAD_INPUT);
    assertThat(err).hasLineCount(1).contains(reason);
  }

  /** Standard output, which must be just one JSON document. */
  public JsonNode json() throws IOException {
    return new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(out);
  }
}
