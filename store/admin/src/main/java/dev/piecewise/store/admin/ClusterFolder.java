package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.backup.KeySource;
import dev.piecewise.store.node.BulkLoader;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.StoreNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The folder of a local cluster: {@code cluster.json}, the {@code secret} unless another is given,
 * and for each node and each witness a data folder, a log and a pid file.
 *
 * <p>A cluster exists exactly when {@code cluster.json} does, and no node runs before. That file
 * begins as {@code founding.json} and is renamed once every node's folder is ready. So a leftover
 * {@code founding.json} proves that the folders beside it never served and may be made again, and
 * nothing else ever allows that.
 */
public record ClusterFolder(Path path, Optional<SecretFile> givenSecret) {
  /** How the name of a cluster begins that was founded from a backup. */
  static final String RESTORED = "restored-";

  public ClusterFolder {
    path = realPath(path.toAbsolutePath().normalize());
  }

  public ClusterFolder(Path path) {
    this(path, SecretFile.inEnvironment());
  }

  /** Processes are recognised by their folders, so each folder must have just one spelling. */
  private static Path realPath(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      return realPath(path.getParent()).resolve(path.getFileName());
    }
  }

  public Path data(int node) {
    return path.resolve("node-" + node);
  }

  public Path witnessData(int witness) {
    return path.resolve("witness-" + witness);
  }

  public Path witnessLog(int witness) {
    return path.resolve("witness-" + witness + ".log");
  }

  Path witnessPidFile(int witness) {
    return path.resolve("witness-" + witness + ".pid");
  }

  /** As release 0.2.0 and the one before it gave to a local cluster. */
  boolean hasHadWitnessFolder() {
    return Files.exists(path.resolve("had-witness")) || Files.exists(path.resolve("witness"));
  }

  public Path log(int node) {
    return path.resolve("node-" + node + ".log");
  }

  /** The recording of each node that has one. */
  public List<Path> recordings() {
    ClusterConfig config =
        config()
            .orElseThrow(() -> new Exit(Exit.BAD_INPUT, "there is no cluster in " + path + "."));
    List<Path> folders =
        IntStream.range(0, config.nodes().size())
            .mapToObj(node -> config.tuning().recording().folderOf(node, data(node)))
            .filter(Files::exists)
            .toList();
    if (folders.isEmpty()) {
      throw new Exit(Exit.BAD_INPUT, "the cluster has no recording: run up with --record all.");
    }
    return folders;
  }

  public SecretFile secretFile() {
    return givenSecret.orElse(drawnSecret());
  }

  private SecretFile drawnSecret() {
    return new SecretFile(path.resolve("secret"));
  }

  /**
   * For a cluster that is stopped. Draws a secret if there is none. Deletes a drawn one that the
   * given one replaces, so that no later start goes back to it.
   */
  void settleSecret() throws IOException {
    Path drawn = drawnSecret().path();
    if (givenSecret.isEmpty() && Files.notExists(drawn)) {
      drawnSecret().draw();
    }
    secretFile().readToServe();
    if (Files.exists(drawn) && Files.mismatch(drawn, secretFile().path()) >= 0) {
      Files.delete(drawn);
      DurableFiles.force(path);
    }
  }

  Path pidFile(int node) {
    return path.resolve("node-" + node + ".pid");
  }

  Path configFile() {
    return path.resolve("cluster.json");
  }

  Optional<ClusterConfig> config() {
    return Optional.of(configFile()).filter(Files::exists).map(Folders::readConfig);
  }

  /** Keeps out any other command that would start or stop nodes here. */
  Closeable lock() throws IOException {
    Folders.occupy(path);
    FileChannel file = Folders.openPrivate(path.resolve("lock"));
    if (file.tryLock() == null) {
      file.close();
      throw new Exit(Exit.BAD_INPUT, path + " is in use by another up, down or start.");
    }
    return file;
  }

  /** The same for a command that has changed the cluster already, and so cannot be refused. */
  Closeable awaitLock() throws IOException {
    FileChannel file = Folders.openPrivate(path.resolve("lock"));
    try {
      file.lock();
      return file;
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  /** Makes a new cluster here, where there is none. */
  void found(ClusterConfig config, Optional<KeySource> keys) throws IOException {
    Path intent = path.resolve("founding.json");
    if (Files.exists(intent)) {
      if (keys.isEmpty() && Folders.readConfig(intent).name().startsWith(RESTORED)) {
        throw new Exit(Exit.BAD_INPUT, "a restore to " + path + " did not finish: run it again.");
      }
      for (int node = 0; node < Folders.readConfig(intent).nodes().size(); node++) {
        Folders.erase(data(node));
      }
      Folders.erase(path.resolve("witness"));
    }
    try (var strays = Files.newDirectoryStream(path, "{node-*,witness,witness-*}")) {
      if (strays.iterator().hasNext()) {
        throw new Exit(
            Exit.BAD_INPUT,
            path
                + " holds nodes or witnesses but no cluster.json: put that back, or choose another"
                + " folder.");
      }
    }
    Folders.writeConfig(intent, config);
    new FirstWitnesses(this).expect();
    Path scratch = path.resolve(BulkLoader.SCRATCH);
    Folders.erase(scratch);
    try (BulkLoader bulkLoader =
        keys.map(it -> BulkLoader.pack(config, config.founders(), it, scratch)).orElse(null)) {
      IntStream.range(0, config.nodes().size())
          .parallel()
          .forEach(
              node -> StoreNode.found(config, node, data(node), Optional.ofNullable(bulkLoader)));
    }
    Folders.rename(intent, configFile());
  }
}
