package dev.piecewise.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** One socket, and the cluster of the node that answers on it. It never connects again. */
record NodeConnection(StatefulRedisConnection<String, String> socket, ClusterIdentity cluster) {
  /** A running node answers within 2 s. */
  static final Duration SILENCE = Duration.ofSeconds(3);

  /** A JVM's first connection loads many classes. */
  private static final Duration HANDSHAKE = Duration.ofSeconds(15);

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, MILLISECONDS);

  /** The commands that are sent. */
  record Keyword(String text) implements ProtocolKeyword {
    static final Keyword TXN = new Keyword("TXN");
    static final Keyword MGET = new Keyword("MGET");
    static final Keyword SCAN = new Keyword("SCAN");
    static final Keyword XRANGE = new Keyword("XRANGE");
    static final Keyword XREVRANGE = new Keyword("XREVRANGE");
    static final Keyword NODES = new Keyword("NODES");
    static final Keyword PIECEWISE = new Keyword("PIECEWISE");

    @Override
    public byte[] getBytes() {
      return text.getBytes(US_ASCII);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  /** The strings of a reply, however they are nested. A null stands for a null. */
  private static final class Strings extends CommandOutput<String, String, List<String>> {
    Strings() {
      super(StringCodec.UTF8, new ArrayList<>());
    }

    @Override
    public void set(ByteBuffer bytes) {
      output.add(bytes == null ? null : codec.decodeValue(bytes));
    }
  }

  /** Connects, logs in, and asks the node for its cluster. */
  static CompletableFuture<NodeConnection> open(RedisClient lettuce, RedisURI address) {
    return lettuce
        .connectAsync(StringCodec.UTF8, RedisURI.builder(address).withTimeout(HANDSHAKE).build())
        .toCompletableFuture()
        .thenCompose(
            socket ->
                identify(socket)
                    .orTimeout(HANDSHAKE.toMillis(), MILLISECONDS)
                    .thenApply(cluster -> new NodeConnection(socket, cluster))
                    .exceptionallyCompose(
                        failure -> {
                          var unused = socket.closeAsync();
                          return CompletableFuture.failedFuture(failure);
                        }));
  }

  /** A busy node is asked again, until the socket is closed. */
  private static CompletableFuture<ClusterIdentity> identify(
      StatefulRedisConnection<String, String> socket) {
    return dispatch(socket, Keyword.PIECEWISE, List.of("CONFIG"))
        .thenApply(reply -> ClusterIdentity.in(reply.getFirst()))
        .exceptionallyComposeAsync(
            failure ->
                isReply(failure.getCause(), "ERR too many", "REFUSED")
                    ? identify(socket)
                    : CompletableFuture.failedFuture(failure),
            AFTER_A_PAUSE);
  }

  /** Whether it is a node's error reply that begins in one of these ways. */
  static boolean isReply(Throwable failure, String... beginnings) {
    return failure instanceof RedisCommandExecutionException
        && Stream.of(beginnings).anyMatch(failure.getMessage()::startsWith);
  }

  CompletableFuture<List<String>> send(Keyword command, List<String> arguments) {
    return dispatch(socket, command, arguments).orTimeout(SILENCE.toMillis(), MILLISECONDS);
  }

  /** It only fails, even if Lettuce throws, or cancels the command. */
  private static CompletableFuture<List<String>> dispatch(
      StatefulRedisConnection<String, String> socket, Keyword command, List<String> arguments) {
    var words = new CommandArgs<>(StringCodec.UTF8).addValues(arguments);
    return CompletableFuture.completedFuture(socket)
        .thenCompose(open -> open.async().dispatch(command, new Strings(), words));
  }
}
