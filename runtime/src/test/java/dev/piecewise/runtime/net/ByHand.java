package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** The dialler's side of the handshake, for tests that play a peer of node 0. */
final class ByHand {
  static final ClusterSecret SECRET = ClusterSecret.draw();

  private ByHand() {}

  /** Returns the socket, ready for a hello. */
  static Socket proved(Socket socket) throws IOException {
    var handshake = Handshake.dialling(SECRET, 0, Endpoints.ofDialled(socket));
    write(socket, handshake.challenge());
    write(socket, handshake.take(contentOf(read(socket))).orElseThrow());
    handshake.take(contentOf(read(socket)));
    return socket;
  }

  static void prove(EmbeddedChannel channel) {
    var handshake = Handshake.dialling(SECRET, 0, Endpoints.ofDialled(channel));
    channel.writeInbound(handshake.challenge());
    channel.writeInbound(
        handshake
            .take(contentOf(PeerConnectionTest.bytesOf(channel.readOutbound())))
            .orElseThrow());
  }

  static void write(Socket socket, ByteBuf frame) throws IOException {
    socket.getOutputStream().write(PeerConnectionTest.bytesOf(frame));
  }

  /** One whole frame. */
  static byte[] read(Socket socket) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    int length = in.readInt();
    var frame = ByteBuffer.allocate(2 * Integer.BYTES + length).putInt(length);
    in.readFully(frame.array(), Integer.BYTES, Integer.BYTES + length);
    return frame.array();
  }

  static ByteBuf contentOf(byte[] frame) {
    return Frames.take(Unpooled.wrappedBuffer(frame), frame.length);
  }
}
