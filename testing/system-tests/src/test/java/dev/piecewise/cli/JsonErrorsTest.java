package dev.piecewise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.store.admin.Exit;
import dev.piecewise.store.admin.Ports;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A script that asks for JSON gets it, however the verb ends. */
class JsonErrorsTest {
  @TempDir Path dir;

  @Test
  void withJsonAnErrorIsOneDocumentToo() throws Exception {
    String nobody = "127.0.0.1:" + Ports.freeFor(1);
    for (Verb verb :
        List.of(
            Verb.run("status", "--json", "--connect", nobody),
            Verb.run("status", "--json=true", "--connect", nobody),
            Verb.run("recover", "--json", "--connect", nobody),
            Verb.run("conform", "--json", "--dir", dir),
            Verb.run("check", "--json", "no.such.check"),
            Verb.run("split", "--json", "--nonsense"))) {
      assertThat(verb.json().path("exit_code").asInt()).isPositive().isEqualTo(verb.exitCode());
      assertThat(verb.err()).isEqualTo("piecewise: " + verb.json().get("error").asText() + "\n");
    }
  }

  /** In a process of its own, since there nobody has given the command line a writer. */
  @Test
  void aVerbThatFailsAfterItsOwnDocumentGetsNoSecond() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var builder = new ProcessBuilder(java, Launcher.class.getName(), "refuse", "--json");
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.redirectError(Redirect.DISCARD).start();
    assertThat(process.inputReader().readAllLines()).containsExactly("{}");
    assertThat(process.waitFor()).isEqualTo(Exit.BAD_INPUT);
  }

  @Command(subcommands = Refusing.class)
  static final class Launcher {
    public static void main(String[] arguments) {
      System.exit(Piecewise.commandLine(new Launcher()).execute(arguments));
    }
  }

  /** Ends as a {@code split} does that the directory has refused. */
  @Command(name = "refuse")
  static final class Refusing implements Runnable {
    @Spec CommandSpec spec;

    @Option(names = "--json")
    boolean json;

    @Override
    public void run() {
      spec.commandLine().getOut().println("{}");
      throw new Exit(Exit.BAD_INPUT, "it is refused.");
    }
  }
}
