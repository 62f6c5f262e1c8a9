package dev.piecewise.store.admin;

import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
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

  /** Takes HOST:PORT, or for a local cluster witness-K. */
  Address witnessAt(String name) {
    return local()
        .flatMap(cluster -> LocalWitnesses.numberIn(name.strip()).map(cluster.witnesses()::address))
        .orElseGet(() -> Exit.onBadInput(() -> Address.parse(name)));
  }

  List<Address> witnessesAt(String names) {
    return Stream.of(names.split(",", -1)).map(this::witnessAt).toList();
  }

  Status status(Consumer<String> warnings) {
    ClusterSnapshot seen = ClusterSnapshot.of(config()).forDiagnosis();
    RefusedCertificates.in(seen).forEach(warnings);
    if (seen.reports().values().stream().anyMatch(it -> !it.disk().hasLease())) {
      secretIfAny().ifPresent(secret -> Operators.otherSecretsIn(seen, secret).forEach(warnings));
    }
    ClusterSnapshot cluster =
        seen.status().blocked().stream().anyMatch(it -> it.keys().isEmpty())
            ? secretIfAny().map(seen::withBlockedKeys).orElse(seen)
            : seen;
    Status status = local().map(it -> it.statusBy(cluster)).orElseGet(cluster::status);
    return status.witnesses().stream().allMatch(it -> it.state() == WitnessStatus.State.UP)
        ? status
        : secretIfAny()
            .map(secret -> WitnessProcedures.askedDirectly(status, seen.config(), secret))
            .orElse(status);
  }

  /** For a verb that needs none, but shows more to an operator. */
  Optional<ClusterSecret> secretIfAny() {
    return (connect == null ? Optional.of(folder().secretFile()) : givenSecret())
        .filter(file -> Files.isReadable(file.path()))
        .map(SecretFile::read);
  }
}
