package dev.piecewise.cli.audit;

import dev.piecewise.audit.operator.Verbs;
import dev.piecewise.cli.Piecewise;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;

/** The verbs of this very build. A JVM takes too long to start for each look at the status. */
public final class OwnVerbs implements Verbs {
  @Override
  public Outcome run(List<String> words) {
    var out = new StringWriter();
    var err = new StringWriter();
    int exitCode =
        Piecewise.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(words.toArray(String[]::new));
    return new Outcome(exitCode, out.toString(), err.toString());
  }

  @Override
  public List<String> launcher() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        System.getProperty("java.class.path"),
        Piecewise.class.getName());
  }
}
