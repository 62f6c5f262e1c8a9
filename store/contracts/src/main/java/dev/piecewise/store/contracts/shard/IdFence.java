package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.ops.TransactionIds;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids that a forced recovery may have left applied in part, though no surviving record shows
 * which. A shard answers each of them with {@link RecordedOutcome#UNCERTAIN}, and from then on for
 * good. See journal/id-fence.md.
 *
 * @param doubtsOld whether it covers the commits that have left no commit history: those from
 *     before a restore, or before the cluster's version 3
 * @param closed where it covers the ids that have no outcome, since that may be lost
 */
public record IdFence(boolean doubtsOld, List<Closed> closed) {
  public static final IdFence NONE = new IdFence(false, List.of());

  public IdFence {
    closed = List.copyOf(closed);
  }

  /**
   * Slots whose lost outcomes nothing names.
   *
   * @param deadlinesBelowMillis a dated id with a later deadline cannot be among them
   */
  public record Closed(SlotRange slots, long deadlinesBelowMillis) {
    boolean covers(Bytes id) {
      return slots.contains(Slots.of(id))
          && (!TransactionIds.isDated(id) || TransactionIds.deadlineOf(id) < deadlinesBelowMillis);
    }
  }

  public static IdFence closing(List<Closed> closed) {
    return new IdFence(false, closed);
  }

  public boolean coversUnknown(Bytes id) {
    return closed.stream().anyMatch(it -> it.covers(id));
  }

  /** A decline has written nothing, so it is always whole. */
  public boolean covers(RecordedOutcome outcome, boolean hasHistory) {
    return doubtsOld && !hasHistory && outcome.declinedAt() == RecordedOutcome.COMMITTED;
  }

  /** Covers all that either does. */
  public IdFence and(IdFence other) {
    return new IdFence(
        doubtsOld || other.doubtsOld,
        Stream.concat(closed.stream(), other.closed.stream()).distinct().toList());
  }

  /** Takes unknown ids for new ones again. What was on record stays in doubt. */
  public IdFence reopened() {
    return new IdFence(doubtsOld, List.of());
  }
}
