package dev.piecewise.cli.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.piecewise.cli.Piecewise;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each command here runs in a JVM of its own. */
class CheckAndReplayTest {
  private record Ended(int code, String output, String errors) {
    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(output);
    }
  }

  @TempDir Path folder;

  private Ended run(String heap, String... arguments) throws IOException, InterruptedException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-XX:+EnableDynamicAgentLoading",
                "-Xmx" + heap,
                "-cp",
                System.getProperty("java.class.path"),
                Piecewise.class.getName()));
    command.addAll(List.of(arguments));
    Path errors = folder.resolve("errors");
    Process process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectError(errors.toFile())
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Ended(process.waitFor(), output, Files.readString(errors));
  }

  @Test
  void aPassIsOneJsonDocument() throws Exception {
    Ended ended = run("1g", "check", "examples.two-phase.5", "--json");
    assertThat(ended.code()).isZero();
    assertThat(ended.json().get("verdict").asText()).isEqualTo("pass");
    assertThat(ended.json().at("/checks/0/result").asText()).isEqualTo("exhausted");
    assertThat(ended.json().at("/checks/0/states").asLong()).isEqualTo(8832);
  }

  @Test
  void aPassIsRememberedUnlessAllAreAskedFor() throws Exception {
    run("1g", "check", "examples.tickets.office");
    JsonNode again = run("1g", "check", "examples.tickets.office", "--json").json();
    assertThat(again.at("/checks/0/result").asText()).isEqualTo("remembered");
    assertThat(again.at("/coverage/0/takes/reached").asInt()).isPositive();
    assertThat(run("1g", "check", "examples.tickets.office", "--all").output())
        .doesNotContain("remembered");
  }

  @Test
  void aPlanPrintsWhatItRestsOn() throws Exception {
    assertThat(run("1g", "check", "examples.tickets").output())
        .contains("office model stands for office", "no crashes", "pass: 3 of 3")
        .contains("  examples.tickets.office: exhausted;");
    assertThat(run("1g", "check", "examples.tickets").output())
        .contains("  examples.tickets.office: remembered;", "\n    exhausted at ");
  }

  @Test
  void aTraceFromAnyNumberOfThreadsReplaysInAFreshJvm() throws Exception {
    for (String threads : List.of("1", "7")) {
      Ended found =
          run(
              "1g",
              "check",
              "examples.tickets.hasty-clerks",
              "examples.tickets.strict-model",
              "--threads",
              threads,
              "--json");
      assertThat(found.code()).isEqualTo(1);
      assertThat(found.json().get("checks")).hasSize(2);
      for (JsonNode check : found.json().get("checks")) {
        Ended replayed = run("1g", "replay", check.get("trace").asText());
        assertThat(replayed.code()).isEqualTo(1);
        assertThat(replayed.output())
            .contains("The violation recurs.", check.get("violation").asText());
      }
    }
  }

  @Test
  void aHeapThatIsTooSmallEndsAsInconclusive() throws Exception {
    Ended ended = run("48m", "check", "examples.two-phase.10", "--threads", "4", "--json");
    assertThat(ended.code()).isEqualTo(3);
    assertThat(ended.json().at("/checks/0/covered").asText())
        .contains("ran out of memory", "complete to depth");
    assertThat(ended.json().at("/checks/0/states").asLong()).isPositive();
  }

  @Test
  void badInputGetsOneSentence() throws Exception {
    Files.writeString(folder.resolve("notes.txt"), "not a trace");
    for (Ended ended :
        List.of(run("1g", "replay", "notes.txt"), run("1g", "check", "no.such.check"))) {
      assertThat(ended.code()).isEqualTo(2);
      assertThat(ended.errors().lines()).singleElement().asString().startsWith("piecewise: ");
    }
  }
}
