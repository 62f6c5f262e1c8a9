package dev.piecewise.cli.check;

import dev.piecewise.checker.Check;
import dev.piecewise.checker.search.GoalTraces;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDateTime;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * The runs to goals that a project commits, to spare a fresh checkout's gate its overtime. Each run
 * is taken again before it counts, so an archive that is stale, damaged or missing costs only time.
 */
final class GoalRunArchive implements AutoCloseable {
  static final String NAME = "goal-runs.zip";

  /** The same runs then make the same file. */
  private static final LocalDateTime NO_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  /** Null if there is none that can be read. */
  private final FileSystem zip;

  private GoalRunArchive(FileSystem zip) {
    this.zip = zip;
  }

  /** That of the working folder, or else that of the launcher's. */
  static GoalRunArchive open(Consumer<String> say) {
    Path file = Path.of(NAME);
    if (!Files.exists(file)) {
      file = Path.of(System.getProperty("piecewise.root", "."), NAME);
    }
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      say.accept(file + " is ignored, since it is not a file");
      return new GoalRunArchive(null);
    }
    try {
      return new GoalRunArchive(Files.exists(file) ? FileSystems.newFileSystem(file) : null);
    } catch (IOException e) {
      say.accept(file + " is ignored, since it cannot be read: " + e.getMessage());
      return new GoalRunArchive(null);
    }
  }

  /** A folder of runs, and then this archive as another. */
  List<Path> after(Path folder) {
    return zip == null ? List.of(folder) : List.of(folder, zip.getPath("/"));
  }

  /**
   * Replaces the working folder's archive by the runs to some checks' goals: a folder's, and this
   * archive's where the folder has none. Returns how many.
   */
  int save(List<Check> checks, Path folder) throws IOException {
    var files = new TreeMap<String, Path>();
    for (Path each : after(folder)) {
      checks.stream()
          .flatMap(check -> GoalTraces.filesOf(check, each).stream())
          .forEach(
              it -> files.putIfAbsent(it.getParent().getFileName() + "/" + it.getFileName(), it));
    }
    Path part = Path.of(NAME + ".part");
    try (var out = new ZipOutputStream(Files.newOutputStream(part))) {
      out.setLevel(Deflater.BEST_COMPRESSION);
      for (var file : files.entrySet()) {
        var entry = new ZipEntry(file.getKey());
        entry.setTimeLocal(NO_TIME);
        out.putNextEntry(entry);
        Files.copy(file.getValue(), out);
      }
    }
    Files.move(part, Path.of(NAME), StandardCopyOption.ATOMIC_MOVE);
    return files.size();
  }

  @Override
  public void close() throws IOException {
    if (zip != null) {
      zip.close();
    }
  }
}
