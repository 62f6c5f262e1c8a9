package dev.piecewise.store.placement;

import dev.piecewise.store.contracts.placement.ChangeOutcome;
import dev.piecewise.store.contracts.placement.ChangeOutcome.Reason;

/**
 * Fences a change of users at cluster version 1, whose messages and rows have no place for a fence.
 * There a read is a change of nothing, and its receipt is the fence. The ids of the read and of the
 * changes behind it differ only in their last bits. A directory of 0.1.0 takes them for plain ids.
 */
public final class FencedIds {
  /** Negative, which no fence of a later version is. */
  private static final long TAG = 0xFE4CEL << 44;

  private static final long UNTAGGED = (1L << 44) - 1;
  private static final long IS_CHANGE = 1L << 15;
  private static final long SERIAL = IS_CHANGE - 1;

  private static final ChangeOutcome OVERTAKEN =
      new ChangeOutcome.Refused(Reason.TOO_MANY_USERS, -1);
  private static final ChangeOutcome TOO_OLD = new ChangeOutcome.Refused(Reason.TOO_MANY_USERS, -2);

  private FencedIds() {}

  public static long ofRead(long random) {
    return TAG | (random & UNTAGGED & ~IS_CHANGE);
  }

  /** Changes behind one read need serials that differ in their last 15 bits. */
  public static long ofChange(long read, long serial) {
    return (read & ~SERIAL) | IS_CHANGE | (serial & SERIAL);
  }

  public static boolean isOfRead(long id) {
    return id == ofRead(id);
  }

  static boolean isOfChange(long id) {
    return isOfRead(id ^ IS_CHANGE);
  }

  static boolean isFenceOf(long change, long id) {
    return isOfRead(id) && ofChange(id, change) == change;
  }

  /** Version 1 cannot store a fence's reasons, so they stand as another with an unused subject. */
  static ChangeOutcome refusalFor(Reason objection) {
    return objection == Reason.OVERTAKEN ? OVERTAKEN : TOO_OLD;
  }

  /** Undoes {@link #refusalFor}. */
  public static ChangeOutcome meaningOf(ChangeOutcome outcome) {
    if (outcome.equals(OVERTAKEN)) {
      return new ChangeOutcome.Refused(Reason.OVERTAKEN, 0);
    }
    return outcome.equals(TOO_OLD) ? new ChangeOutcome.Refused(Reason.FENCE_TOO_OLD, 0) : outcome;
  }
}
