package dev.piecewise.store.placement;

import dev.piecewise.machine.Context;
import dev.piecewise.machine.Disk;
import dev.piecewise.machine.Require;
import dev.piecewise.store.contracts.placement.DiskMark;
import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.placement.MarkHistory.Standing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a node's {@link MarkHistory} on its disk, and compares it with marks that are on record. A
 * start writes no mark until it has made such a comparison, and shows none that is not durable.
 */
final class DiskMarks {
  /** The reminder of a sync. */
  record Synced(DiskMark mark) {}

  private final LocalReplicas localReplicas;
  private MarkHistory history;
  private DiskVerdict verdict = DiskVerdict.WAITING;

  /** The last mark of the start before, if that could put none in the witness, or null. */
  private DiskMark unwitnessed;

  /** The last mark that this start has written. Null before the first comparison. */
  private DiskMark written;

  /** The last that it has synced, or null. */
  private DiskMark durable;

  /** The node's agent has not yet written to a disk that {@code isEmpty}. */
  DiskMarks(LocalReplicas localReplicas, long place, boolean isEmpty, Context context) {
    Disk disk = context.disk();
    this.localReplicas = localReplicas;
    if (disk.get(DirectoryRows.MARKS) instanceof MarkHistory stored) {
      history = stored.at(place);
      if (stored.standing() != Standing.ORIGINAL && !stored.starts().isEmpty()) {
        unwitnessed = stored.starts().getLast();
      }
    } else if (isEmpty) {
      // Stored at once, or the topology that comes next would make this an unmarked disk.
      history = MarkHistory.erased(place, context.incarnation());
      disk.write(List.of(row()));
    } else {
      history = MarkHistory.unmarked(place);
    }
  }

  MarkHistory history() {
    return history;
  }

  /** Whether a start that the disk lacks came before this one. */
  boolean hasMissed(long serial) {
    return history.lacksStart(serial) && (written == null || serial < written.serial());
  }

  DiskVerdict verdict() {
    return verdict;
  }

  /** Whether the disk is known to be the one whose marks are on record, and not behind them. */
  boolean isOriginal() {
    return history.standing() == Standing.ORIGINAL;
  }

  /** See {@link MarkHistory#unmarked}. */
  boolean isUnmarked() {
    return isOriginal() && history.starts().isEmpty();
  }

  boolean covers(List<DiskMark> onRecord) {
    return onRecord.stream().allMatch(history::covers);
  }

  /** See {@link MarkHistory#marksBeyond}. */
  long marksBeyond(List<DiskMark> onRecord) {
    return history.marksBeyond(onRecord);
  }

  /** Whether the disk last ran as a copied, erased or old one, and none of these marks shows it. */
  boolean ranUnrecorded(List<DiskMark> onRecord) {
    return unwitnessed != null && onRecord.stream().noneMatch(unwitnessed::continues);
  }

  /** Whether it was found to be behind, and the directory has logged no start since. */
  boolean isStillOld() {
    return history.standing() == Standing.OLD;
  }

  /**
   * Those that the disk lacks. A later start of its own is no excuse: it may not have seen them.
   */
  List<DiskMark> madeElsewhere(List<DiskMark> onRecord) {
    return onRecord.stream().filter(it -> !history.covers(it)).toList();
  }

  /** The mark to show. There is none until the outcome of the last comparison is durable. */
  Optional<DiskMark> durable() {
    return Optional.ofNullable(durable).filter(mark -> mark.serial() == written.serial());
  }

  /**
   * Compares the disk with some marks, and begins this start's own above them. If the disk is
   * behind, one write makes its replicas lost and stores the new mark, which hides that it was.
   */
  void compare(List<DiskMark> onRecord, Context context) {
    MarkHistory before = history;
    long highest =
        onRecord.stream()
            .filter(mark -> mark.start() != context.incarnation())
            .mapToLong(DiskMark::serial)
            .reduce(0, Math::max);
    var changes = new ArrayList<Disk.Change>();
    if (!covers(onRecord)) {
      context.mark("old disk found");
      changes.add(localReplicas.markRolledBack());
      history = history.coveringUpTo(highest).foundOld();
    }
    if (verdict != DiskVerdict.OLD) {
      verdict = history.standing() == Standing.OLD ? DiskVerdict.OLD : DiskVerdict.CURRENT;
    }
    if (written == null || written.serial() <= highest || !history.equals(before)) {
      // The clock only puts this start after those that it cannot see, in a witness out of reach.
      long serial = Math.max(context.clockMillis(), Math.max(highest, history.lastSerial()) + 1);
      long count = written == null ? 0 : written.count() + 1;
      changes.add(new Disk.Delete(DirectoryRows.UNUSED));
      write(
          new DiskMark(context.self().node(), serial, context.incarnation(), count, history.disk()),
          changes,
          context);
    }
  }

  /** Unless the disk has been compared, takes it to be behind a start that it does not know. */
  void distrust(Context context) {
    if (verdict == DiskVerdict.WAITING && (!history.isErased() || unwitnessed != null)) {
      long unknown = ~context.incarnation();
      compare(
          List.of(
              new DiskMark(
                  context.self().node(),
                  history.lastSerial() + 1,
                  unknown,
                  Long.MAX_VALUE,
                  history.disk())),
          context);
    }
  }

  /** No witness has a start that the disk lacks. */
  void forgetOldStarts() {
    history = history.withoutOldStarts();
  }

  /** The directory has logged this start, so the disk is now the node's own. */
  void onLogged() {
    history = history.logged();
  }

  /** Writes the next mark, unless it is too early or the last is not durable. Returns which. */
  boolean advance(Context context) {
    return advanceBy(1, context);
  }

  boolean advanceBy(long marks, Context context) {
    if (written == null || !written.equals(durable)) {
      return false;
    }
    write(
        new DiskMark(
            written.node(),
            written.serial(),
            written.start(),
            written.count() + marks,
            written.disk()),
        new ArrayList<>(),
        context);
    return true;
  }

  void onSynced(Synced synced) {
    Require.that(
        durable == null || durable.count() < synced.mark().count(), "marks are synced in order");
    durable = synced.mark();
  }

  private void write(DiskMark mark, List<Disk.Change> changes, Context context) {
    written = mark;
    history = history.reaching(mark);
    changes.add(row());
    context.disk().write(changes);
    context.disk().sync(new Synced(mark));
  }

  private Disk.Put row() {
    return new Disk.Put(DirectoryRows.MARKS, history);
  }
}
