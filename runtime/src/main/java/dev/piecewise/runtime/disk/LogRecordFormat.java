package dev.piecewise.runtime.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.piecewise.machine.Bytes;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;

/**
 * One write as the shared log holds it: its owner's name, and then its changes. Each part is a kind
 * and two strings of bytes. The same code applies it when it is new and when it is recovered.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is a whole array.
final class LogRecordFormat {
  private static final byte OWNER = 1;
  private static final byte PUT = 2;
  private static final byte DELETE = 3;
  private static final byte DELETE_RANGE = 4;
  private static final int PART_HEADER_BYTES = 1 + 2 * Integer.BYTES;
  private static final int USUAL_BYTES = 16 << 10;
  private static final ThreadLocal<ByteBuffer> scratch =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(USUAL_BYTES));

  private ByteBuffer bytes = scratch.get().clear();

  /** Where the changes start. */
  private final int ownerBytes;

  /** A thread makes one at a time, since they share a buffer that stays in its cache. */
  LogRecordFormat(byte[] owner) {
    add(OWNER, owner, owner, 0);
    ownerBytes = bytes.position();
  }

  void put(Bytes key, byte[] value, int length) {
    add(PUT, key.unwrap(), value, length);
  }

  void delete(Bytes key) {
    add(DELETE, key.unwrap(), key.unwrap(), 0);
  }

  void deleteRange(Bytes from, Bytes to) {
    add(DELETE_RANGE, from.unwrap(), to.unwrap(), to.length());
  }

  private void add(byte kind, byte[] first, byte[] second, int secondLength) {
    int needed = Math.addExact(bytes.position(), PART_HEADER_BYTES + first.length + secondLength);
    if (needed > bytes.capacity()) {
      bytes = ByteBuffer.allocate(Math.max(needed, 2 * bytes.capacity())).put(bytes.flip());
    }
    bytes.put(kind).putInt(first.length).put(first);
    bytes.putInt(secondLength).put(second, 0, secondLength);
  }

  /** Appends to the log, and points the owner's index at the new values. */
  void commit(GroupCommit log, LogIndex index) {
    GroupCommit.Place place = log.append(bytes.array(), bytes.position());
    apply(bytes.flip().position(ownerBytes), place.block(), place.offset(), index, null);
  }

  void appendTo(LogBlock logBlock) {
    logBlock.append(bytes.array(), 0, bytes.position());
  }

  /** Is told where a write lies in its block. Its owner's part ends where its changes begin. */
  interface WriteVisitor {
    void visit(int start, int ownerAt, int ownerLength, int changesAt, int end);
  }

  /** Divides a block's payload where each write begins. It leaves judging the parts to a replay. */
  static void forEachWrite(byte[] block, int from, int to, WriteVisitor visitor) {
    ByteBuffer parts = ByteBuffer.wrap(block, from, to - from);
    while (parts.hasRemaining()) {
      int start = parts.position();
      int ownerAt = start;
      int ownerLength = 0;
      int changesAt = start;
      try {
        parts.get();
        ownerAt = skipString(parts);
        ownerLength = parts.position() - ownerAt;
        skipString(parts);
        changesAt = parts.position();
        while (parts.hasRemaining() && block[parts.position()] != OWNER) {
          parts.get();
          skipString(parts);
          skipString(parts);
        }
      } catch (IllegalArgumentException | BufferUnderflowException _) {
        parts.position(to);
      }
      visitor.visit(start, ownerAt, ownerLength, changesAt, parts.position());
    }
  }

  /** Applies whole writes, whose checksum holds. They are a view of their block's array. */
  static void replay(LogBlock logBlock, ByteBuffer stored, Function<String, LogIndex> indexes) {
    try {
      apply(stored, logBlock, 0, null, indexes);
    } catch (RuntimeException e) {
      throw new DamagedDisk("a block of the log passes its checksum but makes no sense", e);
    }
  }

  private static void apply(
      ByteBuffer parts,
      LogBlock logBlock,
      int base,
      LogIndex owner,
      Function<String, LogIndex> indexes) {
    byte[] array = parts.array();
    LogIndex index = owner;
    while (parts.hasRemaining()) {
      byte kind = parts.get();
      int from = skipString(parts);
      Bytes first = Bytes.wrap(Arrays.copyOfRange(array, from, parts.position()));
      from = skipString(parts);
      int to = parts.position();
      switch (kind) {
        case OWNER -> index = indexes.apply(new String(first.unwrap(), UTF_8));
        case PUT ->
            index.put(
                first,
                new ValueLocation(
                    logBlock, base + from, to - from, Segment.checksum(array, from, to)));
        case DELETE -> index.delete(first);
        case DELETE_RANGE ->
            index.deleteRange(first, Bytes.wrap(Arrays.copyOfRange(array, from, to)));
        default -> throw new IllegalArgumentException("a part of kind " + kind);
      }
    }
  }

  /** Returns where the string starts. */
  private static int skipString(ByteBuffer parts) {
    int length = parts.getInt();
    if (length < 0 || length > parts.remaining()) {
      throw new IllegalArgumentException("a string of " + length + " bytes");
    }
    parts.position(parts.position() + length);
    return parts.position() - length;
  }
}
