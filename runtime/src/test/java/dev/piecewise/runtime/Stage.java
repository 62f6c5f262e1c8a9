package dev.piecewise.runtime;

import static dev.piecewise.runtime.Puppet.ALIAS;
import static dev.piecewise.runtime.Puppet.BY_NAME;
import static dev.piecewise.runtime.Puppet.ON_LOOP;
import static dev.piecewise.runtime.Puppet.ON_STORAGE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Ref;
import dev.piecewise.runtime.Puppet.Heard;
import dev.piecewise.runtime.Puppet.Order;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.net.ClusterSecret;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/** Real nodes full of {@link Puppet}s, each on a loopback address of its own. */
final class Stage implements AutoCloseable {
  static final Codec CODEC = Codec.of(List.of(ON_LOOP, ALIAS, ON_STORAGE), List.of());
  static final ClusterSecret SECRET = ClusterSecret.draw();

  final Map<Integer, InetSocketAddress> addresses = Map.of(0, freeAddress(0), 1, freeAddress(1));
  final BlockingQueue<Heard> heard = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  volatile Order onStart = _ -> {};

  private final Path folder;
  private final List<Node> nodes = new ArrayList<>();

  Stage(Path folder) {
    this.folder = folder;
  }

  static InetSocketAddress freeAddress(int node) {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.9." + (node + 1)))) {
      return (InetSocketAddress) socket.getLocalSocketAddress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  NodeSettings settings(int id) {
    return settings("cluster", id, "node" + id);
  }

  NodeSettings settings(String cluster, int id, String subfolder) {
    return new NodeSettings(cluster, id, folder.resolve(subfolder), addresses)
        .secret(SECRET)
        .eventLoops(2)
        .flushPause(Duration.ZERO)
        .onFailure(failures::add);
  }

  Node open(NodeSettings settings) {
    Function<Ref<?>, Puppet> puppets = _ -> new Puppet(heard, onStart);
    Node node =
        Node.open(
            settings,
            CODEC,
            List.of(
                MachineBinding.of(puppets, ON_LOOP, ALIAS).storing(StorageKind.SHARED_LOG),
                MachineBinding.of(puppets, Puppet.NAMESAKE).placedByName(),
                MachineBinding.of(puppets, Puppet.APART)
                    .storing(StorageKind.SHARED_LOG)
                    .placedApart(),
                MachineBinding.of(puppets, BY_NAME).storing(StorageKind.SHARED_LOG).placedByName(),
                MachineBinding.of(puppets, ON_STORAGE).storing(StorageKind.ROCKS_DB)));
    nodes.add(node);
    return node;
  }

  Node start(NodeSettings settings, Ref<?>... roots) {
    Node node = open(settings);
    node.start(List.of(roots));
    return node;
  }

  /** Runs a step as a machine, and waits for its result. */
  static <T> T ask(Node node, Ref<Object> machine, Function<Context, T> step) {
    var result = new CompletableFuture<T>();
    node.send(machine, (Order) context -> result.complete(step.apply(context)));
    return result.orTimeout(60, SECONDS).join();
  }

  static void tell(Node node, Ref<Object> machine, Order order) {
    node.send(machine, order);
  }

  Heard next() throws InterruptedException {
    Heard next = heard.poll(60, SECONDS);
    assertThat(next).as("an input, while failures were %s", failures).isNotNull();
    return next;
  }

  void expect(Object... inputs) throws InterruptedException {
    for (Object input : inputs) {
      assertThat(next().input()).isEqualTo(input);
    }
  }

  @Override
  public void close() {
    nodes.forEach(Node::close);
    assertThat(failures).isEmpty();
  }
}
