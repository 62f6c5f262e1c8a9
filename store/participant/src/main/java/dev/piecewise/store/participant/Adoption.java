package dev.piecewise.store.participant;

import dev.piecewise.machine.Bytes;
import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.ops.Cell;
import dev.piecewise.store.contracts.shard.Cursors;
import dev.piecewise.store.contracts.shard.Span;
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
 */
final class Adoption {
  private final Desk desk;
  private final int pageRows;

  /** Null unless the slots' rows are being counted. */
  private Span slots;

  /** Whether the shard owns those slots already. */
  private boolean mending;

  private long keys;

  /** Null unless the body of this row is being read. */
  private Disk.Row outline;

  Adoption(Desk desk, int pageRows) {
    this.desk = desk;
    this.pageRows = pageRows;
  }

  boolean isUnderWay() {
    return slots != null;
  }

  void begin(Span adopted, Context context) {
    if (!isUnderWay() && !desk.estate.ownsAny()) {
      count(adopted, context);
    }
  }

  void mend(Context context) {
    mending = true;
    count(desk.estate.heldSlots(), context);
  }

  private void count(Span counted, Context context) {
    slots = counted;
    scanFrom(RowKeys.dataFrom(Cursors.startOf(slots.first())), context);
  }

  /** Returns whether the table is about to own slots, so that the leader must recover from it. */
  boolean found(List<Disk.Row> rows, Context context) {
    if (outline != null) {
      checkBody(rows, context);
      return false;
    }
    if (rows.isEmpty()) {
      finish(context);
      return true;
    }
    for (Disk.Row row : rows) {
      if (cellOf(row).isOutline()) {
        outline = row;
        List<Bytes> body = List.of(RowKeys.bodyOf(row.key()));
        ask(new Table.Read(desk.reign, Question.ADOPTION.id(), body), context);
        return false;
      }
      keys += cellOf(row).isPresent() ? 1 : 0;
    }
    scanFrom(RowKeys.after(rows.getLast().key()), context);
    return false;
  }

  private void checkBody(List<Disk.Row> found, Context context) {
    if (!found.isEmpty()
        && ((Stored.Body) found.getFirst().value()).value().length() == cellOf(outline).length()) {
      keys++;
    } else {
      desk.outbox.delete(outline.key());
      desk.outbox.delete(RowKeys.bodyOf(outline.key()));
    }
    scanFrom(RowKeys.after(outline.key()), context);
    outline = null;
  }

  private void finish(Context context) {
    if (mending) {
      // The votes stay, so that no other shard decides an attempt differently.
      context.mark("mended a torn table");
      desk.outbox.deleteRange(RowKeys.UNDECIDED_FROM, RowKeys.UNDECIDED_TO);
      desk.outbox.delete(Table.TORN);
    } else {
      takeSlots(context);
    }
    desk.outbox.put(RowKeys.CENSUS, new Stored.Census(keys));
    desk.outbox.flush(context);
    slots = null;
  }

  private void takeSlots(Context context) {
    Require.that(!desk.estate.ownsAny(), "no parcel is taken during an adoption");
    context.mark("adopted slots");
    for (Span others : Span.ALL.without(slots)) {
      RowKeys.ownedWith(others).forEach(rows -> desk.outbox.deleteRange(rows.from(), rows.to()));
    }
    desk.outbox.deleteRange(RowKeys.ATTEMPTS.from(), RowKeys.ATTEMPTS.to());
    desk.outbox.put(RowKeys.DEED, Stored.Deed.to(slots));
  }

  private void scanFrom(Bytes row, Context context) {
    Bytes end = RowKeys.dataFrom(Cursors.startOf(slots.last() + 1));
    ask(new Table.Scan(desk.reign, Question.ADOPTION.id(), row, end, pageRows), context);
  }

  /** The table shows only committed writes, so it is asked once they all are. */
  private void ask(Table.Query query, Context context) {
    desk.outbox.sendOnceDurable(context.self(Table.REPLICA), query);
  }

  private static Cell cellOf(Disk.Row row) {
    return ((Stored.Data) row.value()).cell();
  }
}
