package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.server.node.Address;
import dev.piecewise.store.server.node.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The flags that name a cluster to talk to, local or not. */
public final class TargetOptions extends FolderOption {
  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      description = "The client address of any node, in place of --dir.")
  private String connect;

  public boolean isGiven() {
    return dir != null || connect != null;
  }

  public ClusterConfig config() {
    if (connect == null) {
      return LocalCluster.in(folder()).requireOwnNodes().config();
    }
    if (dir != null) {
      throw new Exit(Exit.BAD_INPUT, "give --dir or --connect, not both.");
    }
    return ClusterSnapshot.configAt(Exit.onBadInput(() -> Address.parse(connect)), tls.forClient());
  }

  @Override
  ClusterSecret secret() {
    return connect == null ? folder().secretFile().read() : super.secret();
  }

  /** Empty unless it is on this machine. */
  public Optional<LocalCluster> local() {
    return connect == null ? Optional.of(LocalCluster.in(folder())) : Optional.empty();
  }

  /** A witness, as the cluster's nodes are to spell it. */
  String locationOf(Path witness) {
    return local().map(it -> it.folder().locationOf(witness)).orElseGet(witness::toString);
  }

  Status status(Consumer<String> warnings) {
    ClusterSnapshot seen = ClusterSnapshot.of(config()).forDiagnosis();
    RefusedCertificates.in(seen).forEach(warnings);
    ClusterSnapshot cluster =
        seen.status().blocked().stream().anyMatch(it -> it.keys().isEmpty())
            ? secretIfAny().map(seen::withBlockedKeys).orElse(seen)
            : seen;
    return local().map(it -> it.statusBy(cluster)).orElseGet(cluster::status);
  }

  /** For a verb that needs none, but shows more to an operator. */
  Optional<ClusterSecret> secretIfAny() {
    return (connect == null ? Optional.of(folder().secretFile()) : givenSecret())
        .filter(file -> Files.isReadable(file.path()))
        .map(SecretFile::read);
  }
}
