package dev.piecewise.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.piecewise.client.NodeConnection.Keyword;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisConnectionException;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The connections to the nodes of one cluster, which all threads share. They take the nodes that
 * answer in turn. An address at which another cluster answers counts as a node that is down.
 */
final class NodeConnections {
  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(250);
  private static final Duration REFRESH = Duration.ofSeconds(2);

  /** A refusal that takes longer has waited for something. */
  private static final Duration LONG_WAIT = Duration.ofMillis(250);

  /** A connection, which is replaced when it is found broken. */
  private final class Link {
    private final RedisURI address;
    private volatile CompletableFuture<NodeConnection> connection;
    private long dialledNanos;

    Link(RedisURI address) {
      this.address = address;
      dial();
    }

    /** Null unless it is connected to the cluster. It dials again in the background. */
    synchronized NodeConnection open() {
      if (!connection.isDone()) {
        return null;
      }
      if (connection.isCompletedExceptionally()) {
        lastFailure = connection.exceptionNow();
      } else if (!isOwn(connection.resultNow().cluster())) {
        lastFailure =
            new RedisConnectionException(
                connection.resultNow().cluster().mayBe(cluster())
                    ? "the node at " + nameOf(address) + " cannot yet tell which cluster it is in"
                    : "another cluster answers at " + nameOf(address));
        drop(connection.resultNow(), lastFailure);
      } else if (connection.resultNow().socket().isOpen()) {
        return connection.resultNow();
      }
      if (!closed && System.nanoTime() - dialledNanos > RECONNECT_PAUSE.toNanos()) {
        hangUp();
        dial();
      }
      return null;
    }

    /** Many threads may find one connection broken. */
    synchronized void drop(NodeConnection broken, Throwable why) {
      if (connection.state() == CompletableFuture.State.SUCCESS
          && connection.resultNow().equals(broken)) {
        hangUp();
        connection = CompletableFuture.failedFuture(why);
      }
    }

    synchronized void hangUp() {
      var unused = connection.thenCompose(it -> it.socket().closeAsync());
    }

    private void dial() {
      dialledNanos = System.nanoTime();
      connection = NodeConnection.open(lettuce, address);
    }
  }

  /** A scan, or a request for a blocked key, holds up all that is behind it on its connection. */
  private record Node(Link slow, Link quick) {
    Stream<Link> links() {
      return Stream.of(quick, slow);
    }
  }

  /** Keeps successive requests on one node, for as long as it answers them without an error. */
  static final class Affinity {
    private volatile Node node;
  }

  private final RedisClient lettuce;
  private final List<RedisURI> seeds;

  /** By {@code host:port}. The seeds stay, whatever the cluster lists. */
  private final Map<String, Node> nodes = new LinkedHashMap<>();

  /** Two, since a key that cannot be read may still be added to. */
  private final BlockedKeys blockedForReads = new BlockedKeys();

  private final BlockedKeys blockedForWrites = new BlockedKeys();

  /** If no seed knew its fork, the first node that does decides it. */
  private final AtomicReference<ClusterIdentity> cluster = new AtomicReference<>();

  private int turn;
  private volatile boolean closed;
  private volatile Throwable lastFailure = new RedisConnectionException("no node is connected yet");

  NodeConnections(RedisClient lettuce, List<RedisURI> seeds) {
    this.lettuce = lettuce;
    this.seeds = seeds;
    seeds.forEach(this::add);
  }

  /**
   * Learns from the seeds which cluster is meant, and its other nodes. Throws if all seeds have
   * failed, or if they are of several clusters.
   */
  void join() throws ExecutionException, InterruptedException {
    List<Link> links = links();
    var first = new CompletableFuture<NodeConnection>();
    var all =
        CompletableFuture.allOf(
            links.stream()
                .map(link -> link.connection.thenAccept(first::complete))
                .toArray(CompletableFuture<?>[]::new));
    CompletableFuture.anyOf(first, all).get();
    all.exceptionally(someFailed -> null)
        .completeOnTimeout(null, NodeConnection.SILENCE.toMillis(), MILLISECONDS)
        .get();
    var addressByCluster = new LinkedHashMap<ClusterIdentity, String>();
    for (Link link : links) {
      if (link.connection.state() == CompletableFuture.State.SUCCESS) {
        addressByCluster.put(link.connection.resultNow().cluster(), nameOf(link.address));
      }
    }
    ClusterIdentity meant =
        addressByCluster.keySet().stream()
            .filter(ClusterIdentity::isKnown)
            .findFirst()
            .orElse(first.get().cluster());
    if (!addressByCluster.keySet().stream().allMatch(meant::mayBe)) {
      throw new ExecutionException(
          new RedisConnectionException(addressByCluster.values() + " are of different clusters"));
    }
    cluster.set(meant);
    refresh().get();
    // By the clock, since every node may be replaced while the client is idle.
    var unused =
        lettuce
            .getResources()
            .eventExecutorGroup()
            .scheduleWithFixedDelay(
                () -> {
                  var unusedRefresh = refresh();
                },
                REFRESH.toMillis(),
                REFRESH.toMillis(),
                MILLISECONDS);
  }

  ClusterIdentity cluster() {
    return cluster.get();
  }

  /**
   * A node that cannot tell is not used, since its connection would outlast its becoming a copy.
   */
  private boolean isOwn(ClusterIdentity answered) {
    if (!cluster().isKnown()) {
      cluster.updateAndGet(own -> !own.isKnown() && own.mayBe(answered) ? answered : own);
    }
    return answered.isKnown() && answered.equals(cluster());
  }

  /**
   * Sends a command once, to the next node that is connected.
   *
   * @throws ExecutionException with a {@link RedisCommandExecutionException} for an error reply
   */
  List<String> call(Request request) throws ExecutionException, InterruptedException {
    if (request.command().equals(Keyword.MGET)) {
      probe(blockedForReads.among(request.keys()));
      return sendAndMark(request, blockedForReads, false).get();
    }
    boolean slow =
        request.command().equals(Keyword.SCAN) || !blockedForWrites.among(request.keys()).isEmpty();
    return sendAndMark(request, blockedForWrites, slow).get();
  }

  /**
   * Throws unless all these keys can be read again. Each is tried alone, since a refusal does not
   * say which key it is for.
   */
  private void probe(List<String> keys) throws ExecutionException, InterruptedException {
    // A node runs one connection's reads of a key in turn, so their waits would add up.
    if (!blockedForReads.beginProbe(keys)) {
      throw new ExecutionException(
          new RedisException("another read is still waiting for one of these keys"));
    }
    try {
      CompletableFuture.allOf(
              keys.stream()
                  .map(key -> new Request(Keyword.MGET, List.of(key), List.of(key)))
                  .map(read -> sendAndMark(read, blockedForReads, true))
                  .toArray(CompletableFuture<?>[]::new))
          .get();
    } finally {
      blockedForReads.endProbe(keys);
    }
  }

  private CompletableFuture<List<String>> sendAndMark(
      Request request, BlockedKeys blocked, boolean slow) {
    long beganNanos = System.nanoTime();
    return send(request, slow)
        .whenComplete(
            (reply, failure) -> {
              if (failure == null && slow) {
                blocked.remove(request.keys());
              } else if (failure != null
                  && NodeConnection.isReply(failure.getCause(), "TRYAGAIN", "REFUSED", "INDOUBT")
                  && System.nanoTime() - beganNanos > LONG_WAIT.toNanos()) {
                blocked.add(request.keys());
              }
            });
  }

  private CompletableFuture<List<String>> send(Request request, boolean slow) {
    Affinity affinity = request.affinity();
    for (Node node : inTurn(affinity.node)) {
      Link link = slow ? node.slow() : node.quick();
      NodeConnection connection = link.open();
      if (connection != null) {
        return connection
            .send(request.command(), request.arguments())
            .whenComplete(
                (reply, failure) -> {
                  affinity.node = failure == null ? node : null;
                  if (failure != null && needsNewConnection(failure.getCause())) {
                    link.drop(connection, failure);
                  }
                });
      }
    }
    return CompletableFuture.failedFuture(
        new RedisConnectionException("no node is connected", lastFailure));
  }

  /** Only a new connection logs in again. */
  private static boolean needsNewConnection(Throwable cause) {
    return !(cause instanceof RedisCommandExecutionException)
        || NodeConnection.isReply(cause, "NOAUTH");
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    lettuce.shutdown();
  }

  private synchronized List<Node> inTurn(Node preferred) {
    var order = new ArrayList<>(nodes.values());
    int index = order.indexOf(preferred);
    Collections.rotate(order, index < 0 ? turn++ : -index);
    return order;
  }

  /** Dials every broken link again, and asks one node for the others. */
  private CompletableFuture<Void> refresh() {
    links().forEach(Link::open);
    return send(new Request(Keyword.NODES, List.of(), List.of()), false)
        .exceptionally(failure -> List.of())
        .thenAcceptAsync(this::learn);
  }

  private synchronized List<Link> links() {
    return nodes.values().stream().flatMap(Node::links).toList();
  }

  /** A node that has only just started lists none. */
  private synchronized void learn(List<String> listed) {
    listed.forEach(name -> add(at(name, seeds.getFirst())));
    for (String name : List.copyOf(nodes.keySet())) {
      if (!listed.isEmpty()
          && !listed.contains(name)
          && seeds.stream().noneMatch(seed -> nameOf(seed).equals(name))) {
        nodes.remove(name).links().forEach(Link::hangUp);
      }
    }
  }

  private void add(RedisURI address) {
    nodes.computeIfAbsent(nameOf(address), name -> new Node(new Link(address), new Link(address)));
  }

  /** Takes {@code host:port} or a URI. */
  static RedisURI parse(String address) {
    RedisURI uri = RedisURI.create(address.contains("://") ? address : "redis://" + address);
    // To java.net.URI a name with an underscore is no host, and Lettuce then leaves the port in it.
    return String.valueOf(uri.getHost()).matches("[^:]+:\\d+") ? at(uri.getHost(), uri) : uri;
  }

  private static RedisURI at(String hostAndPort, RedisURI settings) {
    int colon = hostAndPort.lastIndexOf(':');
    return RedisURI.builder(settings)
        .withHost(hostAndPort.substring(0, colon))
        .withPort(Integer.parseInt(hostAndPort.substring(colon + 1)))
        .build();
  }

  private static String nameOf(RedisURI address) {
    return address.getHost() + ":" + address.getPort();
  }
}
