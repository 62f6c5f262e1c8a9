package dev.piecewise.runtime.net;

import dev.piecewise.runtime.codec.Encoder;
import dev.piecewise.runtime.codec.EnvelopeBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.zip.CRC32C;

/**
 * The unit of the peer protocol: a length, a checksum, a kind and a payload. The length and the
 * checksum both cover the kind and the payload.
 */
final class Frames {
  /**
   * The first frame in each direction after the {@link Handshake}. Its payload is a {@link Hello}.
   */
  static final byte HELLO = 1;

  /** Asks for a {@link #PONG}. */
  static final byte PING = 2;

  static final byte PONG = 3;

  /** Encoded envelopes, each after its length. */
  static final byte MESSAGES = 4;

  /** The same, after the life and the stamp of the sender's {@link LamportClock}. */
  static final byte STAMPED_MESSAGES = 5;

  /** The format's version and random bytes, with which each side begins the {@link Handshake}. */
  static final byte CHALLENGE = 6;

  /** The signature with which each side ends it. */
  static final byte PROOF = 7;

  /** The ids of nodes that the sender cannot reach. It asks for an {@link #OFFER}. */
  static final byte SEEK = 8;

  /** Those of them that a {@link Relay} has just heard. */
  static final byte OFFER = 9;

  /** Before the hello, to a relay: all that follows is for another node. */
  static final byte RELAY = 10;

  /** Before the hello, from a relay: all that follows is from another node. */
  static final byte RELAYED = 11;

  /** An {@link ClusterIdQuery}, in place of the hello. It has no payload. */
  static final byte INQUIRY = 16;

  static final byte INQUIRY_ANSWER = 17;

  /** An {@link RpcClient}'s number for a call, and the request or the reply as an encoded value. */
  static final byte CALL = 18;

  /** A frame of messages takes no more once it is this large. */
  static final int FULL_BYTES = 256 << 10;

  static final int MAX_BYTES = 2 * FULL_BYTES + Encoder.MAX_BYTES;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private Frames() {}

  /** A frame for the caller to fill and then {@link #seal}. */
  static ByteBuf begin(byte kind, int expectedBytes) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(HEADER_BYTES + 1 + expectedBytes)
        .writerIndex(HEADER_BYTES)
        .writeByte(kind);
  }

  /** A sealed frame. The clock is read now, so the stamp is above all that led to the messages. */
  static ByteBuf of(EnvelopeBuffer messages, LamportClock clock) {
    ByteBuf frame =
        clock.life() == LamportClock.NO_LIFE
            ? begin(MESSAGES, messages.length())
            : begin(STAMPED_MESSAGES, 2 * Long.BYTES + messages.length())
                .writeLong(clock.life())
                .writeLong(clock.now());
    return seal(frame.writeBytes(messages.array(), 0, messages.length()));
  }

  static ByteBuf seal(ByteBuf frame) {
    int length = frame.writerIndex() - HEADER_BYTES;
    return frame.setInt(0, length).setInt(Integer.BYTES, checksum(frame, HEADER_BYTES, length));
  }

  static ByteBuf empty(byte kind) {
    return seal(begin(kind, 0));
  }

  /**
   * Takes one frame from a stream.
   *
   * @return a view of its kind and payload, or null if it has not all arrived
   */
  static ByteBuf take(ByteBuf in, int maxBytes) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int start = in.readerIndex();
    int length = in.getInt(start);
    if (length < 1 || length > maxBytes) {
      throw new CorruptedFrameException("a frame claims to have " + length + " bytes");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    if (in.getInt(start + Integer.BYTES) != checksum(in, start + HEADER_BYTES, length)) {
      throw new CorruptedFrameException("a frame fails its checksum");
    }
    return in.skipBytes(HEADER_BYTES).readSlice(length);
  }

  private static int checksum(ByteBuf buffer, int from, int length) {
    var checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(from, length));
    return (int) checksum.getValue();
  }
}
