package dev.piecewise.store.backup;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.backup.Backup;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.SlotRange;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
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

  /**
   * Gives what {@link #read} omits: the keys with an expiry, and the streams' heads and entries.
   */
  default void readOthers(int part, BiConsumer<Bytes, Backup.Content> taker) throws IOException {}

  /** Gives each id of a part, with its outcome. */
  default void readIds(int part, BiConsumer<Bytes, RecordedOutcome> taker) throws IOException {}

  /** Above the deadline of every dated id that it has. Empty if it has no ids at all. */
  default OptionalLong deadlinesBelowMillis() {
    return OptionalLong.empty();
  }

  /** The slots in which an id without an outcome may have been applied in part. */
  default List<IdFence.Closed> closed() {
    return List.of();
  }

  /** A part has no key or id outside these. */
  default SlotRange slotsOf(int part) {
    return SlotRange.ALL;
  }

  /** Above the deadline of every id in these slots whose outcome has been forgotten. */
  default long expiredBelowMillis(SlotRange slots) {
    return Long.MIN_VALUE;
  }

  /** The guards that the cluster begins with. The digest covers them. */
  default List<String> guards() {
    return List.of();
  }
}
