package dev.piecewise.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A synced file survives a power cut only if the names that lead to it do. */
public final class Folders {
  private Folders() {}

  /** Creates a folder and any missing parents, durably. */
  public static void create(Path folder) throws IOException {
    Path parent = folder.toAbsolutePath().getParent();
    if (!Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      force(parent);
    }
  }

  public static void force(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
