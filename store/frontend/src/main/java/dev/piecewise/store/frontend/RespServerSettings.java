package dev.piecewise.store.frontend;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.piecewise.machine.Bytes;
import dev.piecewise.runtime.net.tls.Tls;
import dev.piecewise.store.frontend.acl.AccessControl;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * How a node treats its clients.
 *
 * @param admin answers the arguments of a PIECEWISE command, without blocking
 * @param mayServe while this is false, which is never for long, all input waits, and no answer of
 *     the store is passed on
 * @param holdsLease while this is false, which may last, requests for data are refused, and no
 *     answer of the store is passed on
 * @param clientMemoryBytes for the requests and replies of all clients together
 */
public record RespServerSettings(
    InetSocketAddress address,
    Optional<Tls> tls,
    boolean allowFlush,
    AccessControl access,
    NodeAuthenticator prover,
    Function<List<Bytes>, CompletableFuture<Bytes>> admin,
    BooleanSupplier mayServe,
    BooleanSupplier holdsLease,
    int maxClients,
    long clientMemoryBytes) {

  private static final int MOST_CLIENTS = 10_000;

  /** For the table's files, the log's segments, the peers, and clients that are being refused. */
  private static final long RESERVED_DESCRIPTORS = 4_096;

  /** With Redis's limit of 10,000 clients, if they fit. */
  public RespServerSettings(
      InetSocketAddress address,
      Optional<Tls> tls,
      boolean allowFlush,
      AccessControl access,
      NodeAuthenticator prover,
      Function<List<Bytes>, CompletableFuture<Bytes>> admin,
      BooleanSupplier mayServe,
      BooleanSupplier holdsLease,
      long clientMemoryBytes) {
    this(
        address,
        tls,
        allowFlush,
        access,
        prover,
        admin,
        mayServe,
        holdsLease,
        clientsThatFit(),
        clientMemoryBytes);
  }

  public RespServerSettings at(InetSocketAddress otherAddress) {
    return new RespServerSettings(
        otherAddress,
        tls,
        allowFlush,
        access,
        prover,
        admin,
        mayServe,
        holdsLease,
        maxClients,
        clientMemoryBytes);
  }

  /** A node that cannot open a file has to stop, so clients must not take the last descriptors. */
  private static int clientsThatFit() {
    if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix)) {
      return MOST_CLIENTS;
    }
    long descriptors = unix.getMaxFileDescriptorCount();
    long fit = Math.max(descriptors - RESERVED_DESCRIPTORS, descriptors / 4);
    if (descriptors <= 0 || fit >= MOST_CLIENTS) {
      return MOST_CLIENTS;
    }
    LoggerFactory.getLogger(RespServerSettings.class)
        .warn(
            "Taking at most {} clients, since this process may open only {} files",
            fit,
            descriptors);
    return (int) fit;
  }
}
