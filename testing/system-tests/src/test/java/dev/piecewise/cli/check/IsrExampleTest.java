package dev.piecewise.cli.check;

import dev.piecewise.cli.DocumentConsole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what the example's README says, outside the checkout and against installed artifacts. */
class IsrExampleTest {
  private static final Path ROOT = Path.of(System.getProperty("piecewise.root"));
  private static final Pattern TRANSCRIPT = Pattern.compile("(?s)```console\n(.*?)```\n");

  @TempDir Path copy;
  @TempDir Path repository;

  @Test
  void itsCommandsDoWhatItSays() throws Exception {
    String readme = Files.readString(ROOT.resolve("examples/isr/README.md"));
    String sources = "(machine|checker|runtime|gate|maven-plugin)/src/main/.*|examples/isr/src/.*";
    try (var console = new DocumentConsole(copy, repository, sources)) {
      for (MatchResult transcript : TRANSCRIPT.matcher(readme).results().toList()) {
        console.runAll(transcript.group(1));
      }
    }
  }
}
