package dev.piecewise.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Some test runners load the checker and the tests in a loader of their own, and give no flag. */
@Timeout(120)
class AgentLoadingTest {
  private static final String RUNNER =
      """
      void main(String[] arguments) throws Exception {
        var urls = new ArrayList<URL>();
        for (String entry : arguments[0].split(File.pathSeparator)) {
          urls.add(Path.of(entry).toUri().toURL());
        }
        var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getSystemClassLoader());
        ((Runnable) loader.loadClass(arguments[1]).getConstructor().newInstance()).run();
      }
      """;

  @TempDir Path folder;

  public static final class TwoChecks implements Runnable {
    @Override
    public void run() {
      System.out.println(OrdinaryCodeTest.inAHandler(() -> 1).run().report());
      System.out.println(OrdinaryCodeTest.inAHandler(() -> System.nanoTime()).run().report());
    }
  }

  private String outputWith(String... options) throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Djava.io.tmpdir=" + Files.createDirectory(folder.resolve("with a space")));
    command.addAll(List.of(options));
    command.add(Files.writeString(folder.resolve("Runner.java"), RUNNER).toString());
    command.addAll(List.of(System.getProperty("java.class.path"), TwoChecks.class.getName()));
    var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    builder.environment().remove("CLASSPATH");
    Process process = builder.start();
    try {
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void theAgentAndTheSecondJvmWorkThere() throws IOException {
    assertThat(outputWith()).contains("exhausted    test", "violated     test", "System.nanoTime");
  }

  @Test
  void aJvmThatAllowsNoAgentPassesNothingAndNamesTheFlag() throws IOException {
    assertThat(outputWith("-XX:-EnableDynamicAgentLoading"))
        .contains("Start the JVM with -XX:+EnableDynamicAgentLoading")
        .doesNotContain("exhausted");
  }
}
