package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Op;
import dev.piecewise.store.contracts.shard.Age;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.store.ShardMap;
import dev.piecewise.store.contracts.table.Sizes;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;
import java.util.Optional;

/** The values that a participant keeps in its table. {@link RowKeys} says where. */
public sealed interface Stored extends Table.Sized {
  /** A guess at the size of whatever has no size of its own. */
  int OVERHEAD_BYTES = 32;

  @Override
  default int approximateBytes() {
    return OVERHEAD_BYTES;
  }

  /**
   * A key's value and version. A deleted key keeps its version for a while, for watches. Of a large
   * value this is only the outline, so that a leader learns what it weighs before it loads it.
   */
  record Data(Cell cell) implements Stored {
    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + cell.value().orElse(Bytes.EMPTY).length();
    }
  }

  /** The value that a {@link Data} outlines. The two are always written together. */
  record Body(Bytes value) implements Stored {
    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + value.length();
    }
  }

  /** Leads the sweep to a deleted key, so that it need not read all the data. */
  record Deletion(long generation) implements Stored {}

  /**
   * A client's id, and the generation in which it got its outcome.
   *
   * @param attempt the one that committed, if it spanned shards; for an {@link OutcomeSearch}
   * @param slots those of all that attempt's parts, as in a {@link Cast}
   */
  record Recorded(Outcome outcome, long generation, Optional<Attempt> attempt, List<Integer> slots)
      implements Stored {
    boolean isFrom(Attempt other) {
      return attempt.filter(other::equals).isPresent();
    }
  }

  /**
   * A vote, with its results, so that any later leader can repeat it.
   *
   * @param slots those of all the attempt's parts, if it spans shards and this part held keys. A
   *     forced recovery finds by them what a shard has lost
   */
  record Cast(Vote vote, List<Integer> slots) implements Stored {
    @Override
    public int approximateBytes() {
      return overheadWith(slots) + vote.resultBytes();
    }
  }

  /** In place of a {@link Cast}: a yes whose results only the leader that cast it could tell. */
  record Abridged(List<Integer> slots) implements Stored {
    /** As much of the vote as it takes to decide. */
    public static final Vote VOTE = new Vote.Yes(List.of());

    @Override
    public int approximateBytes() {
      return overheadWith(slots);
    }
  }

  /**
   * An attempt that holds keys here until it is decided. A new leader rebuilds its locks from
   * these.
   *
   * @param judge the one that voted
   */
  record Undecided(Attempt attempt, Age age, List<Integer> slots, Part part, Judge judge)
      implements Stored {
    @Override
    public int approximateBytes() {
      return bytesOf(part) - OVERHEAD_BYTES + overheadWith(slots);
    }
  }

  /**
   * Where the votes stand, by their attempts' stamps. Each of these only rises.
   *
   * @param forgottenBelow votes below this are deleted
   * @param sealedBelow no vote below this is cast any more
   * @param votedBelow above every vote
   */
  record Watermarks(long forgottenBelow, long sealedBelow, long votedBelow) implements Stored {}

  /** See {@link Judge}. */
  record Generation(long number, long expiredBelowMillis) implements Stored {}

  /**
   * See {@link VersionMask}.
   *
   * @param forcedAt the last forced restart that the writer's log remembered, or 0
   */
  record LastLoss(long name, long forcedAt) implements Stored {}

  /**
   * How far {@link Aging} has come, for the next leader.
   *
   * @param elapsedMillis at least so much of this generation has passed
   * @param sweepFrom where an unfinished sweep goes on
   */
  record AgingProgress(long generation, long elapsedMillis, Optional<Bytes> sweepFrom)
      implements Stored {}

  /**
   * How far {@link Forgetting} has come, for the next leader.
   *
   * @param elapsedMillis at least so much of the period has passed
   * @param nextSeal what is sealed at its end; 0 if it has not begun
   * @param lastSeal what was sealed at the end of the period before
   * @param stalledPeriods how many have ended since votes were last forgotten, up to a limit
   */
  record ForgettingProgress(long elapsedMillis, long nextSeal, long lastSeal, int stalledPeriods)
      implements Stored {}

  /**
   * Where {@link Thinning} stands.
   *
   * @param stretches in the order of their stamps
   * @param sweptBelow the votes below this have been looked at
   * @param sharedBelow an attempt below this may be held on the other side of a split
   */
  record Thinned(List<Stretch> stretches, long sweptBelow, long sharedBelow) implements Stored {
    public Thinned {
      stretches = List.copyOf(stretches);
    }
  }

  /** Among these stamps, only the votes on attempts that name a kept slot are sure to be there. */
  record Stretch(long from, long below, List<Span> kept) {
    public Stretch {
      kept = List.copyOf(kept);
    }

    /** Whether the vote on an attempt with these slots may go. With none, on any attempt. */
    public boolean drops(Attempt attempt, List<Integer> slots) {
      return from <= attempt.stamp()
          && attempt.stamp() < below
          && slots.stream().noneMatch(slot -> kept.stream().anyMatch(it -> it.contains(slot)));
    }

    /** Whether it keeps every vote that names any of these slots. */
    public boolean keepsAll(Span slots) {
      return kept.stream().anyMatch(it -> it.contains(slots.first()) && it.contains(slots.last()));
    }

    Stretch alsoKeeping(List<Span> more) {
      var either = new SlotMarks();
      kept.forEach(slots -> either.raise(slots, 1));
      more.forEach(slots -> either.raise(slots, 1));
      var neither = new SlotMarks();
      either.below(1).forEach(slots -> neither.raise(slots, 1));
      return new Stretch(from, below, neither.below(1));
    }
  }

  /** How many keys have a value. */
  record Census(long keys) implements Stored {}

  /**
   * The slots that the shard owns. Without this row it has those of the founding map, if any.
   *
   * @param gifts what it has handed over, and to whom
   * @param splitsClosed no other split up to this epoch will happen
   * @param copies how many it has begun
   */
  record Deed(Span slots, List<ShardMap.Range> gifts, long splitsClosed, long copies)
      implements Stored {
    public Deed {
      gifts = List.copyOf(gifts);
    }

    static Deed to(Span slots) {
      return new Deed(slots, List.of(), 0, 0);
    }
  }

  /** The last parcel of a split, from when the slots are given up until the child has them. */
  record Bequest(Handover.Label label, List<Disk.Change> changes) implements Stored {
    public Bequest {
      changes = List.copyOf(changes);
    }

    @Override
    public int approximateBytes() {
      return OVERHEAD_BYTES + changes.stream().mapToInt(Sizes::of).sum();
    }
  }

  /**
   * Where a {@link Bookmark} stands.
   *
   * @param labels the parcel that the child last acknowledged, and those that were sent since
   * @param next the first row that the child may lack, apart from those that are marked
   * @param keys how many of the rows before that are keys with values
   */
  record CopyProgress(Span slots, int child, List<Handover.Label> labels, Bytes next, long keys)
      implements Stored {
    public CopyProgress {
      labels = List.copyOf(labels);
    }
  }

  /** Marks a row that has changed since it was copied, and says what it now weighs. */
  record Changed(int rowBytes) implements Stored {}

  /** The last parcel that the shard has taken from its parent. */
  record Inheritance(Handover.Label taken) implements Stored {}

  /** Moves of a lower epoch are ignored. */
  record LatestMove(long epoch) implements Stored {}

  /** About how much memory a part takes. */
  static int bytesOf(Part part) {
    int bytes = OVERHEAD_BYTES;
    for (Op op : part.ops()) {
      bytes += OVERHEAD_BYTES + op.bytes();
    }
    return bytes;
  }

  /** The usual guess covers a few slots, but an attempt may have hundreds of parts. */
  private static int overheadWith(List<Integer> slots) {
    return Math.max(OVERHEAD_BYTES, Integer.BYTES * slots.size());
  }
}
