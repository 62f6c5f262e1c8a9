package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.shard.Subtransaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a part needs of one row. */
final class LockRequest {
  /** Readers share a key, and so do adders while their floors allow, and those who add entries. */
  enum Mode {
    READ,
    ADD,
    APPEND,
    WRITE
  }

  // Escrow keeps to numbers so far inside a long that a million pending adds cannot overflow, and
  // so it has only floors to think about. Beyond these, adds take turns.
  private static final long LARGEST_DELTA = 1L << 40;
  static final long LARGEST_NUMBER = 1L << 61;

  private final Bytes row;
  private final Mode mode;
  private final long delta;
  private final long least;

  /** Null until its request has entered the {@link RowCache}. */
  CachedRow cached;

  PendingRequest request;

  /** The {@link RowLock}'s, while this holds the row. */
  LockRequest previousHolder;

  LockRequest nextHolder;
  boolean isToldWriter;

  /** The oldest waiter for which it has been wounded or found older; null if there was none. */
  Rank comparedWith;

  private LockRequest(Bytes row, Mode mode, long delta, long least) {
    this.row = row;
    this.mode = mode;
    this.delta = delta;
    this.least = least;
  }

  /** A part that is only being tried writes nothing. */
  static LockRequest of(Subtransaction.IdClaim claim, boolean writing) {
    return plain(RowKeys.id(claim.id()), writing ? Mode.WRITE : Mode.READ);
  }

  static LockRequest of(Op op, boolean writing) {
    return onRow(RowKeys.data(op.key()), op, writing);
  }

  /** One need for each key that the operations touch, by the client's key. */
  static Map<Bytes, LockRequest> byKey(List<Op> ops, boolean writing) {
    Map<Bytes, LockRequest> needs = LinkedHashMap.newLinkedHashMap(ops.size());
    for (Op op : ops) {
      LockRequest earlier = needs.get(op.key());
      needs.put(
          op.key(),
          earlier == null ? of(op, writing) : earlier.then(onRow(earlier.row, op, writing)));
    }
    return needs;
  }

  Bytes row() {
    return row;
  }

  Mode mode() {
    return mode;
  }

  /** For adds: their sum. */
  long delta() {
    return delta;
  }

  /** For adds: the lowest number from which they all keep their floors. */
  long least() {
    return least;
  }

  /** For adds: the lowest number that they may leave. */
  long floor() {
    return least + delta;
  }

  /** The mode on its row as that is now. An add that is bound to fail only reads. */
  Mode currentMode() {
    if (mode == Mode.APPEND) {
      return cached.cell().isPresent() && !cached.cell().isStream() ? Mode.READ : mode;
    }
    if (mode != Mode.ADD) {
      return mode;
    }
    if (!cached.isBalance()) {
      return OpEvaluator.number(cached.cell()).isPresent() ? Mode.WRITE : Mode.READ;
    }
    return cached.number() < least ? Mode.READ : Mode.ADD;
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

  /** The most that they can bring. */
  long credit() {
    return Math.max(delta, 0);
  }

  private static LockRequest onRow(Bytes row, Op op, boolean writing) {
    if (!writing) {
      return plain(row, Mode.READ);
    }
    if (op instanceof Op.Add(Bytes _, long delta, long floor)
        && isWithin(delta, LARGEST_DELTA)
        && floor <= LARGEST_NUMBER) {
      return new LockRequest(row, Mode.ADD, delta, Math.max(floor, -2 * LARGEST_NUMBER) - delta);
    }
    if (op instanceof Op.IfNumber) {
      return new LockRequest(row, Mode.ADD, 0, -2 * LARGEST_NUMBER);
    }
    if (op instanceof Op.AddEntry) {
      return plain(row, Mode.APPEND);
    }
    return plain(row, OpEvaluator.mayWrite(op) ? Mode.WRITE : Mode.READ);
  }

  private LockRequest then(LockRequest next) {
    if (mode == Mode.ADD && next.mode == Mode.ADD && isWithin(delta + next.delta, LARGEST_DELTA)) {
      return new LockRequest(
          row, Mode.ADD, delta + next.delta, Math.max(least, next.least - delta));
    }
    return plain(row, mode == next.mode && mode != Mode.ADD ? mode : Mode.WRITE);
  }

  private static LockRequest plain(Bytes row, Mode mode) {
    return new LockRequest(row, mode, 0, 0);
  }

  static boolean isWithin(long number, long bound) {
    return number >= -bound && number <= bound;
  }
}
