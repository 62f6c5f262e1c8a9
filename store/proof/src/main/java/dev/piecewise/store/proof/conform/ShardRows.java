package dev.piecewise.store.proof.conform;

import dev.piecewise.checker.conform.Lost;
import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Shelf;
import dev.piecewise.machine.Shelves;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.ops.Slots;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Fellow;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Shard;
import dev.piecewise.store.contracts.shard.SlotMarks;
import dev.piecewise.store.contracts.shard.Span;
import dev.piecewise.store.contracts.shard.Vote;
import dev.piecewise.store.contracts.shard.model.Contents;
import dev.piecewise.store.contracts.shard.model.Past;
import dev.piecewise.store.contracts.shard.model.ShardModel;
import dev.piecewise.store.participant.RowKeys;
import dev.piecewise.store.participant.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Turns the rows of one shard's table into the starting state of its lineage's model. */
final class ShardRows {
  private final int shard;
  private final Span slots;
  private final ShardModel model;
  private final Shelf<Attempt, Vote> votes;
  private final List<Past.Undecided> undecided = new ArrayList<>();
  private final List<Long> noted = new ArrayList<>();
  private Stored.Watermarks marks = new Stored.Watermarks(0, 0, 0);
  private List<Stored.Stretch> stretches = List.of();
  private Stored.Deed deed;
  private Judge judge;

  ShardRows(int shard, Span slots, Judge first, ShardModel model, Shelves shelves) {
    this.shard = shard;
    this.slots = slots;
    this.model = model;
    judge = first;
    votes = shelves.create();
  }

  void add(Disk.Row row) {
    Contents contents = model.contents();
    switch (row.value()) {
      case Stored.Data(Cell cell) when isOwn(row) -> {
        // A large value and its outline may come in either order.
        Bytes key = RowKeys.keyIn(row.key());
        Optional<Bytes> value = cell.isOutline() ? contents.cell(key).value() : cell.value();
        contents.put(key, new Cell(value, cell.version()));
      }
      case Stored.Body(Bytes value) when isOwn(row) -> {
        Bytes key = RowKeys.keyIn(row.key());
        contents.put(key, new Cell(Optional.of(value), contents.cell(key).version()));
      }
      case Stored.Recorded(var outcome, long generation, _, _) when isOwn(row) ->
          contents.put(RowKeys.keyIn(row.key()), new Contents.Dated(outcome, generation));
      case Stored.Cast(Vote vote, _) -> votes.put(RowKeys.attemptIn(row.key()), vote);
      case Stored.Abridged _ -> throw new Lost("the recording starts with an abridged vote");
      case Stored.Undecided it when it.part().slots().anyMatch(slots::contains) -> {
        if (!it.part().slots().allMatch(slots::contains)) {
          throw new Lost("the recording starts with an attempt in doubt across a split");
        }
        var prepare = new Shard.Prepare(it.attempt(), it.age(), it.slots(), it.part(), null);
        undecided.add(new Past.Undecided(prepare, it.judge()));
      }
      case Stored.Generation(long number, long expiredBelowMillis) ->
          judge = new Judge(number, judge.generationsKept(), expiredBelowMillis);
      case Stored.LastLoss _ -> throw new Lost("the shard masks its versions since a recovery");
      case Stored.Watermarks stored -> marks = stored;
      case Stored.ForgettingProgress it -> noted.addAll(List.of(it.nextSeal(), it.lastSeal()));
      case Stored.Thinned stored -> {
        stretches = stored.stretches();
        noted.add(stored.sharedBelow());
      }
      case Stored.Deed stored -> deed = stored;
      default -> {}
    }
  }

  /** A parent may not yet have deleted what it handed over. */
  private boolean isOwn(Disk.Row row) {
    return slots.contains(Slots.of(RowKeys.keyIn(row.key())));
  }

  void finish(ShardGuide guide) {
    guide.thinned(stretches);
    model.resume(
        new Past(
            shard,
            slots,
            deed == null ? List.of() : deed.gifts(),
            judge,
            new Past.Marks(marks.forgottenBelow(), marks.sealedBelow(), marks.votedBelow(), noted),
            votes,
            undecided,
            stretches.stream().flatMap(ShardRows::clearIn).toList()));
  }

  private static Stream<Fellow.Clear> clearIn(Stored.Stretch stretch) {
    var kept = new SlotMarks();
    stretch.kept().forEach(slots -> kept.raise(slots, 1));
    return kept.below(1).stream().map(it -> new Fellow.Clear(it, stretch.from(), stretch.below()));
  }
}
