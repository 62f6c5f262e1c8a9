package dev.piecewise.store.admin;

import dev.piecewise.runtime.codec.Json;
import dev.piecewise.runtime.net.ClusterSecret;
import dev.piecewise.runtime.net.Endpoints;
import dev.piecewise.store.client.Client;
import dev.piecewise.store.client.Dialler;
import dev.piecewise.store.client.Reply;
import dev.piecewise.store.identity.generation.Generation;
import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig;
import dev.piecewise.store.node.Connectivity;
import dev.piecewise.store.node.OperatorToken;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLContext;

/** Client connections that may change the cluster. */
public final class Operators {
  static final Duration SILENCE = Duration.ofSeconds(5);
  private static final int AT_ONCE = 256;

  private Operators() {}

  /** Connects, with TLS if this process has any. */
  static Socket dial(Address node, Connectivity own, Duration silence) throws IOException {
    return new Dialler(tlsOf(own), Optional.empty()).dial(node.resolve(), silence);
  }

  static Optional<SSLContext> tlsOf(Connectivity own) {
    return Optional.ofNullable(own.tls()).map(files -> Exit.onBadInput(files::forClient).context());
  }

  /** Ends the verb if the first node that answers has another secret. */
  static void requireSecret(ClusterSnapshot cluster, ClusterSecret secret) {
    requireSecret(cluster.config(), cluster.reports().keySet(), secret);
  }

  /** Asks all at once, so that a node which hangs costs no time. */
  static void requireSecret(ClusterConfig config, Collection<Integer> nodes, ClusterSecret secret) {
    var verdict = new CompletableFuture<Optional<Exit>>();
    CompletableFuture<?>[] tries =
        nodes.stream()
            .map(
                node ->
                    CompletableFuture.runAsync(
                        () -> {
                          try (var _ = connect(config, node, secret, SILENCE)) {
                            verdict.complete(Optional.empty());
                          } catch (Exit refusal) {
                            verdict.complete(Optional.of(refusal));
                          } catch (IOException _) {
                            // Another node may answer.
                          }
                        },
                        Thread.ofVirtual()::start))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.anyOf(verdict, CompletableFuture.allOf(tries)).join();
    Optional<Exit> refusal = verdict.getNow(Optional.empty());
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }

  /** A sentence for each node that lacks a lease, and has another secret than this one. */
  static List<String> otherSecretsIn(ClusterSnapshot cluster, ClusterSecret secret) {
    return cluster.reports().values().stream()
        .filter(report -> !report.disk().hasLease())
        .gather(Gatherers.mapConcurrent(AT_ONCE, it -> refusalOf(it.id(), cluster, secret)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> refusalOf(
      int node, ClusterSnapshot cluster, ClusterSecret secret) {
    try (var _ = connect(cluster.config(), node, secret, SILENCE)) {
      return Optional.empty();
    } catch (Exit refusal) {
      return Optional.of("Node " + node + " has no lease, and " + refusal.getMessage());
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /**
   * Logs in at a node of the described cluster. Another cluster may have taken its address, and
   * have the same secret. That fails as a node that is down does.
   */
  public static Client connect(
      ClusterConfig config, int node, ClusterSecret secret, Duration silence) throws IOException {
    return connect(config, OptionalLong.empty(), node, secret, silence);
  }

  /** The same, where a copy of the cluster counts as another. */
  static Client connect(
      ClusterConfig config, OptionalLong fork, int node, ClusterSecret secret, Duration silence)
      throws IOException {
    Address address = config.node(node).client();
    Client client = logIn(address, config.connectivity(), secret, silence);
    try {
      if (client.call("PIECEWISE", "CONFIG") instanceof Reply.Bulk(String json)
          && isOf(config, fork, json)) {
        return client;
      }
      throw new IOException("the node at " + address + " does not say that it is of this cluster");
    } catch (IOException | RuntimeException failure) {
      client.close();
      throw failure;
    }
  }

  /** Judges a node's reply to {@code PIECEWISE CONFIG}. */
  static boolean isOf(ClusterConfig config, OptionalLong fork, String reply) {
    record Fork(String fork) {}
    return config.matches(Json.readReply(reply, ClusterConfig.class).identity())
        && (fork.isEmpty()
            || Generation.nameOf(fork.getAsLong())
                .equals(Json.readReply(reply, Fork.class).fork()));
  }

  /**
   * Connects, and logs in once the node has proved itself. Ends the verb if the node has another
   * secret.
   */
  static Client logIn(Address node, Connectivity own, ClusterSecret clusterSecret, Duration silence)
      throws IOException {
    Socket socket = dial(node, own, silence);
    var client = new Client(socket);
    try {
      var token = new OperatorToken(clusterSecret);
      var connection = Endpoints.ofDialled(socket);
      String challenge = token.newChallenge(connection);
      Reply reply = client.call("PIECEWISE", "PROVE", challenge);
      if (reply instanceof Reply.Failure(String text) && text.startsWith("WRONGPASS")) {
        throw new Exit(
            Exit.BAD_INPUT,
            "the node at %s has another secret, or is behind a relay. %s."
                .formatted(node, SecretFile.EVERY_BYTE_COUNTS));
      } else if (!reply.equals(new Reply.Status(token.proofFor(challenge, connection)))) {
        throw new IOException(
            "the node at " + node + " did not prove itself, but answered " + reply);
      }
      reply = client.call("AUTH", "operator", token.text());
      if (!reply.equals(new Reply.Status("OK"))) {
        throw new IOException("the node at " + node + " answered " + reply);
      }
      return client;
    } catch (IOException | RuntimeException failure) {
      client.close();
      throw failure;
    }
  }
}
