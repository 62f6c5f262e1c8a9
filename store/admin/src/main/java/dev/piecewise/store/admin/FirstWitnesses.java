package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.identity.link.LegacyWitnessFolder;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Fills a local cluster's first witnesses, at its founding or from the folder of an earlier
 * release. A file says that this is due, and is deleted before any node starts. So a witness that
 * is lost later is never filled anew, which would have it confirm any disk.
 */
record FirstWitnesses(ClusterFolder folder) {
  private Path note() {
    return folder.path().resolve("witnesses-are-new");
  }

  /** Before the description first names witnesses. */
  void expect() throws IOException {
    Folders.write(note(), new byte[0]);
  }

  void forget() throws IOException {
    if (Files.deleteIfExists(note())) {
      DurableFiles.force(folder.path());
    }
  }

  /** Takes witnesses that listen. Without a founding in the description, the nodes fill them. */
  void fillIfDue(LocalWitnesses witnesses) throws IOException, InterruptedException {
    if (Files.exists(note()) && witnesses.config().founding() != null) {
      fill(witnesses);
    }
    forget();
  }

  private void fill(LocalWitnesses witnesses) throws IOException, InterruptedException {
    ClusterConfig config = witnesses.config();
    List<String> addresses = Witnesses.addressesOf(config);
    try (WitnessClient client = witnesses.client()) {
      Optional<String> location = legacyLocation(config);
      if (location.isEmpty()) {
        WitnessProcedures.run(client, Establishment.found(addresses, Witnesses.foundingOf(config)));
      } else {
        importFrom(location.get(), client, config);
      }
    }
  }

  /** If the folder is lost, the witnesses stay empty, and the nodes wait for a reset. */
  private void importFrom(String location, WitnessClient client, ClusterConfig config)
      throws IOException, InterruptedException {
    Optional<WitnessImport> source = lastFolder(location).map(WitnessImport::new);
    try {
      if (source.filter(it -> it.read().founding().equals(config.founding().id())).isPresent()) {
        source.get().into(client, Witnesses.addressesOf(config));
      }
    } catch (Exit refusal) {
      if (refusal.code() != Exit.BAD_INPUT) {
        throw refusal;
      }
      System.err.println("The former witness is not imported: " + refusal.getMessage());
    }
  }

  /** Empty if the cluster has never had a witness folder, and the empty text if it had left it. */
  private Optional<String> legacyLocation(ClusterConfig config) throws IOException {
    for (int node : config.ids()) {
      Path stored = folder.data(node).resolve("witness-location");
      if (Files.exists(stored)) {
        return Optional.of(Files.readString(stored));
      }
    }
    // The data folders may all have gone back to before there was one.
    return Optional.of("../witness").filter(_ -> folder.hasHadWitnessFolder());
  }

  /** A folder that the cluster has left names its successor. */
  private Optional<LegacyWitnessFolder> lastFolder(String first) {
    var visited = new HashSet<String>();
    for (String location = first; !location.isEmpty() && visited.add(location); ) {
      var candidate = new LegacyWitnessFolder(folder.data(0).resolve(location).normalize());
      String named;
      try {
        named =
            candidate
                .read(Witnesses.codec())
                .record()
                .flatMap(it -> it.topology().settings())
                .map(ClusterSettings::witness)
                .orElse(location);
      } catch (IOException _) {
        return Optional.of(candidate);
      }
      if (named.equals(location)) {
        return Optional.of(candidate);
      }
      location = named;
    }
    return Optional.empty();
  }
}
