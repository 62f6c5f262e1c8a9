package dev.piecewise.runner;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What a run will skip on this machine, so that it can say so at its start. */
final class Omissions {
  private Omissions() {}

  static List<String> on(Sandbox sandbox, Path root) throws IOException, InterruptedException {
    var lines = new ArrayList<String>();
    for (String line : Files.readAllLines(root.resolve("testing/runner/programs.txt"))) {
      String[] fields = line.split("; +", -1);
      if (!line.startsWith("#") && !succeeds(fields[1])) {
        lines.add("Skipped for want of Debian's package %s: %s.".formatted(fields[0], fields[2]));
      }
    }
    if (!Files.isDirectory(root.resolve("testing/system-tests/node_modules/ioredis"))) {
      lines.add(
          "Skipped until \"npm ci --prefix testing/system-tests\" has run: the test of ioredis.");
    }
    if (!succeeds("((EUID == 0))")) {
      lines.add("Skipped for want of root: StatusTest's hung disk.");
    }
    if (!sandbox.isolates()) {
      lines.add(
          "Skipped for want of namespaces: the known issues. Tests that use ports run one at a"
              + " time.");
    }
    return lines;
  }

  private static boolean succeeds(String command) throws IOException, InterruptedException {
    return new ProcessBuilder("bash", "-c", "PATH+=:/usr/sbin:/sbin; " + command)
            .redirectOutput(Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
