package dev.piecewise.store.server.door;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * What a client has sent while there was no room for more requests. It stays in this form because
 * two bytes can become a request of two hundred.
 */
final class Unparsed {
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
  private long heldBytes;

  /** Takes a copy, so that nothing has to be released. */
  void add(ByteBuf in) {
    byte[] chunk = ByteBufUtil.getBytes(in);
    chunks.add(chunk);
    heldBytes += chunk.length + CHUNK_OVERHEAD_BYTES;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** What the oldest read brought. */
  ByteBuf take() {
    byte[] chunk = chunks.removeFirst();
    heldBytes -= chunk.length + CHUNK_OVERHEAD_BYTES;
    return Unpooled.wrappedBuffer(chunk);
  }

  long heldBytes() {
    return heldBytes;
  }
}
