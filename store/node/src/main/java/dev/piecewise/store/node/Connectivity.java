package dev.piecewise.store.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.piecewise.runtime.StartRefused;
import dev.piecewise.runtime.net.PeerSockets;
import dev.piecewise.runtime.net.Transport;
import dev.piecewise.runtime.net.tls.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How one process listens and connects. It is that process's own, so no node tells it to another.
 *
 * @param clientListener where a node accepts clients, or null for its address in the description
 * @param peerListener likewise for peers
 * @param tls null for none. It is off on loopback, where nobody listens in, since it needs
 *     certificates. journal/tls.md has its cost
 * @param secure whether a node serves no client that has not logged in, whatever the default user
 *     is
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Connectivity(
    Address clientListener,
    Address peerListener,
    TlsFiles tls,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean secure) {
  public static final Connectivity PLAIN = new Connectivity(null, null, null, false);

  public Connectivity listeningAt(Address client, Address peer) {
    return new Connectivity(client, peer, tls, secure);
  }

  public Connectivity withTls(TlsFiles files) {
    return new Connectivity(clientListener, peerListener, files, secure);
  }

  public Connectivity secured() {
    return new Connectivity(clientListener, peerListener, tls, true);
  }

  /**
   * This for a node that was not started with {@code --insecure}.
   *
   * @throws StartRefused if it would be reached from beyond loopback without TLS
   */
  public Connectivity safeFor(ClusterConfig.Member self) {
    if (isOnlyOnLoopback(self)) {
      return this;
    } else if (tls == null) {
      requireFree("clients", clientListenerOf(self));
      requireFree("peers", peerListenerOf(self));
      throw new StartRefused(
          "Beyond loopback a node needs --tls-cert-file, --tls-key-file and --tls-ca-cert-file. To"
              + " let anyone on the network read and change all data, give --insecure.");
    }
    return secured();
  }

  public boolean isOnlyOnLoopback(ClusterConfig.Member self) {
    return Stream.of(self.client(), self.peer(), clientListenerOf(self), peerListenerOf(self))
        .allMatch(Address::isLoopback);
  }

  static void requireFree(String whom, Address address) {
    try {
      Transport.listenOn(address.resolve()).close();
    } catch (IOException failure) {
      throw StoreNode.cannotListen(whom, address, failure);
    }
  }

  /** Throws {@link IllegalArgumentException} if the files are unfit. */
  public Optional<Tls> nodeTls() {
    return Optional.ofNullable(tls).map(TlsFiles::forNode);
  }

  public Address clientListenerOf(ClusterConfig.Member self) {
    return Objects.requireNonNullElse(clientListener, self.client());
  }

  public Address peerListenerOf(ClusterConfig.Member self) {
    return Objects.requireNonNullElse(peerListener, self.peer());
  }

  PeerSockets peerSocketsOf(ClusterConfig.Member self) {
    InetSocketAddress listener = peerListenerOf(self).resolve();
    InetSocketAddress advertised = peerListener == null ? listener : self.peer().resolve();
    return new PeerSockets(
        listener, Transport.isLocal(advertised) ? advertised : listener, nodeTls());
  }
}
