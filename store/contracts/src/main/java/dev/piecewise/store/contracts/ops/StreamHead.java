package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.nio.ByteBuffer;

/**
 * What the key of a stream holds. The entries lie apart from it, numbered from {@code first} up to
 * but not including {@code next}. Operations only count them, so {@link Op.AddEntry}s commute.
 *
 * @param created the key's version when it became a stream. It tells the rows of its entries from
 *     those of an earlier stream of that name, so that no row is written after it was deleted
 * @param lastMillis the time of the latest entry. Only a shard sets it, and no result shows it
 */
public record StreamHead(long created, long first, long next, long lastMillis) {
  private static final int BYTES = 4 * Long.BYTES;

  static StreamHead decode(Bytes bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes.unwrap());
    return new StreamHead(in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  Bytes encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    return Bytes.wrap(
        out.putLong(created).putLong(first).putLong(next).putLong(lastMillis).array());
  }

  public StreamHead withLastMillis(long millis) {
    return new StreamHead(created, first, next, millis);
  }
}
