package dev.piecewise.store.contracts.ops;

import dev.piecewise.machine.Bytes;
import java.util.Optional;

/**
 * One line of an account's history. It never changes.
 *
 * @param txn the id of the transaction that made it
 * @param balance empty if its operation named no key
 */
public record StreamEntry(EntryId id, Bytes txn, Bytes text, Optional<Long> balance) {
  public static final int MAX_TEXT_BYTES = 64 << 10;

  private static final int OVERHEAD_BYTES = 32;

  /** What a shard adds to an {@link Op.AddEntry} when it applies it. */
  public record Stamp(EntryId id, Optional<Long> balance) {}

  public static StreamEntry of(Op.AddEntry op, Stamp stamp) {
    return new StreamEntry(stamp.id(), op.txn(), op.text(), stamp.balance());
  }

  public Stamp stamp() {
    return new Stamp(id, balance);
  }

  public long number() {
    return id.number();
  }

  public int approximateBytes() {
    return OVERHEAD_BYTES + txn.length() + text.length();
  }
}
