package dev.piecewise.runtime.net;

import dev.piecewise.runtime.net.tls.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * How a node's connections to its peers are made.
 *
 * @param listener where it accepts them
 * @param home it dials from this host, by which its peers tell it from an impostor
 */
public record PeerSockets(InetSocketAddress listener, InetSocketAddress home, Optional<Tls> tls) {
  public static PeerSockets at(InetSocketAddress address) {
    return new PeerSockets(address, address, Optional.empty());
  }

  InetSocketAddress source() {
    return new InetSocketAddress(home.getAddress(), 0);
  }

  /** Sets a new channel up. */
  ChannelHandler initializer(Tls.Role role, Supplier<? extends ChannelHandler> connection) {
    return initializer(tls, role, connection);
  }

  static ChannelHandler initializer(
      Optional<Tls> tls, Tls.Role role, Supplier<? extends ChannelHandler> connection) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        tls.ifPresent(it -> channel.pipeline().addLast(it.newHandler(role)));
        channel.pipeline().addLast(connection.get());
      }
    };
  }

  Socket secure(Socket connected, Tls.Role role) throws IOException {
    return tls.isPresent() ? tls.get().secure(connected, role) : connected;
  }
}
