package dev.piecewise.store.contracts.ops;

import java.util.Optional;

/** What the operations that concern an {@link Expiry} do, as pure functions. */
final class Expiries {
  private Expiries() {}

  /**
   * Whether an operation is false of a hold. What a hold gives back may only fall, or whoever may
   * write the hold could credit its target, whatever the rights and guards of that.
   */
  static boolean needsNoHold(Op op) {
    return OpEvaluator.patches(op)
        || (op instanceof Op.Add add && add.delta() > 0)
        || op instanceof Op.Increment
        || op instanceof Op.IncrementFloat
        || op instanceof Op.IfNoHold
        || (op instanceof Op.SetWith set && set.atMillis() == Op.SetWith.SAME_EXPIRY);
  }

  static OpEvaluator.Step apply(Op.ExpireAt op, VersionedValue cell) {
    return cell.isPresent()
        ? new OpEvaluator.Held(endingAt(op.atMillis(), cell), OpResult.DONE)
        : new OpEvaluator.Failed(OpFailure.CONDITION);
  }

  static OpEvaluator.Step apply(Op.ReturnAt op, VersionedValue cell) {
    if (!cell.isPresent()) {
      return new OpEvaluator.Failed(OpFailure.CONDITION);
    }
    return OpEvaluator.number(cell).isPresent()
        ? new OpEvaluator.Held(cell.expiring(Optional.of(op.expiry())), OpResult.DONE)
        : new OpEvaluator.Failed(OpFailure.NOT_AN_INTEGER);
  }

  static OpEvaluator.Step apply(Op.Expire op, VersionedValue cell) {
    boolean hasAny = cell.expiry().isPresent();
    boolean holds =
        switch (op.when()) {
          case ALWAYS -> true;
          case IF_NONE -> !hasAny;
          case IF_ANY -> hasAny;
          case IF_LATER -> op.atMillis() > cell.endMillis();
          case IF_SOONER -> op.atMillis() < cell.endMillis();
          case IF_ANY_AND_SOONER -> hasAny && op.atMillis() < cell.endMillis();
        };
    return holds && cell.isPresent()
        ? OpEvaluator.counted(endingAt(op.atMillis(), cell), 1)
        : OpEvaluator.counted(cell, 0);
  }

  static OpEvaluator.Step apply(Op.SetWith op, VersionedValue cell) {
    boolean holds =
        switch (op.when()) {
          case ALWAYS -> true;
          case IF_ABSENT -> !cell.isPresent();
          case IF_PRESENT -> cell.isPresent();
          case IF_EQUAL -> cell.has(op.expected());
        };
    if (!holds) {
      return OpEvaluator.counted(cell, 0);
    } else if (op.atMillis() == Op.SetWith.SAME_EXPIRY) {
      return OpEvaluator.counted(cell.holding(op.value()), 1);
    }
    VersionedValue set = cell.replacedBy(op.value());
    return OpEvaluator.counted(
        op.atMillis() == Expiry.NEVER ? set : endingAt(op.atMillis(), set), 1);
  }

  static long timeLeft(Op.TimeLeft op, VersionedValue cell) {
    if (cell.expiry().isEmpty()) {
      return cell.isPresent() ? Op.TimeLeft.NO_EXPIRY : Op.TimeLeft.NO_KEY;
    }
    return Math.max(0, cell.endMillis() - op.fromMillis());
  }

  /** A hold keeps its target, and is never just deleted, so that its money does not vanish. */
  private static VersionedValue endingAt(long millis, VersionedValue cell) {
    if (cell.isHold()) {
      return cell.expiring(cell.expiry().map(it -> it.movedTo(millis)));
    }
    return millis == Expiry.AT_ONCE
        ? cell.emptied()
        : cell.expiring(Optional.of(Expiry.at(millis)));
  }
}
