package dev.piecewise.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * One side of the four frames that begin every connection, in which both sides prove that they have
 * the cluster's secret: the dialler's challenge, the listener's challenge, the dialler's proof and
 * the listener's proof. Nothing else is sent or believed before they are through.
 *
 * <p>A proof signs both challenges, so it cannot be replayed; its sender's side, so it cannot be
 * reflected; the connection's {@link Endpoints}, so it cannot be relayed; and the listener's id, so
 * no node is taken for one that had its address. The listener signs only for a dialler that has
 * proved itself.
 */
final class Handshake {
  private enum Side {
    DIALLER,
    LISTENER
  }

  private final ClusterSecret clusterSecret;
  private final Side side;
  private final int listener;
  private final byte[] endpoints;
  private final byte[] ownChallenge = ClusterSecret.randomBytes();
  private byte[] otherChallenge;
  private boolean done;

  private Handshake(ClusterSecret clusterSecret, Side side, int listener, Endpoints endpoints) {
    this.clusterSecret = clusterSecret;
    this.side = side;
    this.listener = listener;
    this.endpoints = endpoints.toBytes();
  }

  /** The side that begins, by sending its {@link #challenge}. */
  static Handshake dialling(ClusterSecret clusterSecret, int peer, Endpoints endpoints) {
    return new Handshake(clusterSecret, Side.DIALLER, peer, endpoints);
  }

  static Handshake listening(ClusterSecret clusterSecret, int self, Endpoints endpoints) {
    return new Handshake(clusterSecret, Side.LISTENER, self, endpoints);
  }

  ByteBuf challenge() {
    ByteBuf frame = Frames.begin(Frames.CHALLENGE, Integer.BYTES + ownChallenge.length);
    return Frames.seal(frame.writeInt(Hello.FORMAT_VERSION).writeBytes(ownChallenge));
  }

  /** Whether the other side has proved itself. */
  boolean isDone() {
    return done;
  }

  /**
   * Takes the other side's next frame, and returns the reply, if one is due.
   *
   * @throws CorruptedFrameException if the connection has to be closed
   */
  Optional<ByteBuf> take(ByteBuf frame) {
    if (otherChallenge == null) {
      otherChallenge = readChallenge(frame);
      return Optional.of(side == Side.DIALLER ? proof() : challenge());
    }
    byte[] expected = signatureOf(side == Side.DIALLER ? Side.LISTENER : Side.DIALLER);
    if (frame.readByte() != Frames.PROOF
        || !MessageDigest.isEqual(expected, ByteBufUtil.getBytes(frame))) {
      throw new CorruptedFrameException(
          "it has another secret, is looking for another node, or comes through a relay");
    }
    done = true;
    return side == Side.DIALLER ? Optional.empty() : Optional.of(proof());
  }

  private byte[] readChallenge(ByteBuf frame) {
    if (frame.readByte() != Frames.CHALLENGE
        || frame.readableBytes() != Integer.BYTES + ownChallenge.length) {
      throw new CorruptedFrameException("it did not begin with a challenge");
    }
    int version = frame.readInt();
    if (version != Hello.FORMAT_VERSION) {
      throw new CorruptedFrameException(
          "it speaks format " + version + ", and this node " + Hello.FORMAT_VERSION);
    }
    return ByteBufUtil.getBytes(frame);
  }

  private ByteBuf proof() {
    byte[] signature = signatureOf(side);
    return Frames.seal(Frames.begin(Frames.PROOF, signature.length).writeBytes(signature));
  }

  private byte[] signatureOf(Side prover) {
    return clusterSecret.sign(
        ByteBuffer.allocate(1 + Integer.BYTES + 2 * ownChallenge.length + endpoints.length)
            .put((byte) (prover == Side.DIALLER ? 'D' : 'L'))
            .putInt(listener)
            .put(side == Side.DIALLER ? ownChallenge : otherChallenge)
            .put(side == Side.DIALLER ? otherChallenge : ownChallenge)
            .put(endpoints)
            .array());
  }
}
