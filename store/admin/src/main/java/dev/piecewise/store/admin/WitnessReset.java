package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.link.WitnessClient;
import dev.piecewise.store.identity.quorum.Establishment;
import dev.piecewise.store.identity.quorum.Founding;
import dev.piecewise.store.identity.quorum.NodeReport;
import dev.piecewise.store.identity.quorum.Table;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.WitnessSetAdmin.Encoded;
import dev.piecewise.store.node.Witnesses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Fills new witnesses from the nodes that answer, and tells those nodes of them. */
final class WitnessReset {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ClusterSnapshot cluster;
  private final ClusterSecret secret;

  private WitnessReset(ClusterSnapshot cluster, ClusterSecret secret) {
    this.cluster = cluster;
    this.secret = secret;
  }

  /** It also takes what any former witness still has. */
  static Table reset(ClusterSnapshot cluster, ClusterSecret secret, List<Address> addresses)
      throws InterruptedException {
    List<String> former = WitnessStatus.addressesIn(cluster);
    return new WitnessReset(cluster, secret)
        .establish(
            (founding, reports) ->
                Establishment.reset(textsOf(addresses), former, founding, reports));
  }

  /** For a copy of a cluster, so it leaves the former witnesses alone. */
  static Table forRecovery(ClusterSnapshot cluster, ClusterSecret secret, List<Address> addresses)
      throws InterruptedException {
    return new WitnessReset(cluster, secret)
        .establish(
            (founding, reports) ->
                Establishment.forRecovery(textsOf(addresses), founding, reports));
  }

  static void requireNodes(ClusterSnapshot cluster) {
    if (cluster.reports().isEmpty()) {
      throw new Exit(Exit.FAILED, "no node of the cluster answers: start them first.");
    }
  }

  private static List<String> textsOf(List<Address> addresses) {
    return addresses.stream().map(Address::toString).toList();
  }

  private Table establish(BiFunction<Founding, List<NodeReport>, Establishment> procedure)
      throws InterruptedException {
    requireNodes(cluster);
    Operators.requireSecret(cluster, secret);
    List<NodeReport> reports = askAll("REPORT");
    Table table;
    try (WitnessClient client = Witnesses.client(cluster.config().connectivity(), secret)) {
      Founding founding = Witnesses.foundingOf(cluster.config());
      table = WitnessProcedures.run(client, procedure.apply(founding, reports));
    }
    askAll("USE", Encoded.of(table.set()).base64());
    return table;
  }

  /** A node that is left out may have the latest topology, so each has to answer. */
  private List<NodeReport> askAll(String... step) {
    List<String> command =
        Stream.concat(Stream.of("PIECEWISE", "WITNESS"), Stream.of(step)).toList();
    List<Integer> nodes = List.copyOf(cluster.reports().keySet());
    var answers =
        nodes.stream()
            .map(
                node ->
                    CompletableFuture.supplyAsync(
                        () -> ask(node, command), Thread::startVirtualThread))
            .toList();
    List<NodeReport> reports = answers.stream().flatMap(it -> it.join().stream()).toList();
    List<Integer> answered = reports.stream().map(NodeReport::node).toList();
    List<Integer> silent = nodes.stream().filter(node -> !answered.contains(node)).toList();
    if (!silent.isEmpty()) {
      throw new Exit(Exit.FAILED, Diagnosis.name(silent) + " stopped answering: run it again.");
    }
    return reports;
  }

  private Optional<NodeReport> ask(int node, List<String> command) {
    try (var client = Operators.connect(cluster.config(), node, secret, TIMEOUT)) {
      return client.call(command) instanceof Reply.Bulk(String json)
          ? Optional.of(Json.readReply(json, Encoded.class).as(NodeReport.class))
          : Optional.empty();
    } catch (IOException | Exit _) {
      return Optional.empty();
    }
  }
}
