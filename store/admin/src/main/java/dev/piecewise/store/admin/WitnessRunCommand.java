package dev.piecewise.store.admin;

import dev.piecewise.runtime.MachineServer;
import dev.piecewise.runtime.Node;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.NameResolver;
import dev.piecewise.runtime.net.tls.CertificateWatch;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.admin.http.WitnessEndpoints;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Answer;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Call;
import dev.piecewise.store.identity.quorum.WitnessProtocol.Inspected;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.Witnesses;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    sortOptions = false,
    description = {
      "Runs one witness in the foreground, for real machines.",
      "It needs the cluster's secret and no description. On an empty folder it is empty, until a"
          + " founding, witness replace, witness reset or witness import fills it."
    })
final class WitnessRunCommand implements Callable<Integer> {
  private static final Duration FOLDER_POLL = Duration.ofMillis(250);

  @Option(
      names = "--data",
      paramLabel = "D",
      required = true,
      description = "Its folder, on a volume that is never restored with any node's.")
  private Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The address to bind, such as 0.0.0.0:7950.")
  private String listen;

  @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serves /metrics and /health.")
  private String http;

  @Mixin private SecretOption secretOption;
  @Mixin private TlsOptions tlsOptions;

  /** Off by default: see the same flag in {@link ListenOptions}, and journal/tls.md. */
  @Option(names = "--insecure", description = "Beyond loopback, allows a witness without TLS.")
  private boolean insecure;

  /** Off by default: see the same flag in {@link NodeCommand}. */
  @Option(names = "--until-end-of-input", description = "Stops when standard input is closed.")
  private boolean untilEndOfInput;

  @Override
  public Integer call() throws Exception {
    NameResolver.shortenJvmCache();
    ClusterSecret secret = secretOption.secretToServe();
    Address address = Exit.onBadInput(() -> Address.parse(listen));
    Optional<Address> httpAddress =
        Exit.onBadInput(() -> Optional.ofNullable(http).map(Address::parse));
    Optional<Tls> tls = tlsOptions.forNode(Connectivity.PLAIN).nodeTls();
    Provisioning.awaitOwnName(address);
    if (tls.isEmpty() && !insecure && !address.isLoopback()) {
      throw new Exit(
          Exit.BAD_INPUT,
          "beyond loopback a witness needs --tls-cert-file, --tls-key-file and --tls-ca-cert-file,"
              + " or else --insecure.");
    }
    Provisioning.awaitVolume(data, Path.of("/"));
    requireOwnFolder();
    tls.ifPresent(CertificateWatch::start);
    Logger log = LoggerFactory.getLogger("Witness");
    MachineServer<?> server =
        Witnesses.serve(
            data,
            address.resolve(),
            secret,
            tls,
            failure -> {
              log.error("Stopping, since the witness cannot go on.", failure);
              System.exit(Exit.FAILED);
            });
    httpAddress.ifPresent(it -> WitnessEndpoints.serve(it, server, tls));
    // All that it has answered is synced, so there is nothing to do at the end.
    TerminationSignal.exitAfter(() -> {});
    var first = (Answer) server.call(Call.inspect(0)).get();
    log.info(
        "Witness {} listens on {}, and {}.",
        "%016x".formatted(first.name()),
        address,
        ((Inspected) first.reply())
            .table()
            .map(it -> "is one of " + it.set().addresses() + " for " + it.founding().id())
            .orElse("is empty"));
    var ended = new FutureTask<>(() -> System.in.transferTo(OutputStream.nullOutputStream()));
    if (untilEndOfInput) {
      Thread.ofPlatform().daemon().name("input").start(ended);
    }
    // Its open files would take writes that no later start could find.
    for (; !ended.isDone(); Thread.sleep(FOLDER_POLL)) {
      if (!server.hasItsFolder()) {
        throw new Exit(Exit.FAILED, "the witness stops, since " + data + " has been taken away.");
      }
    }
    return Exit.HELD;
  }

  private void requireOwnFolder() {
    for (Path it = MountTable.realPathOf(data); it != null; it = it.getParent()) {
      if (Files.isRegularFile(it.resolve("owner")) && Node.hasStores(it)) {
        throw new Exit(
            Exit.BAD_INPUT,
            "a witness cannot be in the data folder " + it + ", since it would go back with it.");
      }
    }
  }
}
