package dev.piecewise.store.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * What a client has sent while there was no room for more requests. It stays in this form because
 * two bytes can become a request of two hundred.
 */
final class UnparsedInput {
  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /** Mostly the client's time, which makes an exception of each refusal. See the journal, B355. */
  private static final long NANOS_PER_COMMAND = 30_000;

  private static final long NANOS_PER_LINE = 500;
  private static final long NANOS_PER_BYTE = 8;

  /** What one read brought, none of which came before a time. */
  record Chunk(ByteBuf bytes, long since, long refusalNanos) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private long heldBytes;
  private long refusalNanos;

  /** Takes a copy, so that nothing has to be released. */
  void add(ByteBuf in, long since) {
    byte[] chunk = ByteBufUtil.getBytes(in);
    chunks.add(new Chunk(Unpooled.wrappedBuffer(chunk), since, refusalNanosOf(chunk)));
    heldBytes += chunk.length + CHUNK_OVERHEAD_BYTES;
    refusalNanos += chunks.getLast().refusalNanos();
  }

  /** A value may look like commands, which only makes the estimate higher. */
  private static long refusalNanosOf(byte[] bytes) {
    long nanos = bytes.length * NANOS_PER_BYTE;
    byte previous = '\n';
    for (byte next : bytes) {
      if (previous == '\n') {
        nanos += next == '*' ? NANOS_PER_COMMAND : NANOS_PER_LINE;
      }
      previous = next;
    }
    return nanos;
  }

  /** A piece of a long pipeline seldom does, since it begins and ends anywhere. */
  static boolean looksLikeAFewCommands(ByteBuf in) {
    return in.isReadable()
        && in.getByte(in.readerIndex()) == '*'
        && in.getByte(in.writerIndex() - 1) == '\n'
        && TimeUnit.NANOSECONDS.toMillis(refusalNanosOf(ByteBufUtil.getBytes(in))) == 0;
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  void clear() {
    chunks.clear();
    heldBytes = 0;
    refusalNanos = 0;
  }

  /** The oldest. */
  Chunk take() {
    Chunk chunk = chunks.removeFirst();
    heldBytes -= chunk.bytes().capacity() + CHUNK_OVERHEAD_BYTES;
    refusalNanos -= chunk.refusalNanos();
    return chunk;
  }

  /** Keeps what is left of the chunk that was taken last. */
  void putBack(Chunk chunk) {
    if (chunk.bytes().isReadable()) {
      chunks.addFirst(chunk);
      refusalNanos += chunk.refusalNanos();
      heldBytes += chunk.bytes().capacity() + CHUNK_OVERHEAD_BYTES;
    }
  }

  /** A high estimate of how long it takes to refuse it all, and to read the refusals. */
  long refusalMillis() {
    return TimeUnit.NANOSECONDS.toMillis(refusalNanos);
  }

  /** The same, together with so many requests that are parsed. */
  long refusalMillisWith(int requests) {
    return TimeUnit.NANOSECONDS.toMillis(refusalNanos + requests * NANOS_PER_COMMAND);
  }

  boolean endsWithALine() {
    ByteBuf last = chunks.getLast().bytes();
    return last.getByte(last.writerIndex() - 1) == '\n';
  }

  long heldBytes() {
    return heldBytes;
  }
}
