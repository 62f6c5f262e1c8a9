package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a part needs of one row.
 *
 * @param delta for adds: their sum
 * @param least for adds: the lowest number from which they all keep their floors
 */
record LockRequest(Bytes row, Mode mode, long delta, long least) {
  /** Readers share a key, and so do adders while their floors allow. */
  enum Mode {
    READ,
    ADD,
    WRITE
  }

  // Escrow keeps to numbers so far inside a long that a million pending adds cannot overflow, and
  // so it has only floors to think about. Beyond these, adds take turns.
  private static final long LARGEST_DELTA = 1L << 40;
  private static final long LARGEST_NUMBER = 1L << 61;

  /** One need for each row that a part touches. A part that is only being tried writes nothing. */
  static List<LockRequest> of(Subtransaction subtransaction, boolean writing) {
    var needs = new LinkedHashMap<Bytes, LockRequest>();
    if (subtransaction.claim().isPresent()) {
      Bytes row = RowKeys.id(subtransaction.claim().get().id());
      needs.put(row, plain(row, writing ? Mode.WRITE : Mode.READ));
    }
    for (Op op : subtransaction.ops()) {
      Bytes row = RowKeys.data(op.key());
      needs.merge(row, writing ? of(row, op) : plain(row, Mode.READ), LockRequest::then);
    }
    return List.copyOf(needs.values());
  }

  /** The mode on a key as it is now. An add that is bound to fail only reads. */
  Mode modeOn(OptionalLong number) {
    if (mode != Mode.ADD) {
      return mode;
    }
    if (number.isPresent() && !isWithin(number.getAsLong(), LARGEST_NUMBER)) {
      return Mode.WRITE;
    }
    return number.isEmpty() || number.getAsLong() < least ? Mode.READ : Mode.ADD;
  }

  boolean isCredit() {
    return mode == Mode.ADD && delta >= 0;
  }

  boolean isDebit() {
    return mode == Mode.ADD && delta < 0;
  }

  /** The most that these adds can take away: they may commit, or not. */
  long debit() {
    return Math.min(delta, 0);
  }

  private static LockRequest of(Bytes row, Op op) {
    if (op instanceof Op.Add(Bytes _, long delta, long floor)
        && isWithin(delta, LARGEST_DELTA)
        && floor <= LARGEST_NUMBER) {
      return new LockRequest(row, Mode.ADD, delta, Math.max(floor, -2 * LARGEST_NUMBER) - delta);
    }
    return plain(row, OpEvaluator.mayWrite(op) ? Mode.WRITE : Mode.READ);
  }

  private LockRequest then(LockRequest next) {
    if (mode == Mode.ADD && next.mode == Mode.ADD && isWithin(delta + next.delta, LARGEST_DELTA)) {
      return new LockRequest(
          row, Mode.ADD, delta + next.delta, Math.max(least, next.least - delta));
    }
    return plain(row, mode == Mode.READ && next.mode == Mode.READ ? Mode.READ : Mode.WRITE);
  }

  private static LockRequest plain(Bytes row, Mode mode) {
    return new LockRequest(row, mode, 0, 0);
  }

  private static boolean isWithin(long number, long bound) {
    return number >= -bound && number <= bound;
  }
}
