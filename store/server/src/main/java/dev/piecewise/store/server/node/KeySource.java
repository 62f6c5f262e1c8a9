package dev.piecewise.store.server.node;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.BiConsumer;

/** The keys that a cluster is founded with, in any order, each once. */
public interface KeySource {
  /** Sixteen hexadecimal digits, which are the same only for the same keys and values. */
  String digest();

  /** How many parts can be read side by side. */
  int parts();

  /** Gives each key of a part, with its value. Fails unless they are those of the digest. */
  void read(int part, BiConsumer<Bytes, Bytes> taker) throws IOException;

  /** The same, but it may leave out the keys of other slots than these. */
  default void read(int part, BitSet slots, BiConsumer<Bytes, Bytes> taker) throws IOException {
    read(part, taker);
  }

  /** Gives each id of a part, with its outcome. */
  default void readIds(int part, BiConsumer<Bytes, RecordedOutcome> taker) throws IOException {}

  default boolean hasIds(int part) {
    return false;
  }

  /** A part has no key or id outside these. */
  default SlotRange slotsOf(int part) {
    return SlotRange.ALL;
  }

  /** Above the deadline of every id in these slots whose outcome has been forgotten. */
  default long expiredBelowMillis(SlotRange slots) {
    return Long.MIN_VALUE;
  }
}
