package dev.piecewise.runtime.net;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * The way that a connection takes through a {@link Relay}. A direct connection has none.
 *
 * @param farEnd the peer's own host, as the relay sees it
 */
record Route(int relay, InetAddress farEnd) {
  /** Stands among the ids of relays. */
  static final int DIRECT = -1;

  private static final AttributeKey<Route> KEY = AttributeKey.valueOf("route");

  void mark(Channel channel) {
    channel.attr(KEY).set(this);
  }

  /** The node that a connection passes through, or {@link #DIRECT}. */
  static int relayOf(Channel channel) {
    Route route = channel.attr(KEY).get();
    return route == null ? DIRECT : route.relay;
  }

  /** The host of the peer at the other end, by whichever way. Null if it is unknown. */
  static InetAddress farEndOf(Channel channel) {
    Route route = channel.attr(KEY).get();
    if (route != null) {
      return route.farEnd;
    }
    return channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : null;
  }
}
