package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.shard.Attempt;
import dev.piecewise.store.contracts.shard.Judge;
import dev.piecewise.store.contracts.shard.Outcome;
import dev.piecewise.store.contracts.shard.Part;
import dev.piecewise.store.contracts.shard.Vote;
import java.util.List;
import java.util.Optional;

/** The clients' keys and ids: what parts are judged by, and what committing them changes. */
final class Keyspace {
  private final Workspace workspace;
  private final Outbox outbox;
  private final Bookmark bookmark;
  private Judge judge;
  private Stored.LastLoss lastLoss = new Stored.LastLoss(0, 0);
  private long keys;

  /** Null unless a split is counting the keys that it copies. */
  private Copy copy;

  Keyspace(Workspace workspace, Outbox outbox, Bookmark bookmark, int generationsKept) {
    this.workspace = workspace;
    this.outbox = outbox;
    this.bookmark = bookmark;
    judge = Judge.first(generationsKept);
  }

  void recover(Stored.Generation generation) {
    judge =
        new Judge(generation.number(), judge.generationsKept(), generation.expiredBelowMillis());
  }

  void recover(Stored.Census census) {
    keys = census.keys();
  }

  void recover(Stored.LastLoss loss) {
    lastLoss = loss;
  }

  /** A forced restart of the table's own log counts for more than any loss that it inherits. */
  void noteForced(long forcedAt) {
    if (forcedAt != 0 && forcedAt != lastLoss.forcedAt()) {
      noteLoss(forcedAt, forcedAt);
    }
  }

  /** It always writes, since a parcel may have replaced a child's row. */
  void noteLoss(long name, long forcedAt) {
    lastLoss = new Stored.LastLoss(name, forcedAt);
    outbox.put(RowKeys.LAST_LOSS, lastLoss);
  }

  Judge judge() {
    return judge;
  }

  long keys() {
    return keys;
  }

  void reportTo(Copy counting) {
    copy = counting;
  }

  /** Lets go of the keys that a child has counted as its own. */
  void part(long keysGiven) {
    copy = null;
    keys -= keysGiven;
    outbox.put(RowKeys.CENSUS, new Stored.Census(keys));
  }

  Vote vote(Part part) {
    return new VersionMask(lastLoss.name())
        .vote(part, it -> judge.vote(it, workspace::cell, workspace::outcome));
  }

  /** Makes the writes of a part on which {@code voter} said yes. */
  void commit(Part part, Judge voter, Optional<Ticket> acrossShards) {
    long keysBefore = keys;
    voter.writes(part, workspace::cell).forEach(this::write);
    if (keys != keysBefore) {
      outbox.put(RowKeys.CENSUS, new Stored.Census(keys));
    }
    if (part.claim().isPresent()) {
      // Retention counts from now: the attempt may have been in doubt for long.
      Part.Claim claim = part.claim().get();
      Bytes row = RowKeys.id(claim.id());
      Optional<Attempt> origin = acrossShards.map(ticket -> ticket.attempt);
      List<Integer> slots = acrossShards.map(ticket -> ticket.slots).orElse(List.of());
      if (workspace.get(row) instanceof Stored.Recorded renewed) {
        origin = renewed.attempt();
        slots = renewed.slots();
      }
      workspace.put(row, new Stored.Recorded(claim.outcome(), judge.generation(), origin, slots));
    }
  }

  void growOlder() {
    change(judge.older());
  }

  void forgetId(Bytes row, Outcome outcome) {
    workspace.delete(row);
    expire(outcome.untilMillis());
  }

  /** Refuses every new id with a deadline up to this one, for good. */
  void expire(long untilMillis) {
    change(judge.expiring(untilMillis));
  }

  private void write(Bytes key, Cell cell) {
    Bytes row = RowKeys.data(key);
    int delta = (cell.isPresent() ? 1 : 0) - (workspace.cellIn(row).isPresent() ? 1 : 0);
    keys += delta;
    if (copy != null && delta != 0) {
      copy.expect(outbox.nextWrite(), row, delta);
    }
    workspace.put(row, new Stored.Data(cell));
    if (delta != 0) {
      bookmark.count(row, delta);
    }
    if (!cell.isPresent()) {
      outbox.put(RowKeys.deletion(key), new Stored.Deletion(judge.generation()));
    }
  }

  private void change(Judge next) {
    if (!next.equals(judge)) {
      judge = next;
      outbox.put(
          RowKeys.GENERATION, new Stored.Generation(next.generation(), next.expiredBelowMillis()));
    }
  }
}
