package dev.piecewise.cli.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;

/** Other people's programs, which tests run against a cluster. */
public final class Programs {
  private Programs() {}

  public static void require(String program, String debianPackage) {
    require(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, program))),
        debianPackage);
  }

  /**
   * Skips the test if a package is missing, except in CI, where that fails it.
   *
   * <p>With {@code CI=true} no such test is skipped unnoticed. It is off so that the tests run on
   * any machine. Turn it on wherever a pass is relied on. There is no gain to measure, and no
   * journal entry covers this use; journal/audit-new-faults.md has the same for the audit.
   */
  public static void require(boolean installed, String debianPackage) {
    skipUnless(installed, "This test needs Debian's package " + debianPackage + ".");
  }

  /** The folder that holds a package of {@code package.json}, under the same rule. */
  static Path requireFromNpm(String name) {
    Path modules = Path.of("node_modules").toAbsolutePath();
    skipUnless(
        Files.isDirectory(modules.resolve(name)),
        "This test needs " + name + ": run npm ci --prefix testing/system-tests.");
    return modules;
  }

  private static void skipUnless(boolean installed, String notice) {
    if (installed) {
      return;
    }
    if ("true".equals(System.getenv("CI"))) {
      Assertions.fail(notice);
    }
    System.err.println("SKIPPED. " + notice);
    Assumptions.abort(notice);
  }

  /** Runs a program that must succeed, and returns all that it printed. */
  static String run(Path folder, String input, List<String> command)
      throws IOException, InterruptedException {
    Path in = Files.writeString(Files.createTempFile(folder, "in", ""), input);
    Path out = Files.createTempFile(folder, "out", "");
    Process process =
        new ProcessBuilder(command)
            .redirectInput(in.toFile())
            .redirectErrorStream(true)
            .redirectOutput(out.toFile())
            .start();
    try {
      boolean ended = process.waitFor(5, TimeUnit.MINUTES);
      String printed = Files.readString(out, UTF_8);
      assertThat(ended && process.exitValue() == 0)
          .as("%s succeeds: %s", command, printed)
          .isTrue();
      return printed;
    } finally {
      process.destroyForcibly();
    }
  }
}
