package dev.piecewise.cli.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.cli.bugs.Bugs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a copy of the launcher, with nothing to build and a JDK that only prints its arguments. */
class LauncherTest {
  @ParameterizedTest
  @ValueSource(strings = {"check", "replay", "view", "plant bug replay"})
  void assertStatementsCountAsTheyDoUnderJUnit(String verb, @TempDir Path root) throws Exception {
    Path launcher =
        Files.copy(
            Bugs.root().resolve("piecewise"),
            root.resolve("piecewise"),
            StandardCopyOption.COPY_ATTRIBUTES);
    Files.createFile(Files.createDirectories(root.resolve("cli/target")).resolve("built"));
    Files.writeString(root.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path bin = Files.createDirectory(root.resolve("bin"));
    for (String tool : new String[] {"java", "javac"}) {
      Files.setPosixFilePermissions(
          Files.writeString(bin.resolve(tool), "#!/bin/sh\necho \"$@\"\n"),
          PosixFilePermissions.fromString("rwx------"));
    }
    var command =
        new ProcessBuilder("sh", "-c", "exec \"$0\" " + verb, launcher.toString())
            .redirectErrorStream(true);
    command.environment().put("JAVA_HOME", root.toString());
    Process process = command.start();
    String arguments = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(arguments).isZero();
    assertThat(arguments).contains(" -ea ");
  }
}
