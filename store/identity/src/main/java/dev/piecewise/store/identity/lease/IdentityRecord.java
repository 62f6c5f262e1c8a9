package dev.piecewise.store.identity.lease;

import dev.piecewise.store.contracts.placement.DiskVerdict;
import dev.piecewise.store.contracts.placement.Identity;
import dev.piecewise.store.identity.quorum.Epoch;
import dev.piecewise.store.identity.quorum.Mark;
import dev.piecewise.store.identity.quorum.NodeRow;
import dev.piecewise.store.identity.quorum.WitnessSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The one row that a node stores about its identity. It is in the node's log, so it goes back
 * whenever that does.
 *
 * @param place that of the data folder in which the last epoch began
 * @param history the last mark of each epoch of this disk since {@code floor}, oldest first
 * @param floor an epoch of which a quorum has had a mark
 * @param verdict {@link DiskVerdict#CURRENT} if the disk is the node's own, and sends its marks
 * @param sealed the last epoch whose process has ended, and of which this disk has every sync
 * @param trustSince see {@link Identity.TrustSince}. It is 0 until the first epoch
 */
public record IdentityRecord(
    WitnessSet set,
    long place,
    List<Mark> history,
    Epoch floor,
    DiskVerdict verdict,
    Epoch sealed,
    long trustSince) {
  static final IdentityRecord NONE =
      new IdentityRecord(
          WitnessSet.NONE, 0, List.of(), Epoch.NONE, DiskVerdict.CURRENT, Epoch.NONE, 0);

  /** A count is synced only once a quorum has the one before. */
  private static final int TOO_FAR_AHEAD = 2;

  public IdentityRecord {
    history = List.copyOf(history);
  }

  public Mark last() {
    return history.isEmpty() ? Mark.NONE : history.getLast();
  }

  /** An old or unvouched disk sends none, so that it does not make the right one look old. */
  Mark markToSend() {
    return verdict == DiskVerdict.CURRENT ? last() : Mark.NONE;
  }

  /** Whether the disk is known to have been at this mark. */
  public boolean has(Mark mark) {
    return mark.equals(Mark.NONE)
        || history.stream().anyMatch(own -> own.epoch().equals(mark.epoch()) && !mark.isAfter(own));
  }

  /** A mark from before the floor says only that the witnesses have gone back. */
  boolean lacks(Mark mark) {
    return !has(mark) && !floor.isAfter(mark.epoch());
  }

  boolean isCopyAt(long present) {
    return !history.isEmpty() && place != present;
  }

  /** The verdict on the disk, by the maximum of a quorum's rows. */
  DiskVerdict judge(NodeRow row, long era, long present, Identity.Open open) {
    Mark mark = row.mark();
    boolean haveWitnessesGoneBack = floor.isAfter(mark.epoch());
    DiskVerdict before = history.isEmpty() ? judgeFirstStart(row, open) : verdict;
    if (isCopyAt(present) || before == DiskVerdict.OLD || lacks(mark)) {
      return DiskVerdict.OLD;
    }
    boolean isAhead = haveWitnessesGoneBack || last().count() - mark.count() >= TOO_FAR_AHEAD;
    return isAhead || row.knownInEra() < era ? DiskVerdict.UNVOUCHED : before;
  }

  private static DiskVerdict judgeFirstStart(NodeRow row, Identity.Open open) {
    return switch (open.origin()) {
      case FOUNDED -> row.imported().isEmpty() ? DiskVerdict.CURRENT : DiskVerdict.OLD;
      case UPGRADED -> open.earlier().orElseThrow().verdictAgainst(row.imported());
      case EMPTY, JUDGED -> DiskVerdict.OLD;
    };
  }

  /** An old disk's own past is of no use any more. */
  IdentityRecord beginning(Epoch epoch, long present, long witnessedCount, DiskVerdict found) {
    boolean isOld = found == DiskVerdict.OLD;
    var marks = new ArrayList<>(isOld ? List.of() : history);
    marks.add(new Mark(epoch, Math.max(last().count(), witnessedCount)));
    return new IdentityRecord(
        set, present, marks, isOld ? Epoch.NONE : floor, found, sealed, trustSince);
  }

  /** For when a quorum has the last mark. */
  IdentityRecord advanced() {
    Epoch epoch = last().epoch();
    return new IdentityRecord(
        set,
        place,
        List.of(new Mark(epoch, last().count() + 1)),
        epoch,
        verdict,
        sealed,
        trustSince);
  }

  IdentityRecord with(DiskVerdict other) {
    return new IdentityRecord(set, place, history, floor, other, sealed, trustSince);
  }

  IdentityRecord with(WitnessSet other) {
    return new IdentityRecord(other, place, history, floor, verdict, sealed, trustSince);
  }

  /** For a disk that is current: whether the last process that served as the node left it so. */
  boolean isProved(NodeRow row, long era) {
    return trustSince != 0
        && sealed.equals(last().epoch())
        && sealed.era() == era
        && !row.ran().isAfter(sealed);
  }

  IdentityRecord trustingSince(long start) {
    return new IdentityRecord(set, place, history, floor, verdict, sealed, start);
  }

  IdentityRecord sealing(Epoch ended) {
    return new IdentityRecord(set, place, history, floor, verdict, sealed.max(ended), trustSince);
  }
}
