package dev.piecewise.store.server.door;

import dev.piecewise.machine.Bytes;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How a node treats its clients.
 *
 * @param retention how long the outcomes of ids are kept
 * @param isOperatorToken judges the password of {@code AUTH operator}
 * @param admin answers the arguments of a PIECEWISE command, without blocking
 * @param clientMemoryBytes for the requests and replies of all clients together
 */
public record DoorSettings(
    InetSocketAddress address,
    boolean allowFlush,
    Duration retention,
    Predicate<Bytes> isOperatorToken,
    Function<List<Bytes>, CompletableFuture<Bytes>> admin,
    int maxClients,
    long clientMemoryBytes) {

  /** With Redis's limit of 10,000 clients, who may fill a quarter of the heap. */
  public DoorSettings(
      InetSocketAddress address,
      boolean allowFlush,
      Duration retention,
      Predicate<Bytes> isOperatorToken,
      Function<List<Bytes>, CompletableFuture<Bytes>> admin) {
    this(
        address,
        allowFlush,
        retention,
        isOperatorToken,
        admin,
        10_000,
        Runtime.getRuntime().maxMemory() / 4);
  }
}
