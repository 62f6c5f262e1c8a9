package dev.piecewise.store.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** A node runs the product alone: no checker, model, check, audit or benchmark. */
class NodeClassPathTest {
  private static final Path ROOT = Path.of(System.getProperty("piecewise.root"));
  private static final Path JARS = ROOT.resolve("store/admin/target/node");

  @Test
  void itsJarsHoldOnlyTheProductAndItsLibraries() throws IOException {
    var ours = new ArrayList<String>();
    try (Stream<Path> jars = Files.list(JARS)) {
      for (Path jar : jars.toList()) {
        assertThat(jar.getFileName().toString())
            .matches(
                "(piecewise-node|netty-.*|jackson-.*|slf4j-.*|prometheus-metrics-.*|rocksdbjni|fastutil-core|picocli)\\.jar");
        try (var zip = new ZipFile(jar.toFile())) {
          zip.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.matches("dev/.*\\.class"))
              .forEach(ours::add);
        }
      }
    }
    assertThat(ours)
        .contains("dev/piecewise/store/admin/NodeMain.class")
        .allMatch(name -> name.matches("dev/piecewise/(machine|runtime|store)/.*"))
        .noneMatch(name -> name.matches(".*/(model|checks|proof)/.*"));
  }

  @Test
  void noneOfItsClassesNamesOneThatWasLeftOut() {
    var report = new StringWriter();
    var out = new PrintWriter(report);
    int exitCode =
        ToolProvider.findFirst("jdeps")
            .orElseThrow()
            .run(
                out,
                out,
                "-verbose:class",
                "-regex",
                "dev\\.piecewise\\..*",
                JARS.resolve("piecewise-node.jar").toString());
    assertThat(exitCode).isZero();
    assertThat(report.toString().lines().toList())
        .isNotEmpty()
        .noneMatch(line -> line.contains("not found"));
  }

  @Test
  void theLauncherStartsANodeFromThoseJarsAlone() throws IOException, InterruptedException {
    var launcher = new ProcessBuilder(ROOT.resolve("piecewise").toString(), "node", "--help");
    launcher.environment().put("PIECEWISE_JAVA_OPTIONS", "-XshowSettings:properties");
    Process node = launcher.redirectErrorStream(true).start();
    String output = new String(node.getInputStream().readAllBytes(), UTF_8);
    assertThat(node.waitFor()).as(output).isZero();
    List<String> classPath =
        output
            .lines()
            .dropWhile(line -> !line.contains("java.class.path = "))
            .takeWhile(line -> !line.contains("java.class.version = "))
            .toList();
    assertThat(classPath)
        .isNotEmpty()
        .allMatch(line -> line.contains("store/admin/target/node" + File.separator));
  }
}
