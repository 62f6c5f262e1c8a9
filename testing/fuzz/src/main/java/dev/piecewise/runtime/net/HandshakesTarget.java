package dev.piecewise.runtime.net;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Require;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The frames of a stranger, to either side of the handshake. Each piece is a kind and a payload.
 */
public final class HandshakesTarget implements Target {
  private static final Endpoints ENDS =
      new Endpoints(new InetSocketAddress(1), new InetSocketAddress(2));

  private final ClusterSecret clusterSecret = ClusterSecret.draw();

  @Override
  public void run(byte[] input) {
    for (Handshake side :
        List.of(
            Handshake.dialling(clusterSecret, 0, ENDS),
            Handshake.listening(clusterSecret, 0, ENDS))) {
      try {
        for (byte[] piece : Pieces.of(input)) {
          if (piece.length > 0) {
            side.take(Unpooled.wrappedBuffer(piece)).ifPresent(ByteBuf::release);
          }
          Require.that(!side.isDone(), "a stranger is never accepted");
        }
      } catch (CorruptedFrameException _) {
        // The connection is closed.
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    ByteBuf challenge =
        Unpooled.buffer().writeByte(Frames.CHALLENGE).writeInt(Hello.FORMAT_VERSION).writeZero(32);
    ByteBuf proof = Unpooled.buffer().writeByte(Frames.PROOF).writeZero(32);
    return List.of(Pieces.join(ByteBufUtil.getBytes(challenge), ByteBufUtil.getBytes(proof)));
  }
}
