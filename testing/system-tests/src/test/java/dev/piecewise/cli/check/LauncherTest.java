package dev.piecewise.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.bugs.Bugs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a copy of the launcher, with nothing to build and a JDK that only prints its arguments. */
class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"check", "replay", "view", "plant bug replay"})
  void assertStatementsCountAsTheyDoUnderJUnit(String verb, @TempDir Path root) throws Exception {
    install(root);
    assertThat(launch(root, verb)).contains(" -ea ");
  }

  @Test
  void anEditThatKeepsAnOldTimeStampIsBuilt(@TempDir Path root) throws Exception {
    Path source = Files.createDirectories(root.resolve("shop/src/main")).resolve("Till.java");
    FileTime longAgo = FileTime.fromMillis(1_000_000);
    Files.setLastModifiedTime(Files.writeString(source, "int most = 1;"), longAgo);
    install(root);
    Files.setLastModifiedTime(root.resolve("cli/target/built"), FileTime.fromMillis(2_000_000));
    assertThat(launch(root, "check")).doesNotContain("Building");
    assertThat(launch(root, "check")).doesNotContain("Building");

    Files.setLastModifiedTime(Files.writeString(source, "int most = 2;"), longAgo);
    assertThat(launch(root, "check")).contains("Building");
  }

  @Test
  void aDependentModuleMayHaveOnlyTests(@TempDir Path root) throws Exception {
    Path source = Files.createDirectories(root.resolve("shop/src/main/java")).resolve("Till.java");
    Files.writeString(source, "int most = 1;");
    Files.createDirectories(root.resolve("tests/src/test/java"));
    String shop = "<artifactId>piecewise-shop<";
    FileTime longAgo = FileTime.fromMillis(1_000_000);
    for (var pom :
        Map.of(
                "pom.xml",
                "<module>shop</module>\n<module>tests</module>\n",
                "shop/pom.xml",
                shop,
                "tests/pom.xml",
                "<artifactId>piecewise-tests<\n" + shop)
            .entrySet()) {
      Files.setLastModifiedTime(
          Files.writeString(root.resolve(pom.getKey()), pom.getValue()), longAgo);
    }
    install(root);
    Files.setLastModifiedTime(root.resolve("cli/target/built"), FileTime.fromMillis(2_000_000));
    Files.writeString(root.resolve("cli/target/built.sources"), "./shop/src/main/java/Till.java\n");

    assertThat(launch(root, "check")).contains("Compiling").doesNotContain("find:", "Building");
    assertThat(root.resolve("cli/target/edits/sources")).content().contains("Till.java");
  }

  @Test
  void ofLaunchersThatStartTogetherOnlyOneBuilds(@TempDir Path root) throws Exception {
    install(root);
    Files.delete(root.resolve("cli/target/built"));
    Files.writeString(root.resolve("bin/mvn"), "#!/bin/sh\necho built >>builds\nsleep 1\n");
    try (var threads = Executors.newCachedThreadPool()) {
      Callable<String> launcher = () -> launch(root, "status");
      for (var ended : threads.invokeAll(Collections.nCopies(3, launcher))) {
        assertThat(ended.get()).contains("Piecewise status");
      }
    }
    assertThat(root.resolve("builds")).hasContent("built");
  }

  private static void install(Path root) throws IOException {
    Files.copy(
        Bugs.root().resolve("piecewise"),
        root.resolve("piecewise"),
        StandardCopyOption.COPY_ATTRIBUTES);
    Files.createFile(Files.createDirectories(root.resolve("cli/target")).resolve("built"));
    Files.writeString(root.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path bin = Files.createDirectory(root.resolve("bin"));
    for (String tool : new String[] {"java", "javac", "javap", "mvn"}) {
      Files.setPosixFilePermissions(
          Files.writeString(bin.resolve(tool), "#!/bin/sh\necho \"$@\"\n"),
          PosixFilePermissions.fromString("rwx------"));
    }
  }

  private static String launch(Path root, String verb) throws Exception {
    Path launcher = root.resolve("piecewise");
    var command =
        new ProcessBuilder("sh", "-c", "exec \"$0\" " + verb, launcher.toString())
            .redirectErrorStream(true);
    command.environment().put("JAVA_HOME", root.toString());
    command.environment().merge("PATH", root.resolve("bin") + ":", (rest, bin) -> bin + rest);
    Process process = command.start();
    String arguments = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(arguments).isZero();
    return arguments;
  }
}
