package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.server.node.BulkLoader;
import dev.piecewise.store.server.node.ClusterConfig;
import dev.piecewise.store.server.node.KeySource;
import dev.piecewise.store.server.node.StoreNode;
import dev.piecewise.store.server.witness.WitnessFolder;
import dev.piecewise.store.server.witness.WitnessLocation;
import dev.piecewise.store.server.witness.WitnessTaken;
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
 * the {@code witness}, and for each node a data folder, a log and a pid file.
 *
 * <p>A cluster exists exactly when {@code cluster.json} does, and no node runs before. That file
 * begins as {@code founding.json} and is renamed once every node's folder is ready. So a leftover
 * {@code founding.json} proves that the folders beside it never served and may be made again, and
 * nothing else ever allows that.
 */
public record ClusterFolder(Path path, Optional<SecretFile> givenSecret) {
  /** How the name of a cluster begins that was founded from a backup. */
  static final String RESTORED = "restored-";

  /** As a node spells it, from its data folder. */
  private static final String WITNESS = "../witness";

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

  /** The witness that the cluster was founded with. */
  public Path witness() {
    return data(0).resolve(WITNESS).normalize();
  }

  /** How the nodes are to spell a witness. One within this folder moves with it. */
  String locationOf(Path witness) {
    Path real = realPath(witness);
    return (real.startsWith(path) ? data(0).relativize(real) : witness).toString();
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
    secretFile().read();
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
      Folders.erase(witness());
    }
    try (var strays = Files.newDirectoryStream(path, "node-*")) {
      if (strays.iterator().hasNext()) {
        throw new Exit(
            Exit.BAD_INPUT,
            path + " holds nodes but no cluster.json: put that back, or choose another folder.");
      }
    }
    try {
      WitnessFolder.prepare(witness());
    } catch (WitnessTaken _) {
      throw new Exit(
          Exit.BAD_INPUT,
          path + " holds a witness but no cluster.json: put that back, or choose another folder.");
    }
    Folders.writeConfig(intent, config);
    claimWitness(config);
    Path scratch = path.resolve(BulkLoader.SCRATCH);
    Folders.erase(scratch);
    try (BulkLoader bulkLoader =
        keys.map(it -> BulkLoader.pack(config, config.founders(), it, scratch)).orElse(null)) {
      IntStream.range(0, config.nodes().size())
          .parallel()
          .forEach(
              node ->
                  StoreNode.found(
                      config, node, data(node), WITNESS, Optional.ofNullable(bulkLoader)));
    }
    Folders.rename(intent, configFile());
  }

  /**
   * Gives a witness to a cluster from before there were any. A cluster that has ever had one gets
   * no blank one here, which would confirm any disk. A starting node whose folder names no witness
   * is pointed to this one, so that a backup from that time is judged like any other.
   */
  void provideWitness(ClusterConfig config, List<Integer> starting) throws IOException {
    List<Path> folders =
        IntStream.range(0, config.nodes().size())
            .mapToObj(this::data)
            .filter(data -> Files.exists(data.resolve("owner")))
            .toList();
    if (config.founding() == null || folders.isEmpty()) {
      return;
    }
    // Outside the data folders, which may all go back to before the upgrade.
    Path hadWitness = path.resolve("had-witness");
    if (Files.notExists(hadWitness) && folders.stream().noneMatch(WitnessLocation::isStoredIn)) {
      Folders.occupy(witness());
      try {
        claimWitness(config);
      } catch (WitnessTaken _) {
        // It has records, so these folders are a backup.
      }
    }
    if (Files.notExists(hadWitness)) {
      Folders.write(hadWitness, new byte[0]);
    }
    for (Path data : starting.stream().map(this::data).toList()) {
      if (folders.contains(data) && !WitnessLocation.isStoredIn(data)) {
        WitnessLocation.store(data, WITNESS);
      }
    }
  }

  private void claimWitness(ClusterConfig config) throws IOException {
    new WitnessFolder(witness(), config.founding().id()).claimForFounding(config.founding().id());
  }
}
