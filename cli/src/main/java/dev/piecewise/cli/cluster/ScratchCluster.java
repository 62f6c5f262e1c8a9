package dev.piecewise.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local cluster that lasts for one command. Even Ctrl-C leaves no process and no folder. */
public final class ScratchCluster implements AutoCloseable {
  private final ClusterFolder folder;

  /** Makes the folder, on the repository's disk: the system's temporary one may be memory. */
  public ScratchCluster(String purpose) throws IOException {
    Path home = Files.createDirectories(Folders.home());
    folder = new ClusterFolder(Files.createTempDirectory(home, purpose + "-"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public LocalCluster up(ShapeOptions shape) throws IOException, InterruptedException {
    return LocalCluster.up(folder, shape);
  }

  @Override
  public synchronized void close() {
    try {
      // Without this file, a node that is being started at this moment gives up.
      Files.deleteIfExists(folder.configFile());
      for (ProcessHandle node : NodeProcess.childrenIn(folder)) {
        node.destroyForcibly();
        node.onExit().join();
      }
      Folders.erase(folder.path());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
