package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.VersionedValue;
import dev.piecewise.store.contracts.shard.IdFence;
import dev.piecewise.store.contracts.shard.RecordedOutcome;
import dev.piecewise.store.contracts.shard.ScanCursors;
import dev.piecewise.store.contracts.shard.SlotRange;
import dev.piecewise.store.contracts.table.Table;
import java.util.List;

/**
 * Makes a child the owner of its slots again, when its table has gone back to before the split
 * ended and no other shard has the rows any more.
 *
 * <p>The table is then empty, or holds part of a copy. That is no snapshot of any moment: its
 * undecided attempts may not fit its rows, and a large value may lack its body. So the attempts and
 * those values are deleted, and the other keys are kept and counted. A table that is {@linkplain
 * Table.Torn torn} is mended in the same way.
 *
 * <p>Any transaction may be there in part, with or without its id. So each commit on record is
 * marked as uncertain, and the slots are closed by an {@link IdFence}.
 */
final class SplitChildRecovery {
  private final long leadership;
  private final WritePipeline writePipeline;
  private final SlotOwnership slotOwnership;
  private final Keyspace keyspace;
  private final int pageRows;
  private final long horizonMillis;

  /** Null unless the slots' rows are being counted. */
  private SlotRange slots;

  /** Whether the shard owns those slots already. */
  private boolean mending;

  private ShardRow.KeyCount count = ShardRow.KeyCount.ZERO;

  private boolean hasRows;

  /** Whether the keys have been counted, so that the ids are next. */
  private boolean atIds;

  /** Null unless the body of this row is being read. */
  private Disk.Row outline;

  SplitChildRecovery(
      long leadership,
      WritePipeline writePipeline,
      SlotOwnership slotOwnership,
      Keyspace keyspace,
      ParticipantSettings participantSettings) {
    this.leadership = leadership;
    this.writePipeline = writePipeline;
    this.slotOwnership = slotOwnership;
    this.keyspace = keyspace;
    pageRows = participantSettings.limits().pageRows();
    horizonMillis = participantSettings.horizonMillis();
  }

  boolean isUnderWay() {
    return slots != null;
  }

  void begin(SlotRange adopted, Context context) {
    if (!isUnderWay() && !slotOwnership.ownsAny()) {
      count(adopted, context);
    }
  }

  /** Takes the table's numbered rows. The votes stay, so that no other shard decides otherwise. */
  void mend(List<Disk.Row> numbered, Context context) {
    for (Disk.Row row : numbered) {
      if (row.value() instanceof ShardRow.Prepared held) {
        held.vote().ifPresent(vote -> writePipeline.put(RowKeys.vote(held.attempt()), vote));
        writePipeline.delete(row.key());
      }
    }
    mending = true;
    count(slotOwnership.heldSlots(), context);
  }

  private void count(SlotRange counted, Context context) {
    slots = counted;
    atIds = false;
    scanFrom(RowKeys.dataFrom(ScanCursors.startOf(slots.first())), context);
  }

  /** Returns whether the table is about to own slots, so that the leader must recover from it. */
  boolean found(List<Disk.Row> rows, Context context) {
    if (outline != null) {
      checkBody(rows, context);
      return false;
    }
    if (rows.isEmpty() && !atIds) {
      atIds = true;
      scanFrom(RowKeys.idsIn(slots.first()).from(), context);
      return false;
    }
    if (rows.isEmpty()) {
      finish(context);
      return true;
    }
    hasRows = true;
    for (Disk.Row row : rows) {
      if (row.value() instanceof ShardRow.OutcomeRecord id
          && id.outcome().declinedAt() == RecordedOutcome.COMMITTED) {
        writePipeline.put(row.key(), id.asUncertain());
      }
      if (!atIds) {
        KeyIndex.update(row.key(), cellOf(row).isPresent(), writePipeline);
        keyspace.expiries().mend(row);
      }
      if (!atIds && cellOf(row).isOutline()) {
        outline = row;
        List<Bytes> body = List.of(RowKeys.bodyOf(row.key()));
        ask(new Table.Read(leadership, ReadPurpose.ADOPTION.id(), body), context);
        return false;
      }
      count = count.plus(row);
    }
    scanFrom(RowKeys.after(rows.getLast().key()), context);
    return false;
  }

  private void checkBody(List<Disk.Row> found, Context context) {
    if (!found.isEmpty()
        && ((ShardRow.LargeValue) found.getFirst().value()).value().length()
            == cellOf(outline).length()) {
      count = count.plus(outline);
    } else {
      writePipeline.delete(outline.key());
      writePipeline.delete(RowKeys.bodyOf(outline.key()));
    }
    scanFrom(RowKeys.after(outline.key()), context);
    outline = null;
  }

  private void finish(Context context) {
    if (mending) {
      context.mark("mended a torn table");
      writePipeline.delete(Table.TORN);
    } else {
      takeSlots(context);
    }
    if (hasRows) {
      context.mark("closed its slots");
      keyspace.closeCopied(slots, context.clockMillis() + horizonMillis);
    }
    writePipeline.put(RowKeys.KEY_COUNT, count);
    writePipeline.flush(context);
    slots = null;
  }

  private void takeSlots(Context context) {
    Require.that(!slotOwnership.ownsAny(), "no chunk is taken during an adoption");
    context.mark("adopted slots");
    for (SlotRange others : SlotRange.ALL.without(slots)) {
      RowKeys.ownedWith(others).forEach(rows -> writePipeline.deleteRange(rows.from(), rows.to()));
    }
    writePipeline.deleteRange(RowKeys.ATTEMPTS.from(), RowKeys.ATTEMPTS.to());
    writePipeline.put(RowKeys.OWNERSHIP, ShardRow.OwnershipRecord.to(slots));
  }

  private void scanFrom(Bytes row, Context context) {
    Bytes end =
        atIds
            ? RowKeys.idsIn(slots.last()).to()
            : RowKeys.dataFrom(ScanCursors.startOf(slots.last() + 1));
    ask(new Table.Scan(leadership, ReadPurpose.ADOPTION.id(), row, end, pageRows), context);
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void ask(Table.Query query, Context context) {
    writePipeline.sendOnceDurable(context.self(Table.REPLICA), query);
  }

  private static VersionedValue cellOf(Disk.Row row) {
    return ((ShardRow.Data) row.value()).cell();
  }
}
