package dev.piecewise.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Where a run keeps its logs and its temporary files.
 *
 * @param scratch has a short path, since a Unix socket's may have only 107 bytes
 */
record RunFolders(Path logs, Path scratch) {
  static Path latest(Path root) {
    return root.resolve("target/test-runs/latest");
  }

  static Path createLogs(Path root) throws IOException {
    Path latest = latest(root);
    String now =
        LocalDateTime.now(ZoneId.systemDefault())
            .format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss.SSS"));
    Path logs = Files.createDirectories(latest.resolveSibling(now));
    Files.deleteIfExists(latest);
    Files.createSymbolicLink(latest, logs.getFileName());
    return logs;
  }

  static Path createScratch() throws IOException {
    return Files.createTempDirectory(Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp")), "pw");
  }

  Path log(int number, Job job) {
    Case first = job.cases().getFirst();
    String name = first instanceof Case.Test test ? test.found().owner() : first.name();
    return logs.resolve(
        String.format(Locale.ROOT, "%03d-%s.log", number, name.replaceAll("\\W+", "-")));
  }

  static boolean isEmpty(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findAny().isEmpty();
    }
  }

  /** What cannot be deleted stays, since that is no reason to stop a run. */
  static void delete(Path folder) throws IOException {
    new ProcessBuilder("rm", "-rf", folder.toString())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .onExit()
        .join();
  }
}
