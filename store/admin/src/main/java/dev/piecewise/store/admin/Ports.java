package dev.piecewise.store.admin;

import dev.piecewise.store.node.Address;
import dev.piecewise.store.node.ClusterConfig.Member;
import java.io.IOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The addresses of a local cluster. */
public final class Ports {
  static final int PEER_PORT_DISTANCE = 500;
  private static final int HOSTS_PER_SUBNET = 250;

  /**
   * HTTP takes the client's port on this host. So two clusters collide there only if their clients'
   * addresses do, and a filter that cuts a node off from its peers leaves HTTP alone.
   */
  private static final String HTTP_HOST = "127.0.0.80";

  private static final String WITNESS_SUBNET = "127.0.70.";

  /** A process that was just killed holds its ports for a moment more. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  private Ports() {}

  /** Each node has a loopback address of its own for peers, which a packet filter can cut off. */
  static Member member(int id, int firstPort, boolean coordinatorOnly) {
    String host = "127.0." + (1 + id / HOSTS_PER_SUBNET) + "." + (1 + id % HOSTS_PER_SUBNET);
    return new Member(
            new Address("127.0.0.1", firstPort + id),
            new Address(host, firstPort + PEER_PORT_DISTANCE),
            coordinatorOnly)
        .withHttp(new Address(HTTP_HOST, firstPort + id));
  }

  /** Each witness has a loopback address of its own too, and another for HTTP. */
  static Address witness(int id, int firstPort) {
    return new Address(WITNESS_SUBNET + (1 + id), firstPort + PEER_PORT_DISTANCE);
  }

  static Address httpOfWitness(int id, int firstPort) {
    return new Address("127.0.71." + (1 + id), firstPort);
  }

  /** Where a witness is once its local cluster has another first port. */
  static Address moved(Address witness, int formerPort, int firstPort) {
    return witness.host().startsWith(WITNESS_SUBNET)
            && witness.port() == formerPort + PEER_PORT_DISTANCE
        ? new Address(witness.host(), firstPort + PEER_PORT_DISTANCE)
        : witness;
  }

  /** A value for {@code --port} at which a cluster of this size finds every address free. */
  public static int freeFor(int nodes) {
    for (int attempt = 0; attempt < 100; attempt++) {
      // Below the ports that the system hands to outgoing connections.
      int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
      var members = IntStream.range(0, nodes).mapToObj(id -> member(id, port, false)).toList();
      if (addresses(members).allMatch(Ports::isFree) && isFree(witness(0, port))) {
        return port;
      }
    }
    throw new Exit(Exit.FAILED, "found no free ports for " + nodes + " nodes.");
  }

  static void requireFree(List<Member> members) {
    requireFreeAt(addresses(members).toList());
  }

  static void requireFreeAt(List<Address> addresses) {
    Instant deadline = Instant.now().plus(GRACE);
    for (Address address : addresses) {
      while (!isFree(address)) {
        if (Instant.now().isAfter(deadline)) {
          throw new Exit(
              Exit.BAD_INPUT, address + " is in use: free it, or choose another --port for up.");
        }
        LockSupport.parkNanos(GRACE.dividedBy(100).toNanos());
      }
    }
  }

  private static Stream<Address> addresses(List<Member> members) {
    return members.stream()
        .flatMap(member -> Stream.of(member.client(), member.peer(), member.http()))
        .filter(Objects::nonNull);
  }

  private static boolean isFree(Address address) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address.resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
