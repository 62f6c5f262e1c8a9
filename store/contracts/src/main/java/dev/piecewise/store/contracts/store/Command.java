package dev.piecewise.store.contracts.store;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.TransactionIds;
import java.util.List;
import java.util.Optional;

/** What a client can ask. Any may be answered {@code TryAgain}, and any write {@code InDoubt}. */
public sealed interface Command {
  /**
   * Runs one or more operations in order, all or none. Answered {@code Committed} with a result for
   * each, or {@code Declined}.
   */
  record Run(List<Op> ops) implements Command {}

  /**
   * The same, for commands that did not ask to run together and can be sent apart. It locks no key
   * before each of its shards has shown that it has a quorum. It is soon answered {@code TryAgain}
   * if one does not, so that the others' keys are not left in doubt.
   */
  record Batch(List<Op> ops) implements Command {}

  /**
   * The same, at most once for an id. Answered {@code Committed} with its receipt for results,
   * {@code Declined}, {@code IdReused}, {@code Expired} or {@code TooFar}. The reason for a decline
   * is not kept, and is always given as {@code CONDITION}. A resend is a request with the same id
   * and operations, whatever its deadline.
   *
   * @param untilMillis this request's own deadline. See {@link #deadlineMillis}
   */
  record RunOnce(Bytes id, long untilMillis, List<Op> ops) implements Command {
    /** The {@code untilMillis} of a transaction without a deadline. */
    public static final long NO_DEADLINE = TransactionIds.NO_DEADLINE;

    /**
     * When it expires. A request may bring the deadline of a dated id forward, but not put it off.
     */
    public long deadlineMillis() {
      return Math.min(untilMillis, TransactionIds.deadlineOf(id));
    }
  }

  /**
   * Answered {@code Committed} with the receipt, {@code Declined} or {@code Unknown}. It waits for
   * an attempt that is under way, which may have been answered already.
   */
  record Status(Bytes id) implements Command {}

  /**
   * Answered {@code Keys}. A walk starts and ends at cursor 0, and is no snapshot.
   *
   * @param prefix holds a hash tag. Only the keys that begin with it are walked, in order
   */
  record Scan(long cursor, int count, Optional<Bytes> prefix) implements Command {
    public Scan(long cursor, int count) {
      this(cursor, count, Optional.empty());
    }
  }

  /** Answered {@code Size}. Each shard is counted at a time of its own. */
  record CountKeys() implements Command {}
}
