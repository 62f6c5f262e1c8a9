package dev.piecewise.store.contracts.shard;

import dev.piecewise.machine.BrokenPromise;
import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Failure;
import dev.piecewise.store.contracts.ops.Meaning;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.ops.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;

/**
 * What a part means to a shard that does not remember everything, as pure functions.
 *
 * <p>A shard counts elapsed time in <em>generations</em>. It keeps the outcomes of ids, and the
 * versions of deleted keys, for {@code generationsKept} whole ones. Versions carry the generation
 * in their high bits, so a key whose past is forgotten never repeats one, and a watch fails only if
 * it was touched. If its key is absent and it is older than all that is kept, nobody can tell, and
 * its part is refused.
 *
 * @param expiredBelowMillis claims with an earlier deadline are refused. It only rises, and is
 *     above the deadline of every outcome that has been forgotten and every claim that has been
 *     refused
 */
public record Judge(long generation, int generationsKept, long expiredBelowMillis) {
  /** The most that one part may write. Appends can make that far larger than the request. */
  public static final int MAX_WRITTEN_BYTES = 16 << 20;

  /** The most that the stored values which one part examines may add up to. */
  public static final int MAX_EXAMINED_BYTES = 16 << 20;

  private static final int WRITE_COUNT_BITS = 40;
  private static final long NO_VERSION = -1;

  public static Judge first(int generationsKept) {
    return new Judge(0, generationsKept, Long.MIN_VALUE);
  }

  /** The vote on a part, if nothing else were under way. */
  public Vote vote(
      Part part, Function<Bytes, Cell> cells, Function<Bytes, Optional<Outcome>> outcomes) {
    if (part.claim().isPresent()) {
      Part.Claim claim = part.claim().get();
      Optional<Outcome> known = outcomes.apply(claim.id());
      if (known.isPresent() && !claim.replaces(known.get())) {
        return new Vote.Known(known.get());
      }
      if (known.isEmpty() && hasExpired(claim.outcome().untilMillis())) {
        return new Vote.Expired();
      }
    }
    var ops = new ArrayList<Op>(part.ops().size());
    for (Op op : affordable(part, cells)) {
      ops.add(op instanceof Op.IfVersion watch ? renewed(watch, cells.apply(op.key())) : op);
    }
    return switch (Meaning.run(ops, key -> renewed(cells.apply(key)))) {
      case Meaning.FailedAt(int index, _) when isPastTelling(part.ops().get(index), cells) ->
          Vote.Refused.BUSY;
      case Meaning.FailedAt(int index, Failure why) -> new Vote.Declined(index, why);
      case Meaning.AllHeld _ when ops.size() < part.ops().size() ->
          new Vote.Declined(ops.size(), Failure.TOO_LONG);
      case Meaning.AllHeld held -> unlessTooLarge(held);
    };
  }

  /**
   * A part's operations, up to the one that would examine too much. A vote looks at no others, and
   * outlines are enough to tell which they are.
   */
  public static List<Op> affordable(Part part, Function<Bytes, Cell> cells) {
    List<Op> ops = part.ops();
    if (ops.size() <= MAX_EXAMINED_BYTES / Meaning.MAX_VALUE_BYTES) {
      return ops;
    }
    var examined = new HashSet<Bytes>();
    long bytes = 0;
    for (int index = 0; index < ops.size(); index++) {
      Op op = ops.get(index);
      bytes += Meaning.examines(op) && examined.add(op.key()) ? cells.apply(op.key()).length() : 0;
      if (bytes > MAX_EXAMINED_BYTES) {
        return ops.subList(0, index);
      }
    }
    return ops;
  }

  /** What committing a part writes, given that this judge voted yes on it. */
  public SortedMap<Bytes, Cell> writes(Part part, Function<Bytes, Cell> cells) {
    var writing = new ArrayList<Op>(part.ops());
    writing.removeIf(op -> !Meaning.mayWrite(op));
    if (Meaning.run(writing, key -> renewed(cells.apply(key))) instanceof Meaning.AllHeld held) {
      return held.writes();
    }
    throw new BrokenPromise("a yes stays true until it is decided");
  }

  /** Whether what dates from a generation has been kept for long enough. */
  public boolean mayForget(long since) {
    return generation > since + generationsKept;
  }

  /** Whether a cell is the trace of a deletion that no watch can need any more. */
  public boolean mayForget(Cell cell) {
    return !cell.isPresent() && mayForget(cell.version() >> WRITE_COUNT_BITS);
  }

  public Judge older() {
    return new Judge(generation + 1, generationsKept, expiredBelowMillis);
  }

  public boolean hasExpired(long untilMillis) {
    return untilMillis < expiredBelowMillis;
  }

  /** The same judge once every deadline up to this one has expired. */
  public Judge expiring(long untilMillis) {
    return untilMillis == Outcome.NO_DEADLINE || hasExpired(untilMillis)
        ? this
        : new Judge(generation, generationsKept, untilMillis + 1);
  }

  private Cell renewed(Cell cell) {
    long least = generation << WRITE_COUNT_BITS;
    return cell.version() >= least ? cell : cell.withVersion(least);
  }

  /** The same watch in terms of this generation. */
  private Op renewed(Op.IfVersion watch, Cell cell) {
    long watchedIn = watch.version() >> WRITE_COUNT_BITS;
    boolean untouched =
        watch.version() == Math.max(cell.version(), watchedIn << WRITE_COUNT_BITS)
            && (cell.isPresent() || !mayForget(watchedIn));
    if (untouched) {
      return new Op.IfVersion(watch.key(), renewed(cell).version());
    }
    return watchedIn == generation ? watch : new Op.IfVersion(watch.key(), NO_VERSION);
  }

  /** Whether it watches an absent key that may have been set, deleted and forgotten since. */
  private boolean isPastTelling(Op op, Function<Bytes, Cell> cells) {
    return op instanceof Op.IfVersion(Bytes key, long version)
        && mayForget(version >> WRITE_COUNT_BITS)
        && !cells.apply(key).isPresent()
        && cells.apply(key).version() <= version;
  }

  private static Vote unlessTooLarge(Meaning.AllHeld held) {
    List<Result> results = held.results();
    long written = 0;
    for (Cell cell : held.writes().values()) {
      written += cell.length();
    }
    return written > MAX_WRITTEN_BYTES
        ? new Vote.Declined(results.size() - 1, Failure.TOO_LONG)
        : new Vote.Yes(results);
  }
}
