package dev.piecewise.store.participant;

import dev.piecewise.machine.Context;
import dev.piecewise.store.contracts.shard.Span;
import java.util.Optional;

/**
 * A child's side of a split. It logs each parcel with its label, and looks into none of them. After
 * the last, its table is like that of any shard whose leader has just died.
 */
final class Inheriting {
  /** Beyond any that is sent. */
  private static final long UNKNOWN_PARCEL = Long.MAX_VALUE / 2;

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

  /** A torn table may lack rows of the parcels that it has logged, so no copy can go on from it. */
  void onTorn() {
    taken = new Handover.Label(taken.epoch(), taken.copy(), UNKNOWN_PARCEL, 0);
    desk.outbox.put(RowKeys.INHERITANCE, new Stored.Inheritance(taken));
  }

  /** Only a confirmed leader can tell: a deposed one may not know of the latest parcels. */
  void check(Handover.CheckPosition check) {
    Handover.Label label = check.label();
    if (!label.equals(taken) && !isDue(label)) {
      desk.outbox.sendOnceConfirmed(
          check.parent(), new Handover.Mismatch(label, taken, desk.estate.firstSlots()));
    }
  }

  void resume(Handover.Resume resume, Context context) {
    Handover.Parcel first = resume.first();
    if (!isDue(first.label())) {
      take(first, context);
    } else if (resume.after().contains(taken)) {
      context.mark("kept an earlier copy");
      // The parcel itself deletes all that has to go.
      taken = Handover.Label.NONE;
      take(first, context);
    } else if (desk.admission.hasRoomToResolve()) {
      desk.outbox.sendOnceConfirmed(
          first.parent(), new Handover.Mismatch(first.label(), taken, Optional.empty()));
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
