package dev.piecewise.store.contracts.placement;

import java.util.List;
import java.util.OptionalLong;

/**
 * What a folder of release 0.2.0 or earlier remembers of its last runs. Its first start is judged
 * by that release's rule, against the marks that {@code witness import} has loaded.
 *
 * @param starts the last mark of each start that it remembers, oldest first
 * @param coversBelow marks with a lower serial are not compared
 * @param isSuspect whether the folder is a copy, or was last known to be old or erased
 * @param stoppedInOrder whether the last run ended after its last acknowledgement
 */
public record EarlierRun(
    List<DiskMark> starts, long coversBelow, boolean isSuspect, boolean stoppedInOrder) {
  /** A sound witness lacked at most the mark that was on its way. One more was allowed for. */
  private static final int STALE_AT_MARKS = 3;

  public EarlierRun {
    starts = List.copyOf(starts);
  }

  /** Takes all of this node's marks that the folder witness had, in its record or beside it. */
  public DiskVerdict verdictAgainst(List<DiskMark> imported) {
    if (isSuspect || !imported.stream().allMatch(this::covers)) {
      return DiskVerdict.OLD;
    }
    return stoppedInOrder || marksBeyond(imported) < STALE_AT_MARKS
        ? DiskVerdict.CURRENT
        : DiskVerdict.UNVOUCHED;
  }

  private boolean covers(DiskMark recorded) {
    return recorded.serial() < coversBelow
        || starts.stream().anyMatch(own -> own.continues(recorded));
  }

  private long marksBeyond(List<DiskMark> imported) {
    long beyond = 0;
    for (DiskMark own : starts.reversed()) {
      OptionalLong recorded =
          imported.stream().filter(own::continues).mapToLong(DiskMark::count).max();
      beyond += own.count() - recorded.orElse(0);
      if (recorded.isPresent()) {
        break;
      }
    }
    return beyond;
  }
}
