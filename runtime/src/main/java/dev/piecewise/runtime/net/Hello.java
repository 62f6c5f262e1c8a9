package dev.piecewise.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/** Who is speaking, and to whom it thinks it speaks. */
record Hello(String cluster, int from, int to) {
  /** Of the frames and the codec's layout. What records may change, the codec says. */
  static final int FORMAT_VERSION = 7;

  /** A stranger cannot make a node buffer more than this. */
  static final int MAX_BYTES = 1024;

  ByteBuf toFrame() {
    ByteBuf frame = Frames.begin(Frames.HELLO, MAX_BYTES);
    frame.writeInt(FORMAT_VERSION).writeInt(from).writeInt(to).writeCharSequence(cluster, UTF_8);
    return Frames.seal(frame);
  }

  static Hello read(ByteBuf frame) {
    if (frame.readByte() != Frames.HELLO) {
      throw new CorruptedFrameException("it did not say hello");
    }
    int version = frame.readInt();
    if (version != FORMAT_VERSION) {
      throw new CorruptedFrameException(
          "it speaks format " + version + ", and this node " + FORMAT_VERSION);
    }
    int from = frame.readInt();
    int to = frame.readInt();
    return new Hello(frame.toString(UTF_8), from, to);
  }
}
