package dev.piecewise.fuzz;

import dev.piecewise.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A folder for the parsers that read files. */
public final class Scratch {
  private static final Path ROOT = create();

  private Scratch() {}

  /** The same folder at each call, emptied. */
  public static Path folder() throws IOException {
    DurableFiles.erase(ROOT);
    return Files.createDirectory(ROOT);
  }

  private static Path create() {
    Path root =
        Path.of(
            System.getProperty("java.io.tmpdir"),
            "piecewise-fuzz-" + ProcessHandle.current().pid());
    Runtime.getRuntime().addShutdownHook(new Thread(Scratch::erase));
    return root;
  }

  private static void erase() {
    try {
      DurableFiles.erase(ROOT);
    } catch (IOException _) {
      // It is among the temporary files.
    }
  }
}
