package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.OpEvaluator;
import dev.piecewise.store.contracts.ops.OpFailure;
import dev.piecewise.store.contracts.ops.OpResult;
import dev.piecewise.store.contracts.ops.Receipts;
import dev.piecewise.store.contracts.ops.TransactionIds;
import dev.piecewise.store.contracts.ops.VersionedValue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a part means to a shard that does not remember everything, as pure functions.
 *
 * <p>A shard counts elapsed time in <em>generations</em>. It keeps the outcomes of dated ids, and
 * the versions of deleted keys, for {@code generationsKept} whole ones. Versions carry the
 * generation in their high bits, so a key whose past is forgotten never repeats one, and a watch
 * fails only if it was touched. If its key is absent and it is older than all that is kept, nobody
 * can tell, and its part is refused.
 *
 * @param expiredBelowMillis claims with an earlier deadline are refused. It only rises, and is
 *     above the deadline of every id that has been forgotten and every claim that has been refused
 */
public record VoteEvaluator(long generation, int generationsKept, long expiredBelowMillis) {
  /** The most that one part may write. Appends can make that far larger than the request. */
  public static final int MAX_WRITTEN_BYTES = 16 << 20;

  /** The most that the stored values which one part examines may add up to. */
  public static final int MAX_EXAMINED_BYTES = 16 << 20;

  private static final int WRITE_COUNT_BITS = 40;
  private static final long NO_VERSION = -1;

  public static VoteEvaluator first(int generationsKept) {
    return new VoteEvaluator(0, generationsKept, Long.MIN_VALUE);
  }

  /** The vote on a part, if nothing else were under way. */
  public Vote vote(
      Subtransaction subtransaction,
      Function<Bytes, VersionedValue> cells,
      Function<Bytes, Optional<RecordedOutcome>> outcomes) {
    if (subtransaction.claim().isPresent()) {
      Subtransaction.IdClaim idClaim = subtransaction.claim().get();
      Optional<RecordedOutcome> known = outcomes.apply(idClaim.id());
      if (known.isPresent()) {
        return new Vote.Known(known.get());
      }
      if (hasExpired(idClaim.outcome().untilMillis())) {
        return new Vote.Expired();
      }
    }
    List<Op> ops = renewed(affordable(subtransaction, cells), cells);
    return switch (OpEvaluator.dryRun(ops, key -> renewed(cells.apply(key)))) {
      case OpEvaluator.FailedAt(int index, _)
          when isPastTelling(subtransaction.ops().get(index), cells) ->
          Vote.Refused.BUSY;
      case OpEvaluator.FailedAt(int index, OpFailure why) -> new Vote.Declined(index, why);
      case OpEvaluator.AllHeld _ when ops.size() < subtransaction.ops().size() ->
          new Vote.Declined(ops.size(), OpFailure.TOO_LONG);
      case OpEvaluator.AllHeld held -> unlessTooLarge(subtransaction, held);
    };
  }

  /**
   * A part's operations, up to the one that would examine too much. A vote looks at no others, and
   * outlines are enough to tell which they are.
   */
  public static List<Op> affordable(
      Subtransaction subtransaction, Function<Bytes, VersionedValue> cells) {
    List<Op> ops = subtransaction.ops();
    if (ops.size() <= MAX_EXAMINED_BYTES / OpEvaluator.MAX_VALUE_BYTES) {
      return ops;
    }
    var examined = new HashSet<Bytes>();
    long bytes = 0;
    for (int index = 0; index < ops.size(); index++) {
      Op op = ops.get(index);
      bytes +=
          OpEvaluator.examines(op) && examined.add(op.key()) ? cells.apply(op.key()).length() : 0;
      if (bytes > MAX_EXAMINED_BYTES) {
        return ops.subList(0, index);
      }
    }
    return ops;
  }

  /** What committing a part writes, given that this judge voted yes on it. */
  public Map<Bytes, VersionedValue> writes(
      Subtransaction subtransaction, Function<Bytes, VersionedValue> cells) {
    List<Op> writing = subtransaction.ops();
    if (writing.size() != 1 || !OpEvaluator.mayWrite(writing.getFirst())) {
      writing = new ArrayList<>(writing);
      writing.removeIf(op -> !OpEvaluator.mayWrite(op));
    }
    if (OpEvaluator.run(writing, key -> renewed(cells.apply(key)))
        instanceof OpEvaluator.AllHeld held) {
      return held.writes();
    }
    throw new BrokenPromise("a yes stays true until it is decided");
  }

  /** Whether what dates from a generation has been kept for long enough. */
  public boolean mayForget(long since) {
    return generation > since + generationsKept;
  }

  /** Whether the outcome that an id got in a generation may go. */
  public boolean mayForget(Bytes id, long since) {
    return mayForget(since) && TransactionIds.isDated(id);
  }

  /** Whether a cell is the trace of a deletion that no watch can need any more. */
  public boolean mayForget(VersionedValue versionedValue) {
    return !versionedValue.isPresent() && mayForget(versionedValue.version() >> WRITE_COUNT_BITS);
  }

  /** Whether a number looks like a version. No key is written 2^32 times in one generation. */
  public boolean mayHaveGiven(long version) {
    long writes = version & ((1L << WRITE_COUNT_BITS) - 1);
    return version >>> WRITE_COUNT_BITS <= generation && writes >> Integer.SIZE == 0;
  }

  public VoteEvaluator older() {
    return new VoteEvaluator(generation + 1, generationsKept, expiredBelowMillis);
  }

  public boolean hasExpired(long untilMillis) {
    return untilMillis < expiredBelowMillis;
  }

  /** The same judge once every deadline up to this one has expired. */
  public VoteEvaluator expiring(long untilMillis) {
    return untilMillis == RecordedOutcome.NO_DEADLINE || hasExpired(untilMillis)
        ? this
        : new VoteEvaluator(generation, generationsKept, untilMillis + 1);
  }

  private VersionedValue renewed(VersionedValue versionedValue) {
    long least = generation << WRITE_COUNT_BITS;
    return versionedValue.version() >= least ? versionedValue : versionedValue.withVersion(least);
  }

  private List<Op> renewed(List<Op> ops, Function<Bytes, VersionedValue> cells) {
    List<Op> copy = null;
    for (int index = 0; index < ops.size(); index++) {
      if (ops.get(index) instanceof Op.IfVersion watch) {
        copy = copy == null ? new ArrayList<>(ops) : copy;
        copy.set(index, renewed(watch, cells.apply(watch.key())));
      }
    }
    return copy == null ? ops : copy;
  }

  /** The same watch in terms of this generation. */
  private Op renewed(Op.IfVersion watch, VersionedValue versionedValue) {
    long watchedIn = watch.version() >> WRITE_COUNT_BITS;
    boolean untouched =
        watch.version() == Math.max(versionedValue.version(), watchedIn << WRITE_COUNT_BITS)
            && (versionedValue.isPresent() || !mayForget(watchedIn));
    if (untouched) {
      return new Op.IfVersion(watch.key(), renewed(versionedValue).version());
    }
    return watchedIn == generation ? watch : new Op.IfVersion(watch.key(), NO_VERSION);
  }

  /** Whether it watches an absent key that may have been set, deleted and forgotten since. */
  private boolean isPastTelling(Op op, Function<Bytes, VersionedValue> cells) {
    return op instanceof Op.IfVersion(Bytes key, long version)
        && mayForget(version >> WRITE_COUNT_BITS)
        && !cells.apply(key).isPresent()
        && cells.apply(key).version() <= version;
  }

  private static Vote unlessTooLarge(Subtransaction subtransaction, OpEvaluator.AllHeld held) {
    List<OpResult> results = held.results();
    long written = 0;
    if (held.writes().size() > MAX_WRITTEN_BYTES / OpEvaluator.MAX_VALUE_BYTES) {
      written = held.writes().values().stream().mapToLong(VersionedValue::length).sum();
    }
    if (written > MAX_WRITTEN_BYTES) {
      return new Vote.Declined(results.size() - 1, OpFailure.TOO_LONG);
    }
    var yes = new Vote.Yes(results);
    return Receipts.fits(subtransaction.completedBy(yes).receipt())
        ? yes
        : new Vote.Declined(results.size(), OpFailure.TOO_LONG);
  }
}
