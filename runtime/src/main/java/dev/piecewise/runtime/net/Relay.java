package dev.piecewise.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a node does for two peers that cannot reach each other: it tells one that it hears the
 * other, and then joins a connection from the one to a connection to the other.
 *
 * <p>Each of the two has its own TLS and {@link Handshake}. After those the relay only copies
 * bytes, so hellos, admission and pings are between the two ends, as on a direct connection. It
 * dials only directly, and only its own peers at the addresses that it has for them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class Relay {
  /** A seeker that has had no offer for so long asks again, or no longer cares. */
  private static final int SEARCH_TICKS = 20;

  /** Each takes two file descriptors. */
  private static final int MOST_SPLICES = ConnectionLimiter.MOST_STRANGERS;

  private record Search(Peer seeker, Peer sought) {}

  private final Network network;

  /** With the ticks since each was asked for. */
  private final Map<Search, Integer> searches = new HashMap<>();

  /** Belongs to the network thread. */
  private int splices;

  Relay(Network network) {
    this.network = network;
  }

  /** Any thread may call this. */
  synchronized void seek(Peer seeker, Peer sought) {
    if (seeker.address() != null && sought.address() != null) {
      searches.put(new Search(seeker, sought), 0);
    }
  }

  /** Follows the peers' own ticks. */
  synchronized void tick() {
    if (searches.isEmpty()) {
      return;
    }
    Map<Peer, List<Integer>> offers = new HashMap<>();
    for (var entries = searches.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      Peer sought = entry.getKey().sought();
      int ticks = entry.setValue(entry.getValue() + 1);
      if (ticks == SEARCH_TICKS || !sought.isDirect() || splices >= MOST_SPLICES) {
        entries.remove();
      } else if (sought.hasJustSpoken()) {
        offers.computeIfAbsent(entry.getKey().seeker(), _ -> new ArrayList<>()).add(sought.node());
        entries.remove();
      } else if (ticks == 0) {
        sought.heartbeatLink().probe();
      }
    }
    offers.forEach((seeker, nodes) -> seeker.tell(RelayFrames.listing(Frames.OFFER, nodes)));
  }

  /**
   * Takes a connection whose dialler has proved itself, on the network thread.
   *
   * @return the handler for the rest of its bytes
   */
  ChannelHandler connect(Channel near, RelayFrames.Request request) {
    Peer peer = network.known(request.node());
    InetSocketAddress address = peer == null ? null : peer.address();
    if (address == null
        || address.isUnresolved()
        || !request.equals(RelayFrames.Request.of(peer.node(), address))) {
      throw new CorruptedFrameException(
          "it wants a relay to node " + request.node() + ", at an address that is not that node's");
    }
    InetAddress origin = Route.farEndOf(near);
    if (origin == null || splices >= MOST_SPLICES) {
      throw new CorruptedFrameException("it wants a relay, and this node has room for no more");
    }
    var route = new Route(network.settings().node(), origin);
    var nearEnd = new Splice(near);
    Channel far =
        network
            .networkThread()
            .connect(address, () -> new RelayDial(network, peer, route, nearEnd));
    splices++;
    network.limiter().recognized(near);
    network.count("runtime: connections relayed");
    far.closeFuture().addListener(_ -> Splice.closeOnceFlushed(near));
    near.closeFuture()
        .addListener(
            _ -> {
              splices--;
              Splice.closeOnceFlushed(far);
            });
    return nearEnd;
  }
}
