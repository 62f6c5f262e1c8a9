package dev.piecewise.store.server.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;

/**
 * What a client has sent while there was no room for more requests. It stays in this form because
 * two bytes can become a request of two hundred.
 */
final class UnparsedInput {
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /** What one read brought, none of which came before a time. */
  record Chunk(ByteBuf bytes, long since) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private long heldBytes;

  /** Takes a copy, so that nothing has to be released. */
  void add(ByteBuf in, long since) {
    byte[] chunk = ByteBufUtil.getBytes(in);
    chunks.add(new Chunk(Unpooled.wrappedBuffer(chunk), since));
    heldBytes += chunk.length + CHUNK_OVERHEAD_BYTES;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** The oldest. */
  Chunk take() {
    Chunk chunk = chunks.removeFirst();
    heldBytes -= chunk.bytes().capacity() + CHUNK_OVERHEAD_BYTES;
    return chunk;
  }

  /** Keeps what is left of the chunk that was taken last. */
  void putBack(Chunk chunk) {
    if (chunk.bytes().isReadable()) {
      chunks.addFirst(chunk);
      heldBytes += chunk.bytes().capacity() + CHUNK_OVERHEAD_BYTES;
    }
  }

  long heldBytes() {
    return heldBytes;
  }
}
