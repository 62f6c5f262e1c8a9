package dev.piecewise.runtime.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.HexFormat;

/**
 * The two ends of a connection, as one of them sees it. A network has only one connection between
 * the same ends at a time. A relay needs two, so a proof that signs these cannot be passed on.
 */
public record Endpoints(SocketAddress dialler, SocketAddress listener) {
  static Endpoints ofDialled(Channel channel) {
    return new Endpoints(channel.localAddress(), channel.remoteAddress());
  }

  static Endpoints ofDialled(Socket socket) {
    return new Endpoints(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress());
  }

  public static Endpoints ofAccepted(Channel channel) {
    return new Endpoints(channel.remoteAddress(), channel.localAddress());
  }

  public static Endpoints ofAccepted(Socket socket) {
    return new Endpoints(socket.getRemoteSocketAddress(), socket.getLocalSocketAddress());
  }

  /** The same at both ends, so it has no host's name and no scope of an IPv6 address. */
  public byte[] toBytes() {
    return (textOf(dialler) + " " + textOf(listener)).getBytes(US_ASCII);
  }

  private static String textOf(SocketAddress end) {
    return end instanceof InetSocketAddress inet
        ? HexFormat.of().formatHex(inet.getAddress().getAddress()) + ":" + inet.getPort()
        : end.toString();
  }
}
