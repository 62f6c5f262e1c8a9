package dev.piecewise.runtime.net;

import dev.piecewise.fuzz.Pieces;
import dev.piecewise.fuzz.Target;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Interface;
import dev.piecewise.machine.Ref;
import dev.piecewise.machine.Require;
import dev.piecewise.runtime.codec.Codec;
import dev.piecewise.runtime.codec.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * A peer's hello and frames, once it has proved itself. A piece that begins with '!' is sent raw,
 * and any other is sealed.
 */
public final class FramesTarget implements Target, Network.Listener {
  private static final Interface<String> FACE = Interface.of("face", String.class);

  private final ClusterSecret clusterSecret = ClusterSecret.draw();
  private final Codec codec = Codec.of(List.of(FACE), List.of());
  private final Network network =
      new Network(
          new Network.Settings(
              "c",
              clusterSecret,
              0,
              new InetSocketAddress(0),
              Duration.ofSeconds(1),
              Duration.ZERO),
          codec,
          this);

  /** A link hangs up on any exception, so one from beyond it would otherwise go unseen. */
  private volatile Throwable failure;

  @Override
  public void run(byte[] input) {
    var channel = new EmbeddedChannel(new PeerConnection(network, null));
    var handshake = Handshake.dialling(clusterSecret, 0, Endpoints.ofDialled(channel));
    channel.writeInbound(handshake.challenge());
    ByteBuf challenge = channel.readOutbound();
    channel.writeInbound(handshake.take(Frames.take(challenge, Hello.MAX_BYTES)).orElseThrow());
    challenge.release();
    for (byte[] piece : Pieces.of(input)) {
      if (channel.isOpen() && piece.length > 0) {
        ByteBuf bytes = Unpooled.wrappedBuffer(piece, 1, piece.length - 1);
        channel.writeInbound(
            piece[0] == '!' ? bytes : Frames.seal(Frames.begin(piece[0], 0).writeBytes(bytes)));
      }
    }
    channel.finishAndReleaseAll();
    network.forgetStrangers();
    if (failure != null) {
      throw new IllegalStateException("the node would have stopped", failure);
    }
  }

  @Override
  public List<byte[]> seeds() {
    byte[] hello = ByteBufUtil.getBytes(new Hello("c", 1, 0).toFrame());
    byte[] unsealed = Arrays.copyOfRange(hello, 2 * Integer.BYTES, hello.length);
    byte[] message = codec.encode(new Envelope(FACE.at(0), "greetings"));
    ByteBuf plain = Unpooled.buffer().writeByte(Frames.MESSAGES);
    ByteBuf stamped =
        Unpooled.buffer().writeByte(Frames.STAMPED_MESSAGES).writeLong(1).writeLong(2);
    return List.of(
        Bytes.of("!").concat(Bytes.wrap(hello)).unwrap(),
        Pieces.join(
            unsealed,
            new byte[] {Frames.PING},
            ByteBufUtil.getBytes(plain.writeInt(message.length).writeBytes(message)),
            ByteBufUtil.getBytes(stamped.writeInt(message.length).writeBytes(message))));
  }

  @Override
  public void receive(Ref<?> to, byte[] bytes, int offset, int length) {
    try {
      Envelope envelope = network.open(bytes, offset, length);
      Require.that(
          envelope == null || (envelope.to().equals(to) && envelope.message() instanceof String),
          "a message is of its receiver's type");
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  @Override
  public void fail(Throwable cause) {
    failure = cause;
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void flush() {}

  @Override
  public void suspect(int node) {}

  @Override
  public void count(String event) {}
}
