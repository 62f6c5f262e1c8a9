package dev.piecewise.audit.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Takes a stopped node's folder back in place, as a snapshot of its block device would. */
public final class Snapshot {
  private Snapshot() {}

  /** The marker by which the node would know a copy stays as it is. */
  public static void putBack(Path backup, Path folder) throws IOException {
    for (Path entry : contentsOf(folder)) {
      FileCorruptor.erase(entry);
    }
    for (Path entry : contentsOf(backup)) {
      FileCorruptor.replace(folder.resolve(entry.getFileName()), entry);
    }
  }

  private static List<Path> contentsOf(Path folder) throws IOException {
    try (var entries = Files.list(folder)) {
      return entries.filter(it -> !it.getFileName().toString().startsWith("place-")).toList();
    }
  }
}
