package dev.piecewise.store.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * B237, B238, B399, B473 and B503, with real clones. They need their originals' addresses and
 * paths, so a script gives them namespaces of their own.
 */
class RestartedOriginalsTest {
  private static final Path ROOT = Path.of(System.getProperty("piecewise.root"));
  private static final Path LIBRARY = ROOT.resolve("testing/known-issues");

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"run-on", "restarted", "woken", "given-up"})
  void neverServeWhatTheirClonesHaveOverwritten(String scene) throws Exception {
    assumeTrue(
        new ProcessBuilder("unshare", "--net", "--mount", "true").start().waitFor() == 0,
        "needs namespaces");
    Path script = ROOT.resolve("testing/system-tests/src/test/python/restarted-originals.py");
    Path log = dir.resolve("log");
    var builder = new ProcessBuilder("python3", "-B", "-u", script.toString(), scene);
    builder.environment().put("PROJECT", ROOT.toString());
    builder.environment().put("WORK", dir.toString());
    builder
        .environment()
        .put(
            "PYTHONPATH",
            LIBRARY.resolve("lib") + File.pathSeparator + LIBRARY.resolve("scripts/replication"));

    int code = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(code).as(Files.readString(log)).isZero();
  }
}
