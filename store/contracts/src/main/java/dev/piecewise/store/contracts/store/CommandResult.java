package dev.piecewise.store.contracts.store;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import java.util.List;

/** How a {@link Command} ended. */
public sealed interface CommandResult {
  /** Durable, and visible to every later request. */
  record Committed(List<OpResult> results) implements CommandResult {}

  /**
   * At one point in the serial order, the operation at {@code index} was the first to be false.
   * Nothing was written.
   */
  record Declined(int index, OpFailure why) implements CommandResult {}

  /** This request had no effect and never will. */
  record TryAgain() implements CommandResult {}

  /** This request may have taken effect, or may take effect later. */
  record InDoubt() implements CommandResult {}

  /** The id belongs to a different transaction. Nothing was written. */
  record IdReused() implements CommandResult {}

  /**
   * The deadline has passed and no outcome is on record. No request with this id and deadline takes
   * effect from now on.
   */
  record Expired() implements CommandResult {}

  /**
   * The id has no outcome on record, and the deadline is further off than the retention time. This
   * request had no effect and never will.
   */
  record TooFar(long retentionMillis) implements CommandResult {}

  /**
   * A forced recovery has given up some or all of the id's transaction. No request with this id
   * takes effect any more.
   */
  record Uncertain() implements CommandResult {}

  /** Nothing is on record for the id. */
  record Unknown() implements CommandResult {}

  /** Some keys, perhaps none, and the cursor to go on from. */
  record Keys(long cursor, List<Bytes> keys) implements CommandResult {}

  record Size(long keys) implements CommandResult {}
}
