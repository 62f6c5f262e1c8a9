package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Span;

/**
 * A child's side of a split. It logs each parcel with its label, and looks into none of them. After
 * the last, its table is like that of any shard whose leader has just died.
 */
final class Inheriting {
  private final Desk desk;
  private Handover.Label taken = Handover.Label.NONE;

  Inheriting(Desk desk) {
    this.desk = desk;
  }

  void recover(Stored.Inheritance stored) {
    taken = stored.taken();
  }

  long epoch() {
    return taken.epoch();
  }

  /** Only a confirmed leader can tell: a deposed one may not know of the latest parcels. */
  void check(Handover.CheckPosition check) {
    Handover.Label label = check.label();
    if (!label.equals(taken) && !isDue(label)) {
      desk.outbox.sendOnceConfirmed(
          check.parent(), new Handover.Mismatch(label, taken, desk.estate.firstSlots()));
    }
  }

  /** Returns whether the table is about to own slots, so that the leader must recover from it. */
  boolean take(Handover.Parcel parcel, Context context) {
    Handover.Label label = parcel.label();
    boolean due = isDue(label);
    if (due) {
      if (label.parcel() == 0 && !taken.equals(Handover.Label.NONE)) {
        context.mark("dropped an earlier copy");
        RowKeys.inheritedWith(Span.ALL)
            .forEach(rows -> desk.outbox.deleteRange(rows.from(), rows.to()));
      }
      taken = label;
      parcel.changes().forEach(desk.outbox::change);
      desk.outbox.put(RowKeys.INHERITANCE, new Stored.Inheritance(taken));
    }
    if (label.equals(taken) && desk.admission.hasRoomToResolve()) {
      desk.outbox.sendOnceDurable(
          parcel.parent(), new Handover.Receipt(label, context.self().node()));
    }
    if (due) {
      // Rows of a range that was just deleted must not join that write.
      desk.outbox.flush(context);
    }
    return due && parcel.last();
  }

  private boolean isDue(Handover.Label label) {
    boolean beginsCopy = label.parcel() == 0 && label.compareTo(taken) > 0;
    return !desk.estate.ownsAny() && (beginsCopy || label.equals(taken.next()));
  }
}
