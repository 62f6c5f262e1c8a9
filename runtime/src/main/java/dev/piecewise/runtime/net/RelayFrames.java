package dev.piecewise.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;

/** The frames by which nodes find a {@link Relay}, and connect through it. */
final class RelayFrames {
  private RelayFrames() {}

  /** A {@link Frames#SEEK} or a {@link Frames#OFFER}. */
  static ByteBuf listing(byte kind, List<Integer> nodes) {
    ByteBuf frame = Frames.begin(kind, nodes.size() * Integer.BYTES);
    nodes.forEach(frame::writeInt);
    return Frames.seal(frame);
  }

  /** A {@link Frames#RELAY}: which node the dialler wants, and where it takes that node to be. */
  record Request(int node, String address) {
    static Request of(int node, InetSocketAddress address) {
      return new Request(node, address.getHostString() + ":" + address.getPort());
    }

    ByteBuf toFrame() {
      ByteBuf frame = Frames.begin(Frames.RELAY, Integer.BYTES + address.length()).writeInt(node);
      frame.writeCharSequence(address, UTF_8);
      return Frames.seal(frame);
    }

    static Request read(ByteBuf payload) {
      return new Request(payload.readInt(), payload.toString(UTF_8));
    }
  }

  /** A {@link Frames#RELAYED}. */
  static ByteBuf announcing(Route route) {
    byte[] host = route.farEnd().getAddress();
    ByteBuf frame = Frames.begin(Frames.RELAYED, Integer.BYTES + host.length);
    return Frames.seal(frame.writeInt(route.relay()).writeBytes(host));
  }

  static Route readRoute(ByteBuf payload) {
    int relay = payload.readInt();
    if (relay == Route.DIRECT) {
      throw new CorruptedFrameException("it names no relay");
    }
    try {
      return new Route(relay, InetAddress.getByAddress(ByteBufUtil.getBytes(payload)));
    } catch (UnknownHostException _) {
      throw new CorruptedFrameException("a relay names no host");
    }
  }
}
