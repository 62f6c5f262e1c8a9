package dev.piecewise.store.admin;

import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.identity.RunFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A local cluster that lasts for one command. Ctrl-C leaves nothing behind, and kill -9 only the
 * folder.
 */
public final class ScratchCluster implements AutoCloseable {
  private final ClusterFolder folder;

  /** Makes the folder, on the repository's disk: the system's temporary one may be memory. */
  public ScratchCluster(String purpose) throws IOException {
    this(purpose, SecretFile.inEnvironment());
  }

  public ScratchCluster(String purpose, Optional<SecretFile> secret) throws IOException {
    Path home = Files.createDirectories(Folders.home());
    folder = new ClusterFolder(Files.createTempDirectory(home, purpose + "-"), secret);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public LocalCluster up(ShapeOptions shape) throws IOException, InterruptedException {
    return up(shape, Optional.empty());
  }

  public LocalCluster up(ShapeOptions shape, Optional<KeySource> keys)
      throws IOException, InterruptedException {
    return LocalCluster.up(folder, shape, keys, LocalCluster.Tenure.WHILE_THIS_PROCESS_LIVES);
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
      showBreakdowns();
      for (int node = 0; Files.exists(folder.log(node)); node++) {
        Files.deleteIfExists(RunFile.pathFor(folder.data(node)));
      }
      Folders.erase(folder.path());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The log of a node that broke down is the only evidence, and is about to be erased. */
  private void showBreakdowns() throws IOException {
    if (Files.notExists(folder.path())) {
      return;
    }
    try (var logs = Files.newDirectoryStream(folder.path(), "*.log")) {
      for (Path file : logs) {
        String log = Files.readString(file);
        if (log.contains("ERROR") || log.contains("Error") || log.contains("Exception")) {
          System.err.printf("%s:%n%s", file.getFileName(), log);
        }
      }
    }
  }
}
