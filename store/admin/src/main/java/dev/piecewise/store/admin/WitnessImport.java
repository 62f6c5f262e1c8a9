package dev.piecewise.store.admin;

import dev.piecewise.runtime.disk.DurableFiles;
import dev.piecewise.store.contracts.placement.ClusterSettings;
import dev.piecewise.store.contracts.placement.TopologyRecord;
import dev.piecewise.store.identity.link.LegacyWitnessFolder;
import dev.piecewise.store.identity.link.LegacyWitnessFolder.Contents;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Moves what a witness folder of release 0.2.0 knew into empty witnesses.
 *
 * <p>The folder is retired in favour of those very witnesses before they are loaded. So it can
 * never fill others, which would vouch for disks from the time of the upgrade.
 */
record WitnessImport(LegacyWitnessFolder folder) {
  /** A node of that release wrote there once a second. */
  private static final Duration QUIET = Duration.ofSeconds(5);

  private static final String OTHERWISE =
      " Without a sound folder, start the nodes and run witness reset.";

  void requireQuiet() throws IOException, InterruptedException {
    read();
    List<Path> before = folder.files();
    Thread.sleep(QUIET);
    if (!folder.files().equals(before)) {
      throw new Exit(Exit.BAD_INPUT, folder.path() + " is still in use: stop every node first.");
    }
  }

  /** Ends the verb unless the folder is whole, and was the cluster's last witness. */
  Contents read() {
    Contents contents;
    try {
      contents = folder.read(Witnesses.codec());
    } catch (IOException failure) {
      throw new Exit(Exit.BAD_INPUT, DurableFiles.explain(failure) + "." + OTHERWISE);
    }
    Optional<String> named =
        contents.record().flatMap(it -> it.topology().settings()).map(ClusterSettings::witness);
    if (named.filter(String::isEmpty).isPresent()) {
      throw new Exit(Exit.BAD_INPUT, "the cluster had left " + folder.path() + "." + OTHERWISE);
    } else if (named.filter(it -> !isAt(it)).isPresent()) {
      throw new Exit(
          Exit.BAD_INPUT, "the cluster's witness was " + named.get() + ": import that folder.");
    }
    return contents;
  }

  /** A relative location began at a data folder of a local cluster, and left it by one step. */
  private boolean isAt(String location) {
    Path real = MountTable.realPathOf(folder.path());
    return location.startsWith("../")
        ? real.endsWith(location.substring("../".length()))
        : MountTable.realPathOf(Path.of(location)).equals(real);
  }

  Table into(WitnessClient client, List<String> addresses)
      throws IOException, InterruptedException {
    Contents contents = read();
    Map<String, Answer> answers = client.inspect(addresses, WitnessProcedures.SILENCE);
    if (answers.values().stream().map(Answer::name).distinct().count() < addresses.size()) {
      throw WitnessProcedures.failure("each witness must be another, and answer", client);
    }
    String names =
        answers.values().stream()
            .map(it -> "%016x".formatted(it.name()))
            .sorted()
            .collect(Collectors.joining(","));
    Optional<String> successors = folder.successors();
    if (successors.filter(it -> !it.equals(names)).isPresent()) {
      throw new Exit(
          Exit.BAD_INPUT,
          folder.path()
              + " has been imported into other witnesses, and is out of date. If those are lost,"
              + " start the nodes and run witness reset.");
    } else if (successors.isEmpty()
        && answers.values().stream().anyMatch(it -> WitnessProcedures.tableIn(it).isPresent())) {
      throw new Exit(Exit.BAD_INPUT, "only empty witnesses take an import.");
    }
    folder.retire(names);
    return WitnessProcedures.run(
        client,
        Establishment.importing(
            addresses,
            new Founding(contents.founding(), ""),
            contents.generation(),
            contents.record().map(it -> new TopologyRecord(it.position(), it.topology())),
            contents.marks()));
  }
}
