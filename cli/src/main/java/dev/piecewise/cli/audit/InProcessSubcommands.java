package dev.piecewise.cli.audit;

import dev.piecewise.audit.operator.Subcommands;
import dev.piecewise.cli.Piecewise;
import dev.piecewise.store.admin.Ports;
import dev.piecewise.store.admin.SecretFile;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** The verbs of this very build. A JVM takes too long to start for each look at the status. */
public final class InProcessSubcommands implements Subcommands {
  private final Optional<SecretFile> secret;

  /** Each verb finds the secret for itself. */
  public InProcessSubcommands() {
    this(Optional.empty());
  }

  /** If a secret is given, every verb gets it. */
  public InProcessSubcommands(Optional<SecretFile> secret) {
    this.secret = secret;
  }

  @Override
  public Outcome run(List<String> given) {
    var words = new ArrayList<>(given);
    secret.ifPresent(file -> words.add("--secret-file=" + file.path()));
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
  public int freePort() {
    return Ports.freeFor(1);
  }

  @Override
  public List<String> launcher() {
    var words = new ArrayList<String>();
    secret.ifPresent(file -> words.addAll(List.of("env", SecretFile.VARIABLE + "=" + file.path())));
    Collections.addAll(
        words,
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "--enable-native-access=ALL-UNNAMED",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "-cp",
        System.getProperty("java.class.path"),
        Piecewise.class.getName());
    return words;
  }
}
